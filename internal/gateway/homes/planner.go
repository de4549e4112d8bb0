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
	// smoothingRounds is how far back work is averaged.
	smoothingRounds = 8
	// forgottenPart is the share of the mean gateway's work below which a folder is left to hashing.
	forgottenPart = leastPart / 8
)

// Planner turns the gateways' reports into a table. The zero value is ready. It is not safe for concurrent use.
type Planner struct {
	rounds  int
	roster  roster
	folders map[uint64]*wire.FolderWork
	total   float64
}

// Hear notes a report, and says whether the last table took its gateway into account.
func (p *Planner) Hear(report *wire.HomeReport) (planned bool) {
	g := p.roster.gateway(report.Address)
	g.report, g.silent = report, 0
	return g.planned
}

// Plan ends a round. It returns before itself if nothing should change. zones is as in wire.HomeTable.
func (p *Planner) Plan(before *wire.HomeTable, zones map[string]string) *wire.HomeTable {
	p.averageWork()
	if p.rounds++; p.rounds <= firstRounds {
		return before
	}
	table := &wire.HomeTable{Id: before.GetId(), Gateways: p.roster.endRound(before.GetGateways(), zones), Zones: zones}
	if len(table.Gateways) == 0 {
		return before
	}
	table.Placed = place(before.GetPlaced(), table, slices.SortedFunc(maps.Values(p.folders), busiestFirst), p.total)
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
	if p.folders == nil {
		p.folders = map[uint64]*wire.FolderWork{}
	}
	for _, report := range p.roster.reports() {
		p.total += fresh * report.Work
		for _, f := range report.Busiest {
			p.folders[f.Folder] = &wire.FolderWork{Folder: f.Folder, Members: f.Members, Work: p.folders[f.Folder].GetWork() + fresh*f.Work}
		}
	}
	least := forgottenPart * max(p.total/float64(len(p.roster.gateways)), easyWork)
	maps.DeleteFunc(p.folders, func(_ uint64, f *wire.FolderWork) bool { return f.Work < least })
}

// Why says why a gateway is no home.
func (p *Planner) Why(address string) string {
	switch g := p.roster.gateways[address]; {
	case g == nil:
		return "draining"
	case !g.failed:
		return "slow"
	case g.silent > 1:
		return "silent"
	}
	return "unfit"
}
