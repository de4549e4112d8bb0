package gateway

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

// delays samples how long deliveries take, beyond each device's round trip. The zero value is ready.
type delays struct {
	mu      sync.Mutex
	latest  map[*session]time.Duration
	began   time.Time
	settled time.Duration
}

func (d *delays) note(c *session, late time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.latest == nil {
		d.latest = map[*session]time.Duration{}
	}
	d.latest[c] = late
}

// median is of the last full sample, or zero if too few devices are active.
func (d *delays) median(now time.Time) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.latest) >= leastSampled {
		d.settled, d.latest, d.began = slices.Sorted(maps.Values(d.latest))[len(d.latest)/2], nil, now
	} else if now.Sub(d.began) > sampleAge {
		d.settled, d.latest, d.began = 0, nil, now
	}
	return d.settled
}
