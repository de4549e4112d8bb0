package fleet

import (
	"sync"

	"github.com/prometheus/procfs"

	"vouch/internal/sim/report"
)

// meter follows the CPU and memory of named processes, through their restarts.
type meter struct {
	mu      sync.Mutex
	watched map[string]*watched
}

type watched struct {
	report.Usage
	pid     int
	lastCPU float64
}

func newMeter() *meter { return &meter{watched: map[string]*watched{}} }

func (m *meter) watch(role, name string, pid int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.watched[name] == nil {
		m.watched[name] = &watched{Usage: report.Usage{Role: role}}
	}
	m.watched[name].pid, m.watched[name].lastCPU = pid, 0
}

// each reads every process that is running.
func (m *meter) each(visit func(w *watched, cpuSeconds float64, resident int64)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, w := range m.watched {
		if process, err := procfs.NewProc(w.pid); err == nil {
			if stat, err := process.Stat(); err == nil {
				visit(w, stat.CPUTime(), int64(stat.ResidentMemory()))
				w.lastCPU = stat.CPUTime()
			}
		}
	}
}

// beforeDevices notes memory with no device connected.
func (m *meter) beforeDevices() {
	m.each(func(w *watched, _ float64, resident int64) { w.EmptyBytes = resident })
}

// begin starts counting CPU.
func (m *meter) begin() { m.each(func(*watched, float64, int64) {}) }

func (m *meter) sample() {
	m.each(func(w *watched, cpuSeconds float64, resident int64) {
		w.CPUSeconds, w.PeakBytes = w.CPUSeconds+max(cpuSeconds-w.lastCPU, 0), max(w.PeakBytes, resident)
		w.LastBytes = resident
	})
}

func (m *meter) usage() (usage []report.Usage) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, w := range m.watched {
		usage = append(usage, w.Usage)
	}
	return usage
}
