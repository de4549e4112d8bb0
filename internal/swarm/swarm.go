// Package swarm decides how a block spreads through a site. It has no clock, disk or network.
//
// Each member tells its nearest neighbours which blocks it wants, and takes each from the quickest that has it
// (Taker). A source gives a few at a time (Giver). If none has it, the member asks the site's Ledger. The first to
// ask brings the block in from the servers, and the others are sent to members that asked before them. So a block
// enters once, and nobody waits in a circle.
//
// Nothing here is safe for concurrent use.
package swarm

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"vouch/internal/wire"
)

// Degree is how many neighbours a member asks for every block.
const Degree = 8

// Nearest returns those of some sources that a member prefers. The order is arbitrary, but lasting and mutual, so
// connections are used again and each source is asked by about as many as it asks.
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
