package meta_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/wire"
)

func TestOnlyDamageThatIsMendedAndOldIsForgotten(t *testing.T) {
	inCluster(t, 1, func(t *testing.T, c *cluster) {
		mended, standing := c.newFolder("mended"), c.newFolder("standing")
		c.eventually(func() bool { return c.shardLeader().server.CommandFormat(1) == formats.Shard }, "the newest format")
		for _, id := range []uint64{mended, standing} {
			_, err := c.admin.Brake(c.ctx, &wire.BrakeRequest{Folder: id, Verb: wire.BrakeRequest_SET_THRESHOLD, Threshold: 1})
			require.NoError(t, err)
			for _, made := range []*wire.Op{create("a", "1"), create("b", "1")} {
				c.commit(id, made)
				deletion := write(made, "")
				deletion.Verb, deletion.Content = wire.Op_DELETE, nil
				_, err = c.gateway.Commit(c.ctx, &wire.ShardCommit{Folder: id, Device: "dev2", Ops: []*wire.Op{deletion}, Epoch: 1})
			}
			require.ErrorContains(t, err, "after 1 got through")
			_, err = c.gateway.Brake(c.ctx, &wire.BrakeRequest{Folder: id, Device: "dev2", Verb: wire.BrakeRequest_DISCARDED})
			require.NoError(t, err)
		}
		c.commit(mended, create("a", "from a backup"))
		kept := func() (folders []uint64) {
			c.eventually(func() bool {
				var err error
				folders, err = c.shardLeader().server.DamageAfterForgetting(c.ctx, 1)
				return err == nil
			}, "the leader's answer")
			return folders
		}
		require.ElementsMatch(t, []uint64{mended, standing}, kept())
		c.elapsed.Add(int64(8 * 24 * time.Hour))
		c.eventually(func() bool { return len(kept()) < 2 }, "one is forgotten")
		require.Equal(t, []uint64{standing}, kept())
	})
}
