package meta_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAFollowerHearsOnlyOfSelectedFolders(t *testing.T) {
	inCluster(t, 1, func(t *testing.T, c *cluster) {
		first, later, never := c.newFolder("first"), c.newFolder("later"), c.newFolder("never")
		var mu sync.Mutex
		var starts int
		var heard []uint64
		go func() {
			_ = c.gateway.Follow(c.ctx, 1, func() []uint64 { return []uint64{first} }, func(event *wire.ShardEvent) {
				mu.Lock()
				defer mu.Unlock()
				if event.Started {
					starts++
				}
				for _, commit := range event.Commits {
					heard = append(heard, commit.Folder)
				}
			})
		}()
		names := 0
		// hears saves in every folder. A new run may skip anything, so it tries again if one began.
		hears := func(added, removed, want []uint64) {
			c.eventually(func() bool {
				mu.Lock()
				run := starts
				heard = nil
				mu.Unlock()
				if run == 0 || c.gateway.Select(1, added, removed) != nil {
					return false
				}
				for _, folder := range slices.Concat([]uint64{never, first, later}, want[:1]) {
					names++
					c.commit(folder, create(fmt.Sprint(names), "x"))
				}
				c.eventually(func() bool { mu.Lock(); defer mu.Unlock(); return starts != run || len(heard) > len(want) }, "events")
				mu.Lock()
				defer mu.Unlock()
				if starts == run {
					require.Equal(t, slices.Concat(want, want[:1]), heard)
				}
				return starts == run
			}, "a steady leader")
		}
		hears(nil, nil, []uint64{first})
		hears([]uint64{later}, nil, []uint64{first, later})
		hears([]uint64{later}, []uint64{first}, []uint64{later})
	})
}
