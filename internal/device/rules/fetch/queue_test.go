package fetch

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAFileThatIsDueWholeWaitsForNoLargerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		stalled, arrived := make(chan struct{}), make(chan uint64, 1)
		defer close(stalled)
		q := Queue[uint64]{Lock: &mu, Online: func() bool { return true }, Spawn: func(work func()) { go work() }, Download: func(size uint64) {
			if size > wire.MaxInlineBlockBytes {
				<-stalled
			} else {
				arrived <- size
			}
		}}
		mu.Lock()
		for size := uint64(wire.MaxInlineBlockBytes + 10); size >= wire.MaxInlineBlockBytes; size-- {
			q.Add(size, &wire.Content{Size: size})
		}
		mu.Unlock()
		synctest.Wait()
		require.Len(t, arrived, 1)
	})
}

func TestOnlyTheLanesOfSmallFilesFollowTheDepth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const small, large = 1000, 1 << 30
		var mu sync.Mutex
		depth, ends := 0, map[uint64]chan struct{}{small: make(chan struct{}), large: make(chan struct{})}
		defer close(ends[small])
		defer close(ends[large])
		q := Queue[uint64]{
			Lock: &mu, Online: func() bool { return true }, Spawn: func(work func()) { go work() },
			Download: func(size uint64) { <-ends[size] }, Depth: func() int { return depth },
		}
		mu.Lock()
		for range 1000 {
			q.Add(small, &wire.Content{Size: small})
			q.Add(large, &wire.Content{Size: large})
		}
		mu.Unlock()
		busyOnceOneEnds := func(newDepth int) []int {
			synctest.Wait()
			depth = newDepth
			ends[small] <- struct{}{}
			synctest.Wait()
			return []int{q.lanes[0].busy, q.lanes[len(lanes)-1].busy}
		}
		require.Equal(t, []int{128, 3}, busyOnceOneEnds(0))
		require.Equal(t, []int{256, 3}, busyOnceOneEnds(2))
		require.Equal(t, []int{512, 3}, busyOnceOneEnds(8))
		require.Equal(t, []int{511, 3}, busyOnceOneEnds(1))
	})
}
