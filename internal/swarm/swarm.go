// Package swarm decides how a block spreads through a site. It has no clock, disk or network.
//
// A new block streams. The site's Ledger has one member bring it in from the servers, and the others pass each
// piece down two trees as it comes. Old blocks, and whatever a stream fails to bring, are traded: each Member tells
// its neighbours which pieces it has, and takes the others from them, a few at a time (Giver). The Ledger shares out
// the pieces that nobody has, and links each asker to an earlier one. So each piece enters once, and has a way to
// everyone. journal/pieces-as-they-arrive.md has the trials behind each limit.
//
// Nothing here is safe for concurrent use.
package swarm

import (
	"cmp"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"vouch/internal/wire"
)

// rings gives a member twice as many neighbours.
const rings = 3

// Neighbours returns those before and after a member in each of a few arbitrary but lasting orders. So all have as
// many, each is its neighbours' neighbour, and any two are a few steps apart.
func Neighbours(member string, members []*wire.Source) (neighbours []*wire.Source) {
	others := slices.DeleteFunc(slices.Clone(members), func(s *wire.Source) bool { return s.Name == member })
	if len(others) <= 2*rings {
		return others
	}
	for _, before := range []bool{false, true} {
		for ring := range uint64(rings) {
			var next *wire.Source
			own, least := xxh3.HashStringSeed(member, ring), uint64(math.MaxUint64)
			for _, other := range others {
				distance := xxh3.HashStringSeed(other.Name, ring) - own
				if before {
					distance = -distance
				}
				if distance <= least {
					next, least = other, distance
				}
			}
			if !slices.ContainsFunc(neighbours, func(s *wire.Source) bool { return s.Name == next.Name }) {
				next = next.CloneVT()
				neighbours, next.Calls = append(neighbours, next), before
			}
		}
	}
	return neighbours
}

// Nearest returns those of some sources that a member prefers. The order is arbitrary, but lasting.
func Nearest(member string, sources []*wire.Source, most int) []*wire.Source {
	type ranked struct {
		*wire.Source
		distance uint64
	}
	own, best := xxh3.HashString(member), make([]ranked, 0, most+1)
	for _, source := range sources {
		if source.Name == member {
			continue
		}
		r := ranked{source, xxh3.HashSeed(nil, own^xxh3.HashString(source.Name))}
		if i, again := slices.BinarySearchFunc(best, r, func(a, b ranked) int { return cmp.Compare(a.distance, b.distance) }); !again {
			best = slices.Insert(best, i, r)
			best = best[:min(len(best), most)]
		}
	}
	nearest := make([]*wire.Source, len(best))
	for i, r := range best {
		nearest[i] = r.Source
	}
	return nearest
}
