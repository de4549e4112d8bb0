package syncer

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAQuickLinkGetsMoreBlocksInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quickOnes, all = 100, 200
		s := newSlots()
		var mu sync.Mutex
		var puts sync.WaitGroup
		flying, seen := 0, make([]int, all)
		for i := range all {
			giveBack := s.take(1)
			mu.Lock()
			flying++
			seen[i] = flying
			mu.Unlock()
			puts.Go(func() {
				if time.Sleep(quickPut / 2); i >= quickOnes {
					time.Sleep(quickPut)
				}
				mu.Lock()
				flying--
				mu.Unlock()
				giveBack()
			})
			synctest.Wait()
		}
		puts.Wait()
		require.Contains(t, seen[:quickOnes], fileSlots+extraSlots)
		require.LessOrEqual(t, seen[all-1], fileSlots)
	})
}
