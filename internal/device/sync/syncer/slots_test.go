package syncer

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestBlocksInFlightAreBoundedAndNoFileOrFolderHasThemAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, answered := newSlots(), make(chan struct{})
		var puts sync.WaitGroup
		var begun atomic.Int32
		for i := range uint64(100) { // The link is fast.
			s.take(1+i%2, 1, wire.BlockSize)()
		}
		flyingWith := func(folder, file uint64) int {
			for range 100 {
				puts.Go(func() {
					defer s.take(folder, file, wire.BlockSize)()
					begun.Add(1)
					<-answered
				})
			}
			synctest.Wait()
			return int(begun.Load())
		}
		long, both, all := flyingWith(1, 1), flyingWith(1, 2), flyingWith(2, 1)
		close(answered)
		puts.Wait()
		require.Equal(t, []int{fileSlots, folderSlots, allSlots}, []int{long, both, all})
		require.Greater(t, both, long)
		require.Greater(t, all, both)
		require.Empty(t, s.files.last)
		require.Empty(t, s.shares[1].byFile)
	})
}

func TestLargeUploadsLeaveAnotherFolderItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, m := newSlots(), new(meter)
		m.setLimit(1 << 20)
		var puts sync.WaitGroup
		put := func(folder, file uint64, bytes int) {
			defer s.take(folder, file, bytes)()
			_ = m.passInTurn(t.Context(), folder, bytes)
		}
		for block := range uint64(60) {
			puts.Go(func() { put(1, block%2, wire.BlockSize) })
		}
		time.Sleep(3 * time.Second)
		began := time.Now()
		put(2, 1, 2<<20)
		took := time.Since(began)
		began = time.Now()
		put(1, 3, wire.BlockSize)
		sameFolder := time.Since(began)
		puts.Wait()
		require.InDelta(t, 4, took.Seconds(), 0.5)
		require.Less(t, sameFolder, 40*time.Second, "a short file waits for a few blocks, not for the long files")
	})
}
