package gateway

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"vouch/internal/clock"
)

// valve limits a rate, in order of arrival. Work passes whole and is paid for
// afterwards, so nothing is too large for it.
type valve struct {
	policy policy
	turn   *semaphore.Weighted

	mu      sync.Mutex
	flow    flow // Of the interval so far, with used as a sum.
	began   time.Time
	credit  float64
	accrued time.Time
	waiting int
	waited  time.Duration // By the last to pass.
}

func newValve(p policy) *valve {
	return &valve{policy: p, turn: semaphore.NewWeighted(1), flow: flow{limit: p.headroom}, began: time.Now()}
}

// try passes work that would rather not go than wait.
func (v *valve) try(cost int) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	passed := v.waiting == 0 && v.pay(cost) == 0
	v.flow.held = v.flow.held || !passed
	return passed
}

// pass waits for the work's turn.
func (v *valve) pass(ctx context.Context, cost int) error {
	if v.try(cost) {
		return nil
	}
	began := time.Now()
	v.locked(func() { v.waiting++ })
	defer v.locked(func() { v.waiting, v.waited = v.waiting-1, time.Since(began) })
	if err := v.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer v.turn.Release(1)
	for {
		var wait time.Duration
		v.locked(func() { wait = v.pay(cost) })
		if wait == 0 || !clock.Sleep(ctx, wait) {
			return ctx.Err()
		}
	}
}

// pay returns zero if it has taken the cost, or else when to try again.
func (v *valve) pay(cost int) time.Duration {
	now, interval := time.Now(), steerInterval.Seconds()
	burst := interval
	if v.flow.limit >= v.policy.headroom { // All is well, and one save to a large folder is a burst.
		burst = 2 * interval
	}
	v.credit = min(v.credit+now.Sub(v.accrued).Seconds()*v.flow.limit, burst*v.flow.limit)
	if v.accrued = now; v.credit < 0 {
		return time.Millisecond + time.Duration(min(-v.credit/v.flow.limit, interval)*float64(time.Second))
	}
	v.credit -= float64(cost)
	v.flow.used += float64(cost)
	return 0
}

// steer ends an interval, and reports whether work waited in it.
func (v *valve) steer(lag time.Duration) (held bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	f := v.flow
	f.used /= cmp.Or(time.Since(v.began), steerInterval).Seconds()
	f.lag, f.held = lag, f.held || v.waiting > 0
	v.flow, v.began = v.policy.steer(f), time.Now()
	return f.held
}

// shut reports whether only a trickle may pass.
func (v *valve) shut() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.flow.limit <= max(v.policy.floor, v.flow.safe/8)
}

// delay is about how long work now waits.
func (v *valve) delay() time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.waiting == 0 {
		return 0
	}
	return v.waited
}

func (v *valve) locked(do func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	do()
}
