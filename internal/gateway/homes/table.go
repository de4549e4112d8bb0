// Package homes decides at which gateways a folder's members meet, so that its
// content need not be relayed. It does no I/O.
//
// A folder's homes follow from rendezvous hashing, one for every 13 members.
// That cannot keep the busiest folders apart, so a Planner places those few.
package homes

import (
	"cmp"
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
)

// Choose gives a device one home for each of its folders. Past MostConnections, the rest have none.
func Choose(table *wire.HomeTable, counts []*wire.MemberCount) map[uint64]string {
	if len(table.GetGateways()) == 0 {
		return nil
	}
	chosen := make(map[uint64]string, len(counts))
	var connections []string
	for _, count := range inOrderOfNeed(table, counts) {
		homes := Of(table, count.Folder, int(count.Members))
		home := homes[int(count.Position)%len(homes)]
		if count.Members >= crowd {
			if i := slices.IndexFunc(connections, func(address string) bool { return slices.Contains(homes, address) }); i >= 0 {
				home = connections[i]
			}
		}
		if !slices.Contains(connections, home) {
			if len(connections) == MostConnections {
				continue
			}
			connections = append(connections, home)
		}
		chosen[count.Folder] = home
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
	return hashed(table.Gateways, folder, members)
}

// hashed draws each home by itself, so that a gateway which joins or leaves moves hardly any members but its own.
func hashed(gateways []string, folder uint64, members int) []string {
	homes := make([]string, min(leastWidth(members), len(gateways)))
	for i := range homes {
		best := uint64(math.MaxUint64)
		for _, gateway := range gateways {
			if score := xxh3.HashStringSeed(gateway, folder^uint64(i)<<32); score <= best && !slices.Contains(homes[:i], gateway) {
				homes[i], best = gateway, score
			}
		}
	}
	return homes
}

func leastWidth(members int) int { return max(1, (members+membersPerHome-1)/membersPerHome) }
