package fleet

import (
	"os"
	"sync"

	"github.com/prometheus/procfs"

	"vouch/internal/identity"
	"vouch/internal/sim/report"
)

const fullRole = "full devices"

// meter follows the CPU and memory of named processes, through their restarts.
type meter struct {
	mu      sync.Mutex
	watched map[string]*watched
	traffic report.Traffic
}

type watched struct {
	report.Usage
	pid     int
	lastCPU float64
	lastIO  procfs.ProcIO
}

func newMeter() *meter { return &meter{watched: map[string]*watched{}} }

func (m *meter) watch(role, name string, pid int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.watched[name] == nil {
		m.watched[name] = &watched{Usage: report.Usage{Role: role}}
	}
	w := m.watched[name]
	w.pid, w.lastCPU, w.lastIO = pid, 0, procfs.ProcIO{}
}

// each reads every process that is running, and adds what gateways have done to the traffic.
func (m *meter) each(visit func(w *watched, cpuSeconds float64, resident int64)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, w := range m.watched {
		if process, err := procfs.NewProc(w.pid); err == nil {
			if stat, err := process.Stat(); err == nil {
				visit(w, stat.CPUTime(), w.resident(process, stat))
				if w.Role == string(identity.Gateway) {
					m.addTraffic(w, process, stat.CPUTime())
				}
				w.lastCPU = stat.CPUTime()
			}
		}
	}
}

// resident leaves out what a full device has in common with all the others: the program's pages.
func (w *watched) resident(process procfs.Proc, stat procfs.ProcStat) int64 {
	if w.Role != fullRole {
		return int64(stat.ResidentMemory())
	}
	pages, _ := process.Statm() // It may just have ended.
	return int64(pages.Resident-pages.Shared) * int64(os.Getpagesize())
}

// addTraffic takes all that a gateway reads and writes for traffic, since it keeps no data.
func (m *meter) addTraffic(w *watched, gateway procfs.Proc, cpuSeconds float64) {
	m.traffic.GatewaySeconds += max(cpuSeconds-w.lastCPU, 0)
	if now, err := gateway.IO(); err == nil {
		m.traffic.GatewaysSent += int64(now.WChar - w.lastIO.WChar)
		m.traffic.GatewaysReceived += int64(now.RChar - w.lastIO.RChar)
		w.lastIO = now
	}
}

// beforeDevices notes memory with no device connected.
func (m *meter) beforeDevices() {
	m.each(func(w *watched, _ float64, resident int64) { w.EmptyBytes = resident })
}

// begin starts counting CPU and traffic.
func (m *meter) begin() { m.takeTraffic() }

// takeTraffic returns what gateways have done since it was last called.
func (m *meter) takeTraffic() (traffic report.Traffic) {
	m.each(func(*watched, float64, int64) {})
	m.mu.Lock()
	defer m.mu.Unlock()
	traffic, m.traffic = m.traffic, traffic
	return traffic
}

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
