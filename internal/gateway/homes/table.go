// Package homes decides at which gateways a folder's members meet, so that its
// content need not be relayed. It does no I/O.
//
// A folder's homes follow from rendezvous hashing, one for every 13 members.
// That cannot keep the busiest folders apart, so a Planner places those few.
// Each home has a standby in another zone, which takes all its members while it does not serve.
// A slow gateway has a smaller share: its busiest folders are placed elsewhere first, and then the others go to their standbys.
package homes

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"vouch/internal/wire"
)

const (
	// membersPerHome bounds how often one gateway sends one save, and costs one relay for that many deliveries.
	membersPerHome = 13
	// crowd is how many members spread evenly over their homes without being dealt.
	crowd = 100
	// MostConnections is how many homes one device is given.
	MostConnections = 8
	// whole is the eighths of a gateway that keeps all its folders.
	whole = 8
)

// Chooser draws each folder's homes only once, for as long as it is given the same table. The zero value is ready.
type Chooser struct {
	table *wire.HomeTable
	drawn map[sizedFolder][]string
}

type sizedFolder struct {
	id      uint64
	members uint32
}

func (c *Chooser) homesOf(table *wire.HomeTable, count *wire.MemberCount) []string {
	if c.table != table {
		c.table, c.drawn = table, map[sizedFolder][]string{}
	}
	folder := sizedFolder{count.Folder, count.Members}
	homes, known := c.drawn[folder]
	if !known {
		homes = Of(table, count.Folder, int(count.Members))
		c.drawn[folder] = homes
	}
	return homes
}

// Choose gives a device one home for each of its folders, and its standby. Past MostConnections, the rest have none.
func (c *Chooser) Choose(table *wire.HomeTable, counts []*wire.MemberCount) *wire.Homes {
	chosen := &wire.Homes{Addresses: map[uint64]string{}, Standbys: map[uint64]string{}}
	if len(table.GetGateways()) == 0 {
		return chosen
	}
	var connections, standbys []string
	for _, count := range inOrderOfNeed(table, counts) {
		homes := c.homesOf(table, count)
		home := homes[int(count.Position)%len(homes)]
		next := standby(table, count.Folder, home)
		if count.Members >= crowd {
			if i := slices.IndexFunc(connections, func(address string) bool { return slices.Contains(homes, address) }); i >= 0 {
				home, next = connections[i], standbys[i]
			}
		}
		if !slices.Contains(connections, home) {
			if len(connections) == MostConnections {
				continue
			}
			connections, standbys = append(connections, home), append(standbys, next)
		}
		chosen.Addresses[count.Folder], chosen.Standbys[count.Folder] = home, next
	}
	return chosen
}

// inOrderOfNeed puts crowded folders last, since they can share a connection, and otherwise busy ones first.
func inOrderOfNeed(table *wire.HomeTable, counts []*wire.MemberCount) []*wire.MemberCount {
	rank := func(count *wire.MemberCount) int {
		switch {
		case count.Members >= crowd:
			return 2
		case table.Placed[count.Folder] == nil:
			return 1
		}
		return 0
	}
	return slices.SortedStableFunc(slices.Values(counts), func(a, b *wire.MemberCount) int { return cmp.Compare(rank(a), rank(b)) })
}

// Of lists a folder's homes, which must not be modified. The table needs a gateway.
func Of(table *wire.HomeTable, folder uint64, members int) []string {
	if placed := table.Placed[folder].GetHomes(); len(placed) > 0 {
		return placed
	}
	return hashed(table, folder, members)
}

// hashed draws each home by itself, so that a gateway which joins or leaves moves hardly any members but its own.
func hashed(table *wire.HomeTable, folder uint64, members int) []string {
	all := table.Gateways
	if len(table.Zones) > len(all) {
		all = slices.Collect(maps.Keys(table.Zones))
	}
	homes := make([]string, min(leastWidth(members), len(all)))
	if len(homes) == len(all) {
		return served(table, folder, slices.Sorted(slices.Values(all)))
	}
	for i := range homes {
		homes[i] = draw(all, folder^uint64(i)<<32, func(gateway string) bool { return !slices.Contains(homes[:i], gateway) })
	}
	return served(table, folder, homes)
}

// served replaces the homes that do not serve with their standbys.
func served(table *wire.HomeTable, folder uint64, homes []string) []string {
	for i, home := range homes {
		if !slices.Contains(table.Gateways, home) || !keeps(table, home, folder) {
			homes[i] = standby(table, folder, home)
		}
	}
	return homes
}

// Eighths returns how many eighths of its folders a gateway keeps, if it has not failed.
func Eighths(table *wire.HomeTable, gateway string) uint32 {
	if eighths, isSlow := table.GetEighths()[gateway]; isSlow {
		return eighths
	}
	return whole
}

// keeps reports whether a folder is within the share of a gateway that serves.
func keeps(table *wire.HomeTable, gateway string, folder uint64) bool {
	eighths := Eighths(table, gateway)
	return eighths == whole || xxh3.HashStringSeed(gateway, ^folder)%whole < uint64(eighths)
}

// standby is the same whether or not the home, and the rest of its zone, still serve. It is empty for a lone gateway.
func standby(table *wire.HomeTable, folder uint64, home string) string {
	seed := xxh3.HashStringSeed(home, folder)
	for _, willDo := range []func(string) bool{
		func(other string) bool { return !sameZone(table.Zones, other, home) && keeps(table, other, folder) },
		func(other string) bool { return other != home && keeps(table, other, folder) },
	} {
		if drawn := draw(table.Gateways, seed, willDo); drawn != "" {
			return drawn
		}
	}
	return draw(table.Gateways, seed, func(other string) bool { return other != home })
}

// Differs returns a test for the devices to which two tables may give other homes. Most tables only place a few folders.
func Differs(a, b *wire.HomeTable) func([]*wire.MemberCount) bool {
	hashAlike := a != nil && b != nil && slices.Equal(a.Gateways, b.Gateways) && maps.Equal(a.Zones, b.Zones) && maps.Equal(a.Eighths, b.Eighths)
	return func(counts []*wire.MemberCount) bool {
		return !hashAlike || slices.ContainsFunc(counts, func(c *wire.MemberCount) bool { return !a.Placed[c.Folder].EqualVT(b.Placed[c.Folder]) })
	}
}

func sameZone(zones map[string]string, a, b string) bool {
	return a == b || zones[a] != "" && zones[a] == zones[b]
}

// draw is rendezvous hashing among the gateways that will do.
func draw(gateways []string, seed uint64, willDo func(string) bool) (drawn string) {
	best := uint64(math.MaxUint64)
	for _, gateway := range gateways {
		if score := xxh3.HashStringSeed(gateway, seed); score <= best && willDo(gateway) {
			drawn, best = gateway, score
		}
	}
	return drawn
}

func leastWidth(members int) int { return max(1, (members+membersPerHome-1)/membersPerHome) }
