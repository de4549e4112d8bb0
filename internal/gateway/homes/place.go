package homes

import (
	"cmp"
	"math"
	"slices"

	"vouch/internal/wire"
)

// easyWork is how many bytes a second any gateway carries with ease. Below it, balance is not worth a handshake.
const easyWork = 32 << 20

// These are shares of the mean gateway's work.
const (
	// largestPart is the most that one folder may put on one gateway.
	largestPart = 0.6
	// leastPart is the least that is worth moving.
	leastPart = 1.0 / 32
	// Folders move off a gateway that is above tooBusy, until none is above even. The gap keeps chance from moving any.
	tooBusy, even = 1.15, 1.05
)

// placement is the work that each gateway would have, if busy folders had these homes.
type placement struct {
	table  *wire.HomeTable
	shares map[string]float64
	busy   []*wire.FolderWork // Busiest first.
	homes  map[uint64][]string
	work   map[string]float64
	mean   float64 // For a whole share.
}

// place returns the busy folders that need other homes than hashing gives them, moving few from
// where they were. It reads the folders' work and not the gateways', so its result does not feed back.
func place(before map[uint64]*wire.Placed, table *wire.HomeTable, shares map[string]float64, busy []*wire.FolderWork, total float64) map[uint64]*wire.Placed {
	var allShares, allEighths float64
	for _, gateway := range table.Gateways {
		allShares, allEighths = allShares+shares[gateway], allEighths+float64(Eighths(table, gateway))
	}
	p := placement{table: table, shares: shares, busy: busy, homes: map[uint64][]string{}, work: map[string]float64{}, mean: max(total/allShares, easyWork)}
	for _, f := range busy {
		total -= f.Work
	}
	for _, gateway := range table.Gateways {
		p.work[gateway] = max(total, 0) * float64(Eighths(table, gateway)) / allEighths
	}
	for _, f := range busy {
		homes := slices.DeleteFunc(slices.Clone(before[f.Folder].GetHomes()), func(home string) bool { _, listed := table.Zones[home]; return !listed })
		if homes = served(table, f.Folder, homes); len(homes) == 0 {
			homes = hashed(table, f.Folder, int(f.Members))
		}
		p.set(f, homes)
	}
	for _, f := range busy {
		p.fitWidth(f)
	}
	if p.load(slices.MaxFunc(table.Gateways, p.byLoad), 0) > tooBusy*p.mean {
		p.level()
	}
	placed := map[uint64]*wire.Placed{}
	for _, f := range busy {
		if homes := p.homes[f.Folder]; !slices.Equal(homes, hashed(table, f.Folder, int(f.Members))) {
			placed[f.Folder] = &wire.Placed{Homes: homes}
		}
	}
	return placed
}

// load is a gateway's work for a whole share, if it had so much more.
func (p *placement) load(gateway string, more float64) float64 {
	return (p.work[gateway] + more) / p.shares[gateway]
}

func (p *placement) byLoad(a, b string) int { return cmp.Compare(p.load(a, 0), p.load(b, 0)) }

// part is what each of a folder's homes has of its work.
func (p *placement) part(f *wire.FolderWork) float64 { return f.Work / float64(len(p.homes[f.Folder])) }

func (p *placement) set(f *wire.FolderWork, homes []string) {
	for _, home := range p.homes[f.Folder] {
		p.work[home] -= p.part(f)
	}
	p.homes[f.Folder] = homes
	for _, home := range homes {
		p.work[home] += p.part(f)
	}
}

// idlestFor returns the gateway that would have least load as another home of a folder, or "" if none may be one.
func (p *placement) idlestFor(f *wire.FolderWork, homes []string) (idlest string) {
	part := p.part(f)
	for _, gateway := range p.table.Gateways {
		if (idlest == "" || p.load(gateway, part) < p.load(idlest, part)) && !slices.Contains(homes, gateway) && keeps(p.table, gateway, f.Folder) {
			idlest = gateway
		}
	}
	return idlest
}

// width is how many homes so much work needs. A home with one member would save no relay.
func (p *placement) width(work float64, members int) int {
	byWork := int(min(math.Ceil(work/(largestPart*p.mean)), float64(members/2)))
	return min(max(leastWidth(members), byWork), len(p.table.Zones))
}

// fitWidth takes a home away only once half the work has gone, since each change moves most members.
func (p *placement) fitWidth(f *wire.FolderWork) {
	homes := slices.Clone(p.homes[f.Folder])
	for len(homes) < p.width(f.Work, int(f.Members)) && p.idlestFor(f, homes) != "" {
		homes = append(homes, p.idlestFor(f, homes))
	}
	p.set(f, homes[:min(len(homes), p.width(2*f.Work, int(f.Members)))])
}

// level lightens each gateway that is above even. Every move lowers the greater of two loads, so it ends.
func (p *placement) level() {
	for moved := true; moved; {
		moved = false
		for _, gateway := range slices.Backward(slices.SortedFunc(slices.Values(p.table.Gateways), p.byLoad)) {
			moved = p.load(gateway, 0) > even*p.mean && p.lighten(gateway) || moved
		}
	}
}

// lighten makes the move that most lowers the busier of its two gateways, if any does.
func (p *placement) lighten(from string) bool {
	var best *wire.FolderWork
	var bestTo string
	bestGain := leastPart * p.mean
	for _, f := range p.busy {
		relief := p.part(f) / p.shares[from]
		if relief <= bestGain || !slices.Contains(p.homes[f.Folder], from) {
			continue
		}
		to := p.idlestFor(f, p.homes[f.Folder])
		if gain := min(relief, p.load(from, 0)-p.load(to, p.part(f))); to != "" && gain > bestGain {
			best, bestTo, bestGain = f, to, gain
		}
	}
	if best == nil {
		return false
	}
	homes := slices.Clone(p.homes[best.Folder])
	homes[slices.Index(homes, from)] = bestTo
	p.set(best, homes)
	return true
}
