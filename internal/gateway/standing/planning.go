package standing

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"vouch/internal/gateway/homes"
	"vouch/internal/gateway/peak"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Planning is one gateway's part in agreeing on who serves, and on homes. Each hears every other's report, and takes its table from
// the first by address that is well. Nothing but speed rests on their agreeing, so two planners do no harm. There must be one, or a slow gateway keeps its folders. The zero value is ready.
type Planning struct {
	Peak peak.Meter
	// Own is this gateway's latest report.
	Own atomic.Pointer[wire.HomeReport]
	// Unsuitability is for its next.
	Unsuitability atomic.Uint32

	table   atomic.Pointer[wire.HomeTable]
	planner homes.Planner

	mu              sync.Mutex
	round, answered int // A reply to an earlier round must not replace a later one's table.
}

// Table returns nil until there is one.
func (p *Planning) Table() *wire.HomeTable { return p.table.Load() }

// TooSlow reports whether this gateway has lost all its share.
func (p *Planning) TooSlow() bool { return homes.Eighths(p.Table(), p.Own.Load().GetAddress()) == 0 }

// Doubted reports whether this gateway has less than a whole share.
func (p *Planning) Doubted() bool {
	table, address := p.Table(), p.Own.Load().GetAddress()
	return table != nil && (!slices.Contains(table.Gateways, address) || table.Eighths[address] > 0)
}

// EndRound waits for nobody, and must not overlap itself. It calls changed after any new table.
// At the planner it returns the gateways that have become homes, and why each that has left did.
func (p *Planning) EndRound(ctx context.Context, own *wire.HomeReport, others *Neighbours, m *wire.ClusterMap, changed func()) (joined []string, left map[string]string) {
	p.Own.Store(own)
	zones := map[string]string{}
	for _, address := range m.Addresses(identity.Gateway) {
		zones[address] = m.Servers[slices.IndexFunc(m.Servers, func(s *wire.Server) bool { return s.Address == address })].ZoneKey()
	}
	for _, report := range append(others.Reports(), own) {
		p.planner.Hear(report)
	}
	p.round++
	planner, round, before := p.planner.EndRound(zones), p.round, p.Table()
	p.Unsuitability.Store(p.planner.Unsuitability(own.Address))
	if client := others.client(planner); client != nil {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, longSilence)
			defer cancel()
			if table, err := wire.GatewayHomes.Do(ctx, client, own); err == nil && len(table.Gateways) > 0 {
				p.adopt(table.CloneVT(), round, changed)
			}
		}()
		return nil, nil
	}
	after := p.planner.Plan(before, zones)
	p.adopt(after, round, changed)
	left = map[string]string{}
	for _, address := range missingFrom(after.GetGateways(), before.GetGateways()) {
		left[address] = p.planner.Why(address)
	}
	return missingFrom(before.GetGateways(), after.GetGateways()), left
}

func (p *Planning) adopt(table *wire.HomeTable, round int, changed func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if round > p.answered {
		if p.answered = round; table.GetId() != p.Table().GetId() {
			p.table.Store(table)
			changed()
		}
	}
}

func missingFrom(list, addresses []string) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return slices.Contains(list, address) })
}

// Tell answers a gateway that takes this one for the planner.
func (p *Planning) Tell(_ context.Context, _ *rpc.Conn, report *wire.HomeReport) (*wire.HomeTable, error) {
	if table := p.Table(); table != nil && table.Id != report.TableId {
		return table, nil
	}
	return &wire.HomeTable{}, nil
}
