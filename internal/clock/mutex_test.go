package clock_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/clock"
)

func TestTimePassesWhileOthersWaitForAMutex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m clock.Mutex
		var holders sync.WaitGroup
		began := time.Now()
		for range 5 {
			holders.Go(func() {
				m.Lock()
				defer m.Unlock()
				time.Sleep(time.Second)
			})
		}
		holders.Wait()
		require.Equal(t, 5*time.Second, time.Since(began))
	})
}
