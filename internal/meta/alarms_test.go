package meta_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/wire"
)

func TestARecountLeavesOutOnlyWhatIsKeptElsewhere(t *testing.T) {
	inCluster(t, 1, func(t *testing.T, c *cluster) {
		id := c.newFolder("shared")
		c.eventually(func() bool { return c.shardLeader().server.CommandFormat(1) == formats.Shard }, "the newest format")
		a, b, other := create("a", "1"), create("b", "1"), create("other", "1")
		c.commit(id, a, b, other)
		byGit := write(b, "2")
		byGit.VersionControl = true
		c.commit(id, write(a, "2"), byGit)
		c.commit(id, write(other, "2"))
		for _, n := range c.nodes {
			n.stop()
		}
		for _, n := range c.nodes {
			c.restart(n)
		}
		var counted *wire.ActivityReply
		c.eventually(func() bool {
			counted, _ = c.admin.Activity(c.ctx, &wire.ActivityRequest{})
			return len(counted.GetDevices()) > 0 && counted.SinceNs == 0
		}, "the recount")
		require.EqualValues(t, 2, counted.Devices[0].Changed)
	})
}
