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
