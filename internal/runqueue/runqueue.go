// Package runqueue tells how long work waits for a processor in this program.
package runqueue

import (
	"runtime"
	"sync"
	"time"
)

// pause is the least time between two probes.
const pause = 20 * time.Millisecond

// Gauge sends a probe to the back of the run queue, and only while someone reads it. The zero value is ready.
type Gauge struct {
	mu   sync.Mutex
	sent time.Time
	out  bool
	took time.Duration
}

// Wait returns what a goroutine has lately waited each time that the network woke it. It does not wait itself.
func (g *Gauge) Wait() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	since := time.Since(g.sent)
	if g.out {
		return max(g.took, since)
	}
	if since > pause {
		g.sent, g.out = time.Now(), true
		go g.probe()
	}
	return g.took
}

func (g *Gauge) probe() {
	runtime.Gosched()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.took, g.out = time.Since(g.sent), false
}
