package link

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

// backlog times 800 small fetches on a narrow link, and one that a program asks for a second into them.
func backlog(t *testing.T, roundTrip time.Duration, perSecond rate.Limit) (all, hurried time.Duration) {
	const size = 64 << 10
	synctest.Test(t, func(t *testing.T) {
		w, path, began := newFetchWindow(), rate.NewLimiter(perSecond, size), time.Now()
		fetch := func(ctx context.Context) {
			leave, _ := w.enter(ctx, size, true)
			time.Sleep(roundTrip + path.ReserveN(time.Now(), size).Delay())
			leave(size, 0)
		}
		var fetches sync.WaitGroup
		for range 800 {
			fetches.Go(func() { fetch(t.Context()) })
		}
		time.Sleep(time.Second)
		fetch(Hurry(t.Context()))
		hurried = time.Since(began) - time.Second
		fetches.Wait()
		all = time.Since(began)
	})
	return all, hurried
}

func TestANarrowWindowOpensOnALinkThatIsOnlyDistant(t *testing.T) {
	all, _ := backlog(t, 400*time.Millisecond, 100<<20)
	require.Less(t, all, 10*time.Second)
}

func TestAHurriedFetchWaitsBehindLittleOnASlowLink(t *testing.T) {
	_, hurried := backlog(t, 50*time.Millisecond, 128<<10)
	require.Less(t, hurried, 5*time.Second)
}

// mostOut returns how many of a backlog's fetches of 64 KiB are out at once. Each is held for 200 ms, if its gateway says so or not.
func mostOut(t *testing.T, perSecond rate.Limit, told time.Duration) (most int) {
	const size = 64 << 10
	synctest.Test(t, func(t *testing.T) {
		w, path := newFetchWindow(), rate.NewLimiter(perSecond, size)
		var fetches sync.WaitGroup
		for range 3000 {
			fetches.Go(func() {
				leave, _ := w.enter(t.Context(), size, false)
				w.mu.Lock()
				most = max(most, w.asked/size)
				w.mu.Unlock()
				time.Sleep(20*time.Millisecond + 200*time.Millisecond)
				time.Sleep(path.ReserveN(time.Now(), size).Delay())
				leave(size, told)
			})
		}
		fetches.Wait()
	})
	return most
}

func TestAWindowDeepensOnlyByWhatIsInNoQueueOfTheLink(t *testing.T) {
	const usual = windowBytes / (64 << 10)
	require.Equal(t, deepest*usual, mostOut(t, 1<<30, 200*time.Millisecond))
	require.Equal(t, usual, mostOut(t, 1<<30, 0), "a gateway of an earlier release")
	require.Less(t, mostOut(t, 4<<20, 200*time.Millisecond), usual*3/2, "a full link")
}
