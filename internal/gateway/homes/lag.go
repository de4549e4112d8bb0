package homes

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// leastSampled is how many devices it takes for a delay to be the gateway's, and not theirs.
	leastSampled = 16
	sampleAge    = 5 * time.Second
)

// Lag samples how late a gateway is. The zero value is ready.
type Lag struct {
	// Deliveries are timed beyond each device's round trip, and Proposals until the shard's answer is read.
	Deliveries, Proposals Delays
}

// At ends a round. Devices may be slow themselves, so deliveries count only if most are very late. No device can delay
// a proposal, so the slowest tenth of those show a gateway that is starved only in spells. Each spell counts once.
func (l *Lag) At(now time.Time) time.Duration {
	delivering, _ := l.Deliveries.sample(now)
	proposing, spell := l.Proposals.sample(now)
	if delivering < slowLag {
		delivering = 0
	}
	return max(delivering, proposing, spell)
}

// Delays keeps the latest of each device.
type Delays struct {
	mu      sync.Mutex
	latest  map[string]time.Duration
	began   time.Time
	settled time.Duration
}

// Note is safe for concurrent use.
func (d *Delays) Note(device string, late time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.latest == nil {
		d.latest = map[string]time.Duration{}
	}
	d.latest[device] = late
}

// sample returns the median of the last full one, or zero if too few devices are active. A new one also has a ninth decile.
func (d *Delays) sample(now time.Time) (median, ninth time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.latest) >= leastSampled {
		sorted := slices.Sorted(maps.Values(d.latest))
		d.settled, ninth, d.latest, d.began = sorted[len(sorted)/2], sorted[len(sorted)*9/10], nil, now
	} else if now.Sub(d.began) > sampleAge {
		d.settled, d.latest, d.began = 0, nil, now
	}
	return d.settled, ninth
}
