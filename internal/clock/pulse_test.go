package clock_test

import (
	"context"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/clock"
)

func TestLoopsUnderOnePulseWakeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(clock.WithPulse(t.Context()), 21*time.Second)
		defer cancel()
		var wakeUps sync.Map
		var loops sync.WaitGroup
		for _, period := range []time.Duration{2, 2, 4} {
			time.Sleep(70 * time.Millisecond)
			loops.Go(func() {
				for clock.Tick(ctx, period*time.Second) {
					wakeUps.Store(time.Now(), nil)
					time.Sleep(period * time.Millisecond)
				}
			})
		}
		loops.Wait()
		require.Len(t, maps.Collect(wakeUps.Range), 10)
	})
}
