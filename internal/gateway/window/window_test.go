package window

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/gateway/admission"
)

const (
	mib   = 1 << 20
	floor = 16 * mib
	span  = 500 * time.Millisecond
)

func (w *Window[K]) force(key K, bytes int) *Place[K] {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := &Place[K]{window: w, ticket: &admission.Ticket{Work: Work{Bytes: bytes}}}
	w.line.Force(time.Now(), key, p.ticket)
	return p
}

// link is a model, in virtual time, of a window before a line that carries so many bytes a second in order.
type link struct {
	window *Window[int]
	rate   int

	mu      sync.Mutex
	free    time.Time
	carried map[int]int
	waited  map[int]time.Duration // The longest wait for a turn.
	slowest time.Duration         // From a turn until delivery.
}

// offer sends work of one size under a key, at a rate of bytes, until ctx ends.
func (l *link) offer(ctx context.Context, running *sync.WaitGroup, key, bytes, rate int) {
	for ; ctx.Err() == nil; time.Sleep(time.Duration(bytes) * time.Second / time.Duration(rate)) {
		running.Go(func() {
			asked := time.Now()
			place, err := l.window.Take(ctx, key, Work{Bytes: bytes})
			if err != nil {
				return
			}
			l.mu.Lock()
			if l.free.Before(time.Now()) {
				l.free = time.Now()
			}
			l.free = l.free.Add(time.Duration(bytes) * time.Second / time.Duration(l.rate))
			took := time.Until(l.free) + 20*time.Millisecond
			l.carried[key] += bytes
			l.waited[key], l.slowest = max(l.waited[key], time.Since(asked)), max(l.slowest, took)
			l.mu.Unlock()
			time.Sleep(took)
			place.Deliver(bytes)
		})
	}
}

func TestAnyOverloadIsCarriedAtCapacityFairlyAndOnTime(t *testing.T) {
	const seconds, heavy, quiet = 30, 8, -1
	for _, rate := range []int{10 * mib, 400 * mib} {
		for _, times := range []int{2, 4} {
			synctest.Test(t, func(t *testing.T) {
				l := &link{window: New[int](floor, span), rate: rate, carried: map[int]int{}, waited: map[int]time.Duration{}}
				ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
				defer cancel()
				var running sync.WaitGroup
				for key := range heavy {
					running.Go(func() { l.offer(ctx, &running, key, (1+key%2)*rate/100, times*rate/heavy) })
				}
				running.Go(func() { l.offer(ctx, &running, quiet, rate/100, rate/100) })
				running.Wait()
				for key := range heavy {
					require.InEpsilon(t, rate*seconds/heavy, l.carried[key], 0.15, "an equal share")
				}
				require.Less(t, l.slowest, 2*span+time.Duration(floor)*time.Second/time.Duration(rate))
				require.Less(t, l.waited[quiet], 100*time.Millisecond)
				require.Equal(t, admission.State{}, l.window.State())
			})
		}
	}
}

func TestWorkOfAnySizePassesAndHoldsUpOnlyItsOwnKey(t *testing.T) {
	w := New[string](floor, span)
	huge := w.TryTake("heavy", Work{Bytes: 100 * floor})
	require.NotNil(t, huge)
	require.Nil(t, w.TryTake("heavy", Work{Bytes: 1}))
	require.NotNil(t, w.TryTake("quiet", Work{Bytes: mib}))
	huge.Leave()
	huge.Leave()
	require.Equal(t, mib, w.State().Held)
}

func TestWhatHasStalledExpiresAndEnlargesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := New[int](floor, span)
		for key := range 4 {
			w.force(key, floor).Expire(time.Second)
		}
		require.True(t, w.State().Full)
		began := time.Now()
		_, err := w.Take(t.Context(), -1, Work{Bytes: 1})
		require.NoError(t, err)
		require.Equal(t, time.Second, time.Since(began))
		require.Equal(t, floor, w.Size())
	})
}

func TestOneWhoGivesUpHoldsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := New[int](floor, 0)
		full := w.force(0, floor)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := w.Take(ctx, 0, Work{Bytes: mib})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		full.Leave()
		require.Zero(t, w.State())
	})
}

// carried returns the bytes a second that one key gets through to receivers, each of which has a link of its own.
func carried(t *testing.T, rates ...int) (rate int) {
	const seconds, bytes = 20, 256 << 10
	synctest.Test(t, func(t *testing.T) {
		w, receivers, free := New[int](floor, span), make([]admission.Receiver, len(rates)), make([]time.Time, len(rates))
		for end := time.Now().Add(seconds * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			place, _ := w.Take(t.Context(), 0, Work{Bytes: len(rates) * bytes})
			for i := range receivers {
				if free[i].Before(time.Now()) {
					free[i] = time.Now()
				}
				free[i] = free[i].Add(bytes * time.Second / time.Duration(rates[i]))
				answer := w.Send(0, &receivers[i], Work{Bytes: bytes}, 4*time.Second)
				time.AfterFunc(time.Until(free[i])+20*time.Millisecond, func() { answer(true, 20*time.Millisecond) })
			}
			place.Leave()
			rate += bytes / seconds
		}
	})
	return rate
}

func TestAKeyWaitsForMostOfItsReceiversAndNotForAFew(t *testing.T) {
	const offered, fast, slow, silent = 25 * mib, 100 * mib, 2 * mib, 1
	many := func(count, rate int) []int { return slices.Repeat([]int{rate}, count) }
	require.InEpsilon(t, offered, carried(t, slow), 0.01)
	require.InEpsilon(t, offered, carried(t, slow, slow), 0.01)
	require.InEpsilon(t, offered, carried(t, append(many(8, slow), many(17, fast)...)...), 0.1)
	require.InEpsilon(t, offered, carried(t, many(25, silent)...), 0.25)
	require.InEpsilon(t, slow, carried(t, many(25, slow)...), 0.25)
}

func TestPromisedWorkGoesFirstAndThenTheLightestKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := New[string](floor, 0)
		w.TryTake("busy", Work{Bytes: floor}).Leave()
		for _, key := range []string{"a", "b", "c"} {
			w.force(key, floor)
		}
		last := w.force("d", floor)
		var order []string
		for i, key := range []string{"busy", "quiet", "busy"} {
			go func() {
				place, _ := w.Take(t.Context(), key, Work{Bytes: floor, Rank: []admission.Rank{2: admission.Promised}[i]})
				order = append(order, fmt.Sprint(key, i))
				place.Leave()
			}()
			synctest.Wait()
		}
		last.Leave()
		synctest.Wait()
		require.Equal(t, []string{"busy2", "quiet1", "busy0"}, order)
	})
}

func TestLessBeginsAtOnceWhileWorkIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := Of[int](admission.Deliveries())
		w.force(0, 1).Deliver(3 * floor)
		_, atOnce := w.Outlook(0)
		require.Equal(t, 4*floor, atOnce)
		w.line.Steer(time.Now(), 10*floor, time.Second)
		_, atOnce = w.Outlook(0)
		require.Equal(t, floor, atOnce)
	})
}
