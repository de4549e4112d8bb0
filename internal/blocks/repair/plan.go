package repair

import (
	"slices"

	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

// takers says which servers can take a copy.
type takers func(*wire.Server) bool

// holders returns those of order that have a good copy. One on a draining server is not among them.
func holders(order []*wire.Server, good map[string]bool) []*wire.Server {
	return slices.DeleteFunc(slices.Clone(order), func(s *wire.Server) bool { return !good[s.Name] })
}

// plan says what one block needs. order is its writable servers, homes first;
// good is the servers known to have a good copy.
//
// Every home should have a copy, and the servers after them stand in until there are
// three that do not all share a zone. A server that cannot take its copy now is owed it.
func plan(layout *placement.Layout, order []*wire.Server, good map[string]bool, canTake takers) (fetch, owe []*wire.Server) {
	have := holders(order, good)
	for i, server := range order {
		enough := i >= placement.Copies && len(have) >= placement.Copies
		switch {
		case enough && layout.Safe(have):
			return fetch, owe
		case good[server.Name], enough && !layout.Safe(append(have, server)):
		case canTake(server):
			fetch, have = append(fetch, server), append(have, server)
		default:
			owe = append(owe, server)
		}
	}
	return fetch, owe
}

// crowds reports that a block is safe already, and that the servers about to fetch it would add no zone.
func crowds(layout *placement.Layout, have, fetch []*wire.Server) bool {
	return layout.Zoned() && layout.Safe(have) && placement.CountZones(slices.Concat(have, fetch)) == placement.CountZones(have)
}

// second picks, from those about to fetch a block, the one that gives it a second zone or at least a second copy.
// It returns nil if all their copies are spare.
func second(layout *placement.Layout, have, fetch []*wire.Server) *wire.Server {
	if layout.Safe(have) || len(fetch) == 0 {
		return nil
	} else if i := slices.IndexFunc(fetch, func(s *wire.Server) bool { return layout.Safe(append(have, s)) }); i >= 0 {
		return fetch[i]
	} else if len(have) < placement.Quorum {
		return fetch[0]
	}
	return nil
}

// likelyHolders is the servers that plan can reach: the homes, and a
// stand-in for each that cannot take a copy.
func likelyHolders(layout *placement.Layout, p placement.Partition, canTake takers) []*wire.Server {
	order, count := layout.WritableWhile(p, canTake), 0
	for i, server := range order {
		if count == placement.Copies {
			return order[:i]
		}
		if canTake(server) {
			count++
		}
	}
	return order
}

// heirs returns the three servers whose copies let self drop its own, or nil. Those are the homes.
// A draining server may rely on stand-ins too, since none of them relies on it, but not on one zone.
func heirs(layout *placement.Layout, p placement.Partition, self string, good map[string]bool) []*wire.Server {
	among := layout.Writable(p)
	if placement.Has(among, self) {
		among = layout.Homes(p)
	}
	if found := holders(among, good); len(found) >= placement.Copies && !placement.Has(among, self) {
		for _, third := range found[2:] {
			if three := []*wire.Server{found[0], found[1], third}; layout.Safe(three) {
				return three
			}
		}
	}
	return nil
}

// How much a cause adds to a partition's urgency. A partition that lost two
// servers goes before one that lost one, and that before one that only moves.
const (
	moved = 1
	lost  = 4
)

// urgencyOfChange compares a partition's homes and stand-ins under two maps.
func urgencyOfChange(before, after *placement.Layout, p placement.Partition, canTake takers) (urgency byte) {
	now := likelyHolders(after, p, canTake)
	for _, holder := range likelyHolders(before, p, canTake) {
		if !placement.Has(after.Servers, holder.Name) {
			urgency = min(urgency, placement.Copies*lost) + lost
		} else if !placement.Has(now, holder.Name) || placement.Has(before.Homes(p), holder.Name) && !placement.Has(after.Homes(p), holder.Name) {
			urgency += moved
		}
	}
	if len(after.Homes(p)) > len(before.Homes(p)) {
		urgency += lost
	}
	return urgency
}
