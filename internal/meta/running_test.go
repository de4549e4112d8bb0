package meta_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// A test's clock moves its monotonic reading too, so it can jump only while the servers are stopped.
func TestClocksThatAllJumpAheadExpireNothing(t *testing.T) {
	c := newCluster(t, 1)
	folder, old := c.newFolder("shared"), create("a", "old")
	c.commit(folder, old)
	c.commit(folder, write(old, "new"))
	retained := func() int {
		require.NoError(t, c.admin.Expire(c.ctx, 1))
		keys, _, err := c.admin.Retained(c.ctx, 1, wire.BlockKey{})
		require.NoError(t, err)
		return len(keys)
	}
	require.Equal(t, 2, retained())
	for _, n := range c.nodes {
		n.stop()
	}
	c.elapsed.Add(int64(120 * day))
	for _, n := range c.nodes {
		c.eventually(func() bool {
			var err error
			n.listener, err = new(net.ListenConfig).Listen(c.ctx, "tcp", n.Address)
			return err == nil
		}, "its port")
		c.start(n, c.founding)
	}
	require.Equal(t, 2, retained())
	for _, n := range c.nodes {
		c.eventually(func() bool { return n.server.Ready() == nil }, "ready")
	}
	c.elapsed.Add(int64(90*day + time.Hour))
	require.Equal(t, 1, retained())
}
