package throttle

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// fetchFor has fetchers of each kind take blocks for 200 s, and returns the bytes a second that each kind got.
func fetchFor(t *testing.T, rate int64, size int, urgencies ...bool) (rates []float64) {
	const seconds = 200
	synctest.Test(t, func(t *testing.T) {
		throttle, got := New(rate), make([]atomic.Int64, len(urgencies))
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		var fetchers sync.WaitGroup
		for i := range 4 * len(urgencies) {
			fetchers.Go(func() {
				for kind := i % len(urgencies); ctx.Err() == nil && throttle.Begin(ctx, wire.BlockSize, urgencies[kind]); got[kind].Add(int64(size)) {
					time.Sleep(10 * time.Millisecond)
					throttle.End(wire.BlockSize, size)
				}
			})
		}
		fetchers.Wait()
		for i := range got {
			rates = append(rates, float64(got[i].Load())/seconds)
		}
	})
	return rates
}

func TestBlocksOfAnySizeComeAtTheRate(t *testing.T) {
	for _, c := range []struct{ rate, size int }{{64 << 20, wire.BlockSize}, {1 << 20, wire.BlockSize}, {100_000, 8000}} {
		require.InEpsilon(t, c.rate, fetchFor(t, int64(c.rate), c.size, false)[0], 0.03, "%+v", c)
	}
}

func TestUrgentFetchesGoFirstWithinTheRate(t *testing.T) {
	const rate = 64 << 20
	rates := fetchFor(t, rate, wire.BlockSize, false, true)
	require.Less(t, rates[0], 0.01*rate)
	require.InEpsilon(t, rate, rates[1], 0.03)
}
