package meta

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommitsWaitOnlyForTheRoundUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var sizes []int
		var ends []func()
		q := &rounds{overdue: func() {}, submit: func(calls []commitCall, ended func()) {
			mu.Lock()
			defer mu.Unlock()
			sizes, ends = append(sizes, len(calls)), append(ends, ended)
		}}
		left := func(why string, want ...int) {
			synctest.Wait()
			mu.Lock()
			defer mu.Unlock()
			require.Equal(t, want, sizes, why)
		}
		q.join(commitCall{}, 1)
		left("a lone commit leaves at once", 1)
		ends[0]()
		sizes, ends = nil, nil
		q.join(commitCall{}, 1)
		left("however soon after the last", 1)
		q.join(commitCall{}, 1)
		q.join(commitCall{}, 1)
		left("others gather", 1)
		ends[0]()
		left("a quick round is followed by a gap", 1)
		time.Sleep(shortestGap)
		left("and then they leave", 1, 2)
		q.join(commitCall{}, 1)
		ends[0]()
		left("each round ends once", 1, 2)
		time.Sleep(leastPatience)
		left("a stuck round is not waited for", 1, 2, 1)
		q.join(commitCall{}, fullRoundBytes-1)
		q.join(commitCall{}, 1)
		left("nor does a full one wait", 1, 2, 1, 2)
		q.join(commitCall{}, 1)
		time.Sleep(shortestGap)
		ends[3]()
		left("a slow round is followed at once", 1, 2, 1, 2, 1)
		time.Sleep(leastPatience)
		synctest.Wait()
		require.False(t, q.busy())

		time.Sleep(time.Second)
		ends[4]()
		sizes = nil
		q.join(commitCall{}, 1)
		q.join(commitCall{}, 1)
		time.Sleep(leastPatience)
		left("slow rounds are further apart", 1)
		time.Sleep(mostPatience - leastPatience)
		left("but only so far", 1, 1)
	})
}
