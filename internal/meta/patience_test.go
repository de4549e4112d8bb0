package meta_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/collect"
	"vouch/internal/rpc"
)

func TestACheckWithNoDeadlineGivesUpOnAGroupWithNoLeader(t *testing.T) {
	inCluster(t, 1, func(t *testing.T, c *cluster) {
		c.shardLeader()
		c.nodes["meta1"].stop()
		c.nodes["meta2"].stop()
		c.admin.GiveUpAfter(time.Second)
		_, err := collect.Collector{Meta: c.admin}.Fsck(c.ctx, false)
		require.Equal(t, rpc.Unavailable, rpc.CodeOf(err), err)
		require.NoError(t, c.ctx.Err())
	})
}
