package gather

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEachOfACrowdGetsItsOwnFreshAnswerFromFewCalls(t *testing.T) {
	type answer struct {
		to   int
		left time.Time
	}
	synctest.Test(t, func(t *testing.T) {
		var calls, running atomic.Int64
		l := Line[int, answer]{Most: 100, AtOnce: 2, Gap: time.Millisecond, Ask: func(_ context.Context, questions []int) (answers []answer, _ error) {
			calls.Add(1)
			assert.LessOrEqual(t, running.Add(1), int64(2))
			defer running.Add(-1)
			assert.LessOrEqual(t, len(questions), 100)
			for _, q := range questions[:min(len(questions), 70)] {
				answers = append(answers, answer{q, time.Now()})
			}
			time.Sleep(3 * time.Millisecond)
			return answers, nil
		}}
		var crowd sync.WaitGroup
		random := rand.New(rand.NewPCG(1, 1))
		for i := range 5000 {
			delay := time.Duration(random.IntN(100_000)) * time.Microsecond
			crowd.Go(func() {
				time.Sleep(delay)
				put := time.Now()
				a, err := l.Do(t.Context(), i)
				assert.True(t, err == nil && a.to == i && !a.left.Before(put))
			})
		}
		crowd.Wait()
		require.Less(t, calls.Load(), int64(150))
	})
}

func TestACallEndsOnlyOnceNobodyWaitsAndNothingGivenUpIsAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked, failure := make(chan []int, 10), errors.New("no")
		l := Line[int, int]{Most: 10, AtOnce: 1, Ask: func(ctx context.Context, questions []int) ([]int, error) {
			if asked <- questions; questions[0] < 5 {
				<-ctx.Done()
			}
			return nil, failure
		}}
		errs := make([]error, 6)
		var crowd sync.WaitGroup
		for i, seconds := range []time.Duration{2, 1, 3, 5, 1, 9} {
			crowd.Go(func() {
				time.Sleep(map[int]time.Duration{5: 4 * time.Second}[i])
				ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
				defer cancel()
				_, errs[i] = l.Do(ctx, i)
			})
			synctest.Wait()
		}
		began := time.Now()
		crowd.Wait()
		require.Equal(t, [][]int{{0}, {2, 3}, {5}}, [][]int{<-asked, <-asked, <-asked})
		require.Equal(t, 5*time.Second, time.Since(began))
		require.ErrorIs(t, errs[2], context.DeadlineExceeded)
		require.ErrorIs(t, errs[5], failure)
	})
}
