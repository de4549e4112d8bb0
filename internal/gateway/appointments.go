package gateway

import (
	"sync"
	"sync/atomic"
	"time"
)

// appointments spreads out the return of refused commits. Each comes back with
// its content, so together they must come little faster than they can be served.
type appointments struct {
	took atomic.Int64 // Nanoseconds, by the last commit.

	mu   sync.Mutex
	last time.Time
}

// next returns when to come back to a gateway that is full with so many commits.
func (a *appointments) next(now time.Time, full int) time.Duration {
	const haste = 2 // So that the gateway never waits for them.
	a.mu.Lock()
	defer a.mu.Unlock()
	wait := min(max(a.last.Sub(now), 0)+time.Duration(a.took.Load()/int64(haste*full)), longestWait)
	a.last = now.Add(wait)
	return max(wait, busyRetry)
}
