package gateway

import (
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/wire"
)

// followDelay is how long a shard's events take to get here, beyond the quickest. That needs no common clock.
type followDelay struct {
	mu       sync.Mutex
	quickest time.Duration // Of this process's clock less the leader's.
	known    bool
	last     time.Duration
}

func (d *followDelay) note(event *wire.ShardEvent) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if event.Started || event.SentNs == 0 {
		d.known = false
		return
	}
	transit := clock.Steady() - time.Duration(event.SentNs)
	if !d.known || transit < d.quickest {
		d.quickest, d.known = transit, true
	}
	d.last = transit - d.quickest
}

// take returns the last event's delay, or zero if none came in this interval:
// a silent shard is a matter for watchFreshness.
func (d *followDelay) take() (delay time.Duration) {
	const drift = steerInterval / 1000 // More than two clocks' rates differ.
	d.mu.Lock()
	defer d.mu.Unlock()
	d.quickest += drift
	delay, d.last = d.last, 0
	return delay
}
