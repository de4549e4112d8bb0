package gateway

import (
	"math"
	"time"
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
