// Package gauge shows how a process's devices are faring, while the run is on. No verdict rests on it.
package gauge

import (
	"sync"
	"time"

	"vouch/internal/sim/check"
	"vouch/internal/sim/report"
	"vouch/internal/wire"
)

// Reading is what some devices met in some time.
type Reading struct {
	Ages     []time.Duration // Of small files, on arrival.
	Fetched  int
	Connects int // Attempts to reach a gateway, whatever came of them.
}

// Gauge is safe for concurrent use. The zero value is ready.
type Gauge struct {
	mu  sync.Mutex
	sum Reading
}

// Arrived notes new content. Its modification time says when it was saved, unless a clock was turned back.
func (g *Gauge) Arrived(r *wire.Revision, now check.Time, fetched bool) {
	age := now.Sub(check.Time(r.GetAttributes().GetMtimeNs()))
	if r.Content.GetSize() > check.SmallFile || age > time.Hour {
		return
	}
	reading := Reading{Ages: []time.Duration{age}}
	if fetched {
		reading.Fetched++
	}
	g.Add(reading)
}

// Add counts a reading in.
func (g *Gauge) Add(r Reading) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.sum = Reading{append(g.sum.Ages, r.Ages...), g.sum.Fetched + r.Fetched, g.sum.Connects + r.Connects}
}

// Take returns what happened since the last call.
func (g *Gauge) Take() (r Reading) {
	g.mu.Lock()
	defer g.mu.Unlock()
	r, g.sum = g.sum, r
	return r
}

// Pulse is Take, summed up.
func (g *Gauge) Pulse() report.Pulse {
	r := g.Take()
	return report.Pulse{Arrivals: report.Summarize(r.Ages), Fetched: r.Fetched, Connects: r.Connects}
}
