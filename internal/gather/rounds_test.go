package gather

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCallersShareTheFirstRunThatBeginsAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rounds Rounds
		var callers sync.WaitGroup
		began, runs := time.Now(), 0
		job := func() error {
			runs++
			defer time.Sleep(time.Second)
			return fmt.Errorf("%v", time.Since(began))
		}
		for _, c := range []struct{ callsAt, runAt time.Duration }{{0, 0}, {100, 1000}, {500, 1000}, {999, 1000}, {1001, 2000}, {5000, 5000}} {
			callers.Go(func() {
				time.Sleep(c.callsAt * time.Millisecond)
				assert.EqualError(t, rounds.Do(job), (c.runAt * time.Millisecond).String())
			})
		}
		callers.Wait()
		require.Equal(t, 4, runs)
	})
}

func TestACallerWhomTheRunUnderWayServesStartsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rounds Rounds
		var runs atomic.Int64
		job := func() error { time.Sleep(time.Second); runs.Add(1); return t.Context().Err() }
		go func() { assert.NoError(t, rounds.Do(job)) }()
		synctest.Wait()
		for _, wanted := range []int64{0, 1, 1, 2} {
			require.NoError(t, rounds.DoUnless(func() bool { return runs.Load() >= wanted }, job))
			require.Equal(t, wanted, runs.Load())
		}
	})
}
