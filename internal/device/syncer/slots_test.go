package syncer

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBlocksInFlightAreBoundedAndNoFileHasThemAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, answered := newSlots(), make(chan struct{})
		var puts sync.WaitGroup
		var begun atomic.Int32
		flyingWith := func(file uint64) int {
			for range 100 {
				puts.Go(func() {
					defer s.take(file)()
					begun.Add(1)
					<-answered
				})
			}
			synctest.Wait()
			return int(begun.Load())
		}
		long, both := flyingWith(1), flyingWith(2)
		close(answered)
		puts.Wait()
		require.Equal(t, []int{fileSlots, allSlots}, []int{long, both})
		require.Greater(t, both, long)
		require.Empty(t, s.files)
	})
}
