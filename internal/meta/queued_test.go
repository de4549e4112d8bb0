package meta_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestRepliesTellHowLongTheirCommitsQueued(t *testing.T) {
	inCluster(t, 1, func(t *testing.T, c *cluster) {
		folder := c.newFolder("shared")
		var queued atomic.Int64
		commit := func(name int) {
			reply, _ := c.gateway.Commit(c.ctx, &wire.ShardCommit{Folder: folder, Device: "dev1", Epoch: 1, Ops: []*wire.Op{create(fmt.Sprint(name), "")}})
			queued.Add(reply.GetQueuedNs())
		}
		c.commit(folder, create("first", "")) // It waits for the clocks to be checked.
		commit(0)
		require.Zero(t, queued.Load())
		for name := 1; queued.Load() == 0; name += 2 {
			require.NoError(t, c.ctx.Err())
			var pair sync.WaitGroup
			pair.Go(func() { commit(name) })
			commit(name + 1)
			pair.Wait()
		}
	})
}
