package syncer

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/clock"
	"vouch/internal/link"
)

func TestSmallSavesOvertakeLargeOnesWithinTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond = 1 << 20
		m, start := new(meter), time.Now()
		m.setLimit(perSecond)
		var large sync.WaitGroup
		for range 8 {
			large.Go(func() { _ = m.pass(t.Context(), 4*perSecond, false) })
		}
		for range 80 {
			time.Sleep(200 * time.Millisecond)
			asked := time.Now()
			require.NoError(t, m.pass(t.Context(), 50<<10, true))
			require.Zero(t, time.Since(asked))
		}
		large.Wait()
		require.InEpsilon(t, perSecond, float64(m.total.Load())/time.Since(start).Seconds(), 0.01)
	})
}

func TestCallsOutlastAFailoverButNotAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReach(func() {})
		call := func(lasts time.Duration) (time.Duration, error) {
			start := time.Now()
			_, err := whileOnline(t.Context(), r, func(ctx context.Context) (bool, error) {
				slept := clock.Sleep(ctx, lasts)
				return slept, ctx.Err()
			})
			return time.Since(start), err
		}
		r.set(link.Status{})
		time.AfterFunc(outageGrace/2, func() { r.set(link.Status{Connected: true}) })
		_, err := call(time.Hour)
		require.NoError(t, err)

		r.set(link.Status{Err: errors.New("refused")})
		took, err := call(time.Hour)
		require.ErrorIs(t, err, errOffline)
		require.ErrorContains(t, err, "refused")
		require.Equal(t, outageGrace, took)
		took, _ = call(time.Hour)
		require.Zero(t, took)

		r.pause()
		r.set(link.Status{Connected: true}) // News from before the pause.
		_, err = call(time.Hour)
		require.ErrorIs(t, err, errPaused)
		r.resume()
		_, err = call(time.Second)
		require.NoError(t, err)
	})
}
