package neighbours

import (
	"context"
	"maps"
	"slices"
	"time"

	"vouch/internal/clock"
	"vouch/internal/wire"
)

const (
	// Traffic is told soon after large blocks, and otherwise seldom, since every device has some at the peak.
	busyReport, quietReport = 2 * time.Second, time.Minute
	// After so many neighbours in a row have not answered a dial, the network is taken to keep devices apart, for a while.
	isolatedAfter, isolationTime = 6, time.Minute
)

// failures is what a member has seen go wrong with its sources.
type failures struct {
	untold                 *wire.SiteTraffic
	wrong                  map[string]time.Time // When each last sent wrong bytes.
	silent                 int
	lastSilent, lastAnswer time.Time
}

func (f *failures) isolated() bool {
	return f.silent >= isolatedAfter && time.Since(f.lastSilent) < isolationTime
}

func (m *Member) noteDial(source *wire.Source, answered, silent bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch f := &m.failures; {
	case source.Cache:
	case answered:
		f.silent, f.lastAnswer = 0, time.Now()
	case silent && time.Since(f.lastAnswer) > isolationTime:
		f.silent, f.lastSilent = f.silent+1, time.Now()
	}
}

func (m *Member) blame(source string, faults *wire.SourceFaults) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f := &m.failures
	if f.untold == nil {
		f.untold = &wire.SiteTraffic{}
	}
	if f.wrong == nil {
		f.wrong = map[string]time.Time{}
	}
	if f.untold.Add(&wire.SiteTraffic{Faults: map[string]*wire.SourceFaults{source: faults}}); faults.Wrong > 0 {
		f.wrong[source] = time.Now()
	}
	raise(m.busy)
}

// Wrong names the sources that are being left alone for sending wrong bytes.
func (m *Member) Wrong() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.failures.wrong, func(_ string, at time.Time) bool { return time.Since(at) > shunWrong })
	return slices.Sorted(maps.Keys(m.failures.wrong))
}

// tellTraffic gives the gateways their figures for the console, until ctx ends.
func (m *Member) tellTraffic(ctx context.Context) {
	toldServers, toldSite := m.cfg.Meters.Received()
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.busy:
			clock.Sleep(ctx, busyReport)
		case <-time.After(quietReport):
		}
		servers, site := m.cfg.Meters.Received()
		m.mu.Lock()
		traffic := &wire.SiteTraffic{FromServers: uint64(max(servers-toldServers, 0)), FromSite: uint64(site - toldSite), Faults: m.failures.untold.GetFaults()}
		m.failures.untold = nil
		m.mu.Unlock()
		if toldServers, toldSite = max(servers, toldServers), site; traffic.SizeVT() > 0 {
			_ = m.cfg.Gateway.TellTraffic(ctx, traffic) // It has been tried for as long as there was hope.
		}
	}
}
