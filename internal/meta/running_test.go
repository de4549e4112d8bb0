package meta_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// A test's clock moves its monotonic reading too, so it can jump only while the servers are stopped.
func TestClocksThatAllJumpAheadExpireNothing(t *testing.T) {
	inCluster(t, 1, func(t *testing.T, c *cluster) {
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
			c.restart(n)
		}
		require.Equal(t, 2, retained())
		for _, n := range c.nodes {
			c.eventually(func() bool { return n.server.Ready() == nil }, "ready")
		}
		c.pass(210*day + time.Hour)
		require.Equal(t, 1, retained())
	})
}

// pass moves every clock on, once the replicas agree. Each counts running time from when it applied
// the last command, so one that was a moment behind would miss all of it, and might lead next.
func (c *cluster) pass(until time.Duration) {
	c.eventually(func() bool {
		seen := map[int64]bool{}
		for _, n := range c.nodes {
			if ns, hosted := n.server.StoredRunningNs(1); hosted {
				seen[ns] = true
			}
		}
		return len(seen) == 1
	}, "every replica has applied the running clock")
	c.elapsed.Store(int64(until))
}
