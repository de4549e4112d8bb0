package gateway

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"vouch/internal/clock"
)

// steerInterval is how often lag is measured, and valves are turned.
const steerInterval = 250 * time.Millisecond

// policy says how a kind of work gives way when updates lag. Rates are in its own units a second.
type policy struct {
	work     string
	target   time.Duration // The lag to hold.
	floor    float64       // The least rate, until the lag is past harmlessLag.
	headroom float64       // How suddenly it may rise while all is well.
}

// harmlessLag is far enough from the promised ten seconds for floors to hold.
const harmlessLag = time.Second

// flow is what a valve saw in one interval.
type flow struct {
	limit, used float64
	usual       float64 // The rate of the last few seconds.
	safe        float64 // A little under the usual rate when the lag last rose past its target.
	calm        int     // Intervals in a row with little lag.
	held        bool    // Something had to wait.
	lag, before time.Duration
}

// steer returns how the next interval begins. It answers the lag's growth
// as well as its size: by size alone it would close too late, and then open too late.
func (p policy) steer(f flow) flow {
	const bySize, byGrowth, byCalm = 0.07, 0.55, 0.01
	ceiling := 2*f.used + p.headroom
	f.usual += (f.used - f.usual) / 8
	if f.calm++; f.lag > p.target/3 {
		f.calm = 0
	}
	if !f.held && f.lag <= p.target {
		return f.next(min(2*f.limit, ceiling))
	}
	if f.before <= p.target && f.lag > p.target {
		f.safe = f.usual * 2 / 3
	}
	if !f.held {
		f.limit = max(f.used, f.usual) * 3 / 4
	}
	excess := func(lag time.Duration) float64 {
		return min(float64(lag-p.target)/float64(p.target+2*steerInterval), 6)
	}
	limit := f.limit * math.Exp(-bySize*excess(f.lag)-byGrowth*(excess(f.lag)-excess(f.before)))
	if f.lag <= p.target { // Quickly only up to what was borne before, or the backlog would be out before its lag was known.
		limit = max(limit*min(1+byCalm*float64(f.calm), 2), min(2*f.limit, f.safe))
	}
	danger := max(float64(f.lag)/float64(harmlessLag), 1)
	return f.next(min(max(limit, p.floor/(danger*danger)), ceiling))
}

func (f flow) next(limit float64) flow {
	return flow{limit: limit, usual: f.usual, safe: f.safe, calm: f.calm, before: f.lag}
}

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
