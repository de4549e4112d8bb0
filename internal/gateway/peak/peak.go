// Package peak remembers the most that a gateway has lately needed, so that a cluster can tell whether it could spare a zone.
package peak

import (
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"vouch/internal/wire"
)

const day = 24 * time.Hour

// Meter is safe for concurrent use. The zero value is ready.
type Meter struct {
	mu               sync.Mutex
	today, yesterday need
	dayBegan         time.Time
	heavySince       time.Time
	busyThen         float64
}

type need struct {
	cores       float64
	connections int64
}

// Note takes a moment's state. The machine's processors count only through a minute of heavy work, since other programs use them too.
func (m *Meter) Note(now time.Time, heavy bool, connections int64) {
	m.note(now, heavy, connections, busySeconds)
}

func (m *Meter) note(now time.Time, heavy bool, connections int64, busy func() float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now.Sub(m.dayBegan) > day {
		m.today, m.yesterday, m.dayBegan = need{}, m.today, now
	}
	m.today.connections = max(m.today.connections, connections)
	switch lasted := now.Sub(m.heavySince); {
	case !heavy:
		m.heavySince = time.Time{}
	case m.heavySince.IsZero():
		m.heavySince, m.busyThen = now, busy()
	case lasted >= time.Minute:
		before := m.busyThen
		m.heavySince, m.busyThen = now, busy()
		m.today.cores = max(m.today.cores, (m.busyThen-before)/lasted.Seconds())
	}
}

// Read takes the gateway's limit.
func (m *Meter) Read(mostConnections int64) *wire.Peak {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &wire.Peak{
		BusyCores: max(m.today.cores, m.yesterday.cores), Cores: uint32(runtime.NumCPU()),
		Connections: uint32(max(m.today.connections, m.yesterday.connections)), MostConnections: uint32(mostConnections),
	}
}

// busySeconds counts the kernel's work and stolen time too: most of what a gateway needs is in neither its process nor its hands.
func busySeconds() float64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := proc.Stat() // Zeros claim no need.
	t := stat.CPUTotal
	return t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Steal
}
