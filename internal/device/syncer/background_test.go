package syncer

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

// download times 200 blocks that 24 workers fetch over a link, and one more that a read comes to want after ten seconds.
func download(t *testing.T, roundTrip, perBlock time.Duration) (all, read time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var b background
		path, began := rate.NewLimiter(rate.Every(perBlock), 1), time.Now()
		fetch := func(wanted chan struct{}) {
			defer b.enter(t.Context(), wanted)(true)
			time.Sleep(roundTrip + path.Reserve().Delay())
		}
		var workers sync.WaitGroup
		ended := make(chan time.Duration, 24)
		for worker := range 24 {
			workers.Go(func() {
				for block := worker; block < 200; block += 24 {
					fetch(nil)
				}
				ended <- time.Since(began)
			})
			synctest.Wait()
		}
		time.Sleep(9 * time.Second)
		wanted := make(chan struct{})
		time.AfterFunc(time.Second, func() { close(wanted) })
		fetch(wanted)
		read = time.Since(began) - 10*time.Second
		workers.Wait()
		for range 24 {
			all = max(all, <-ended)
		}
	})
	return all, read
}

func TestAReadWaitsBehindFewBlocksOnASlowLink(t *testing.T) {
	const perBlock = 1300 * time.Millisecond
	all, read := download(t, 50*time.Millisecond, perBlock)
	require.Less(t, read, 6*time.Second)
	require.Less(t, all, 201*perBlock, "the link stays full")
}

func TestBackgroundBlocksFillALinkThatIsOnlyDistant(t *testing.T) {
	all, _ := download(t, 600*time.Millisecond, time.Millisecond)
	require.Less(t, all, 9*time.Second)
}

func TestBlocksThatNeverComeHoldUpNoOthersForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b background
		began := time.Now()
		for range leastBlocks + 1 {
			defer b.enter(t.Context(), nil)(false)
		}
		require.Equal(t, stuckAfter, time.Since(began))
	})
}
