package syncer

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlocksGoOneAtATimeOnlyOnASlowLink(t *testing.T) {
	for each, rounds := range map[time.Duration]time.Duration{time.Second: 4, 50 * time.Millisecond: 2} {
		synctest.Test(t, func(t *testing.T) {
			order := inOrder{site: func() string { return "london" }}
			var puts sync.WaitGroup
			began := time.Now()
			for range 4 {
				sent := order.begin(1, 4<<20)
				puts.Go(func() { time.Sleep(each); sent(nil) })
			}
			puts.Wait()
			require.Equal(t, rounds*each, time.Since(began))
		})
	}
}
