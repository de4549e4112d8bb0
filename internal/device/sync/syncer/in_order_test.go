package syncer

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestInASiteOneBlockWaitsBehindAnotherOnASlowLinkAndManyGoOnAFastOne(t *testing.T) {
	for took, want := range map[time.Duration]int{time.Second: 2, quickPut / 10: 7} {
		synctest.Test(t, func(t *testing.T) {
			order := inOrder{site: func() string { return "here" }}
			var puts sync.WaitGroup
			going, most := make(chan struct{}, 8), 0
			for range 8 {
				_, sent := order.begin(t.Context(), 1, wire.BlockSize)
				going <- struct{}{}
				most = max(most, len(going))
				puts.Go(func() { time.Sleep(took); <-going; sent(nil) })
			}
			puts.Wait()
			require.Equal(t, want, most)
		})
	}
}
