package standing

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"vouch/internal/gateway/homes"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Planning is one gateway's part in agreeing on who serves, and on homes. The first gateway by address plans for all.
// Nothing but speed rests on their agreeing, so two planners, or none, do no harm. The zero value is ready.
type Planning struct {
	table atomic.Pointer[wire.HomeTable]

	mu      sync.Mutex
	planner *homes.Planner // Nil unless this gateway is the planner.
}

// Table returns nil until there is one.
func (p *Planning) Table() *wire.HomeTable { return p.table.Load() }

// Report ends a round at a gateway that does not plan. The planner may be nil.
func (p *Planning) Report(ctx context.Context, planner *rpc.Client, report *wire.HomeReport) {
	p.mu.Lock()
	p.planner = nil
	p.mu.Unlock()
	if planner == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, homes.Round)
	defer cancel()
	if table, err := wire.GatewayHomes.Do(ctx, planner, report); err == nil && len(table.Gateways) > 0 {
		p.table.Store(table.CloneVT())
	}
}

// Plan ends a round at the planner. It returns the gateways that have become homes, and why each that has left did.
func (p *Planning) Plan(own *wire.HomeReport, m *wire.ClusterMap) (joined []string, left map[string]string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.planner == nil {
		p.planner = new(homes.Planner)
	}
	zones := map[string]string{}
	for _, address := range m.Addresses(identity.Gateway) {
		zones[address] = m.Servers[slices.IndexFunc(m.Servers, func(s *wire.Server) bool { return s.Address == address })].ZoneKey()
	}
	p.planner.Hear(own)
	before := p.table.Load()
	after := p.planner.Plan(before, zones)
	p.table.Store(after)
	left = map[string]string{}
	for _, address := range missingFrom(after.GetGateways(), before.GetGateways()) {
		left[address] = p.planner.Why(address)
	}
	return missingFrom(before.GetGateways(), after.GetGateways()), left
}

func missingFrom(list, addresses []string) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return slices.Contains(list, address) })
}

// Hear never answers with a table that was made without the gateway that asks, which would send all its devices away.
func (p *Planning) Hear(_ context.Context, _ *rpc.Conn, report *wire.HomeReport) (*wire.HomeTable, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if table := p.table.Load(); p.planner != nil && p.planner.Hear(report.CloneVT()) && table != nil && table.Id != report.TableId {
		return table, nil
	}
	return &wire.HomeTable{}, nil
}
