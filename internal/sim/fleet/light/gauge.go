package light

import (
	"sync"
	"time"

	"vouch/internal/link"
	"vouch/internal/sim/check"
	"vouch/internal/sim/report"
	"vouch/internal/wire"
)

// Gauge shows how a process's devices are faring, while the run is on. No verdict rests on it.
type Gauge struct {
	mu                sync.Mutex
	ages              []time.Duration
	fetched, connects int
}

// arrived notes new content. Its modification time says when it was saved, unless a clock was turned back.
func (g *Gauge) arrived(r *wire.Revision, now check.Time, fetched bool) {
	age := now.Sub(check.Time(r.GetAttributes().GetMtimeNs()))
	if r.Content.GetSize() > check.SmallFile || age > time.Hour {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.ages = append(g.ages, age); fetched {
		g.fetched++
	}
}

func (g *Gauge) connected(status link.Status) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if status.Connected {
		g.connects++
	}
}

// Take returns what happened since the last call.
func (g *Gauge) Take() report.Pulse {
	g.mu.Lock()
	ages, pulse := g.ages, report.Pulse{Fetched: g.fetched, Connects: g.connects}
	g.ages, g.fetched, g.connects = nil, 0, 0
	g.mu.Unlock()
	pulse.Arrivals = report.Summarize(ages)
	return pulse
}
