package order

import (
	"maps"

	"github.com/zeebo/xxh3"

	"vouch/internal/wire"
)

// Named has the last position at which a queue may name each place. It spares Position a search of all
// that was queued after a turn, which for each file of an unpacked tree is all its later directories.
type Named struct {
	last      map[uint64]uint64
	trimmedTo uint64
}

func hashOf(place *wire.Place) uint64 { return xxh3.HashSeed(place.GetName(), place.GetDirectory()) }

// Note hears of each op that is queued or changed.
func (n *Named) Note(op Placed) {
	if n.last == nil {
		n.last = map[uint64]uint64{}
	}
	for _, place := range []*wire.Place{op.Op.Place, op.From} {
		n.last[hashOf(place)] = max(n.last[hashOf(place)], op.Position)
	}
}

// IsSince reports whether an op may name a place at or after a position.
func (n *Named) IsSince(place *wire.Place, position uint64) bool {
	return n.last[hashOf(place)] >= position
}

// Trim takes the length of the queue, and its first position.
func (n *Named) Trim(ops int, first uint64) {
	const slack = 1024
	if len(n.last) > 4*ops+slack && first > n.trimmedTo {
		n.trimmedTo = first
		maps.DeleteFunc(n.last, func(_, position uint64) bool { return position < first })
		n.last = maps.Collect(maps.All(n.last))
	}
}
