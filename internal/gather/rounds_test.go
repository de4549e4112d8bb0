package gather

import (
	"fmt"
	"sync"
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
