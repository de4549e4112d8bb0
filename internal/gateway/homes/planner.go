package homes

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"vouch/internal/wire"
)

// Round is how often gateways report, and the planner plans. Counting rounds, and not time, means that a paused planner blames nobody.
const Round = time.Second / 2

const (
	// firstRounds let a gateway that has just started hear from the others before it plans.
	firstRounds = 5
	// smoothingRounds is how far back work is averaged.
	smoothingRounds = 16
	// Down to placedShare only the busiest folders leave a gateway, which takes few handshakes.
	placedShare = 0.75
	// forgottenPart is the share of the mean gateway's work below which a folder is left to hashing.
	forgottenPart = leastPart / 8
)

// Planner turns the gateways' reports into a table. Every gateway has one, which hears all the reports, so any can take over at once.
// The zero value is ready. It is not safe for concurrent use.
type Planner struct {
	rounds  int
	roster  roster
	folders map[uint64]*wire.FolderWork
	total   float64
}

// Hear notes a report.
func (p *Planner) Hear(report *wire.HomeReport) { p.roster.gateway(report.Address).hear(report) }

// EndRound returns the gateway that should plan, if there is one. zones is as in wire.HomeTable.
func (p *Planner) EndRound(zones map[string]string) (planner string) {
	p.rounds++
	p.averageWork()
	p.roster.endRound(zones, map[bool]temper{true: underLoad, false: atEase}[IsHeavy(p.total/float64(len(zones)))])
	for _, address := range slices.Sorted(maps.Keys(zones)) {
		if planner == "" || p.roster.gateways[address].rank() < p.roster.gateways[planner].rank() {
			planner = address
		}
	}
	return planner
}

// Unsuitability follows EndRound. It is for a gateway's next report of itself.
func (p *Planner) Unsuitability(address string) uint32 {
	return p.roster.gateway(address).unsuitability()
}

// Plan follows EndRound. It returns before itself if nothing should change.
func (p *Planner) Plan(before *wire.HomeTable, zones map[string]string) *wire.HomeTable {
	shares := p.roster.shares()
	if p.rounds <= firstRounds || len(shares) == 0 {
		return before
	}
	table := &wire.HomeTable{Id: before.GetId(), Zones: zones, Eighths: map[string]uint32{}}
	for _, address := range slices.Sorted(maps.Keys(shares)) {
		kept, was := eighthsFor(shares[address]), Eighths(before, address)
		if kept == was+1 && kept < whole { // Each change has every gateway go through all its devices.
			kept = was
		}
		if kept < whole {
			table.Eighths[address] = kept
		}
		if kept > 0 {
			table.Gateways = append(table.Gateways, address)
		}
	}
	table.Placed = place(before.GetPlaced(), table, shares, slices.SortedFunc(maps.Values(p.folders), busiestFirst), p.total)
	if table.EqualVT(before) {
		return before
	}
	table.Id = rand.Uint64()
	return table
}

func eighthsFor(share float64) uint32 { return min(uint32(share/placedShare*whole), whole) }

func (p *Planner) averageWork() {
	const fresh = 1.0 / smoothingRounds
	p.total *= 1 - fresh
	for _, f := range p.folders {
		f.Work *= 1 - fresh
	}
	if p.folders == nil {
		p.folders = map[uint64]*wire.FolderWork{}
	}
	for _, g := range p.roster.fresh() {
		p.total += fresh * g.report.Work
		for _, f := range g.report.Busiest {
			p.folders[f.Folder] = &wire.FolderWork{Folder: f.Folder, Members: f.Members, Work: p.folders[f.Folder].GetWork() + fresh*f.Work}
		}
	}
	least := forgottenPart * max(p.total/float64(max(len(p.roster.gateways), 1)), easyWork)
	maps.DeleteFunc(p.folders, func(_ uint64, f *wire.FolderWork) bool { return f.Work < least })
}

// Why says why a gateway is no home.
func (p *Planner) Why(address string) string {
	switch g := p.roster.gateways[address]; {
	case g == nil:
		return "draining"
	case !g.failed:
		return "slow"
	case !g.isFresh():
		return "silent"
	}
	return "unfit"
}
