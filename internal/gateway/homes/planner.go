package homes

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"vouch/internal/wire"
)

// Round is how often gateways report, and the planner plans. Counting rounds, and not time, means that a paused planner blames nobody.
const Round = time.Second

const (
	// firstRounds let every gateway find a new planner before it plans.
	firstRounds = 2
	// silentRounds outlast a restart. Devices do not wait for them to leave a dead gateway.
	silentRounds = 6
	// smoothingRounds is how far back work is averaged.
	smoothingRounds = 8
	// forgottenPart is the share of the mean gateway's work below which a folder is left to hashing.
	forgottenPart = leastPart / 8

	// A gateway that has slowLag for slowRounds, while most have none, is no home for restRounds.
	slowLag, calmLag       = 100 * time.Millisecond, 25 * time.Millisecond
	slowRounds, restRounds = 3, 300
)

// Planner turns the gateways' reports into a table. The zero value is ready. It is not safe for concurrent use.
type Planner struct {
	rounds   int
	gateways map[string]*gateway // By address.
	folders  map[uint64]*wire.FolderWork
	total    float64
}

type gateway struct {
	report  *wire.HomeReport
	planned bool // The last table took it into account.
	// These count rounds.
	silent, slow, resting int
}

// Hear notes a report, and says whether the last table took its gateway into account.
func (p *Planner) Hear(report *wire.HomeReport) (planned bool) {
	if p.gateways == nil {
		p.gateways, p.folders = map[string]*gateway{}, map[uint64]*wire.FolderWork{}
	}
	if p.gateways[report.Address] == nil {
		p.gateways[report.Address] = &gateway{}
	}
	g := p.gateways[report.Address]
	g.report, g.silent = report, 0
	return g.planned
}

// Plan ends a round. It returns before itself if nothing should change.
func (p *Planner) Plan(before *wire.HomeTable) *wire.HomeTable {
	maps.DeleteFunc(p.gateways, func(_ string, g *gateway) bool { g.silent++; return g.silent > silentRounds })
	p.rounds++
	p.averageWork()
	if p.rounds <= firstRounds {
		return before
	}
	p.restSlowGateways()
	table := &wire.HomeTable{Id: before.GetId()}
	for address, g := range p.gateways {
		if g.planned = true; g.report.Fit && g.resting == 0 {
			table.Gateways = append(table.Gateways, address)
		}
	}
	if len(table.Gateways) == 0 {
		return before
	}
	slices.Sort(table.Gateways)
	table.Placed = place(before.GetPlaced(), table.Gateways, slices.SortedFunc(maps.Values(p.folders), busiestFirst), p.total)
	if table.EqualVT(before) {
		return before
	}
	table.Id = rand.Uint64()
	return table
}

func (p *Planner) averageWork() {
	const fresh = 1.0 / smoothingRounds
	p.total *= 1 - fresh
	for _, f := range p.folders {
		f.Work *= 1 - fresh
	}
	for _, g := range p.gateways {
		p.total += fresh * g.report.Work
		for _, f := range g.report.Busiest {
			p.folders[f.Folder] = &wire.FolderWork{Folder: f.Folder, Members: f.Members, Work: p.folders[f.Folder].GetWork() + fresh*f.Work}
		}
	}
	least := forgottenPart * max(p.total/float64(len(p.gateways)), easyWork)
	maps.DeleteFunc(p.folders, func(_ uint64, f *wire.FolderWork) bool { return f.Work < least })
}

// restSlowGateways never takes more than a quarter out of use, rounded up, and gives them all back when the rest lag too.
func (p *Planner) restSlowGateways() {
	var serving, calm, resting int
	for _, g := range p.gateways {
		if g.resting = max(g.resting-1, 0); g.resting > 0 {
			resting++
		} else if g.report.Fit {
			if serving++; time.Duration(g.report.LagNs) < calmLag {
				calm++
			}
		}
	}
	for _, address := range slices.Sorted(maps.Keys(p.gateways)) {
		g := p.gateways[address]
		if g.slow++; time.Duration(g.report.LagNs) < slowLag {
			g.slow = 0
		}
		switch {
		case g.resting > 0 && 2*calm < serving:
			g.resting = 0
		case g.resting == 0 && g.slow >= slowRounds && 4*calm >= 3*(serving-1) && calm > 0 && 4*resting < len(p.gateways):
			g.resting = restRounds
			resting++
		}
	}
}
