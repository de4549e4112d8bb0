package meta_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"vouch/internal/wire"
)

// Work takes no time on the simulated clock, and waits for a round take some.
func TestRepliesTellTheShardsWorkAndNoWait(t *testing.T) {
	crowd := func(t *testing.T, c *cluster, worksInNoTime bool) {
		folder := c.newFolder("shared")
		c.commit(folder, create("first", "")) // It waits for the clocks to be checked.
		var all sync.WaitGroup
		for name := range 20 {
			all.Go(func() {
				reply, err := c.gateway.Commit(c.ctx, &wire.ShardCommit{Folder: folder, Device: "dev1", Epoch: 1, Ops: []*wire.Op{create(fmt.Sprint(name), "")}})
				assert.NoError(t, err)
				assert.Equal(t, worksInNoTime, reply.GetDecidingNs() == 0)
			})
		}
		all.Wait()
	}
	inCluster(t, 1, func(t *testing.T, c *cluster) { crowd(t, c, true) })
	crowd(t, startCluster(t, 1), false)
}
