package syncer

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"vouch/internal/testbed/known"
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

func TestAReadWaitsBehindFewBlocksOnAVerySlowLink(t *testing.T) {
	const perBlock = 32 * time.Second // At 1 Mbit.
	synctest.Test(t, func(t *testing.T) {
		var b background
		var workers sync.WaitGroup
		path := rate.NewLimiter(rate.Every(perBlock), 1)
		fetch := func(wanted chan struct{}) {
			defer b.enter(t.Context(), wanted)(true)
			time.Sleep(path.Reserve().Delay())
		}
		for range 24 {
			workers.Go(func() { fetch(nil) })
		}
		time.Sleep(2 * time.Minute)
		wanted, began := make(chan struct{}), time.Now()
		close(wanted)
		fetch(wanted)
		var fault error
		if ahead := int(time.Since(began) / perBlock); ahead > leastBlocks+1 {
			fault = fmt.Errorf("it waited behind %d blocks", ahead)
		}
		known.Fails(t, "it waited behind", fault)
		workers.Wait()
	})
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
