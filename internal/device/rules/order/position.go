package order

import (
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/rules/entry"
	"vouch/internal/wire"
)

// Placed is a queued op.
type Placed struct {
	*entry.Queued
	Position uint64
}

// tie is something that one op does, and another may depend on.
type tie struct {
	kind  byte
	id    uint64 // Of an entry, or of the directory that has the name.
	named uint64 // A hash.
}

const (
	ofEntry = iota
	ofMaking
	ofName
	ofChild
)

func nameTie(place *wire.Place) tie {
	return tie{ofName, place.GetDirectory(), xxh3.Hash(place.GetName())}
}

// Ties has the last position at which each was seen in a queue's tail. It may know more than is still there. The zero value knows no tail.
// A tree's directories are queued while its files wait, and each file would otherwise be compared with them all.
type Ties struct {
	last map[tie]uint64
	from uint64
}

// Note must hear of each op that joins the queue, or changes.
func (t *Ties) Note(p Placed) {
	if t.last == nil || p.Position < t.from {
		return
	}
	note := func(k tie) { t.last[k] = max(t.last[k], p.Position) }
	if note(tie{kind: ofEntry, id: p.Entry}); p.Op.Verb == wire.Op_CREATE {
		note(tie{kind: ofMaking, id: p.Entry})
	}
	for _, place := range [...]*wire.Place{p.Op.Place, p.From} {
		if place != nil {
			note(nameTie(place))
			note(tie{kind: ofChild, id: place.Directory})
		}
	}
}

// Trim bounds its memory by the length of the queue.
func (t *Ties) Trim(ops int) {
	if len(t.last) > 8*ops {
		*t = Ties{}
	}
}

func (t *Ties) mayHold(op *entry.Queued, from uint64) bool {
	last := max(t.last[tie{kind: ofEntry, id: op.Entry}], t.last[tie{kind: ofMaking, id: op.Op.Place.Directory}], t.last[nameTie(op.Op.Place)])
	return last >= from || op.Op.Verb == wire.Op_DELETE && t.last[tie{kind: ofChild, id: op.Entry}] >= from
}

// shortTail is searched with no Ties.
const shortTail = 32

// Position returns where in a queue an op goes whose change kept a turn. It reports false if the op
// must go last instead, since it could depend on one that was queued meanwhile.
func Position[Op any](queue []Op, ties *Ties, turn uint64, op *entry.Queued, describe func(Op) Placed) (uint64, bool) {
	next := After(turn)
	start := sort.Search(len(queue), func(i int) bool { return describe(queue[i]).Position >= next })
	tail := queue[start:]
	if len(tail) > shortTail && (ties.last == nil || next < ties.from) {
		*ties = Ties{map[tie]uint64{}, next}
		for _, other := range tail {
			ties.Note(describe(other))
		}
	}
	if (len(tail) <= shortTail || ties.mayHold(op, next)) && slices.ContainsFunc(tail, func(other Op) bool { return dependsOn(op, describe(other).Queued) }) {
		return 0, false
	}
	if start == 0 || describe(queue[start-1]).Position < turn {
		return turn, true
	}
	after := describe(queue[start-1]).Position + 1
	return after, after < next
}

// goesByName is false of a write, which goes wherever its parent is. It may bear a name that its file has lost.
func goesByName(op *entry.Queued) bool { return op.Op.Verb != wire.Op_WRITE }

func dependsOn(op, other *entry.Queued) bool {
	isIn := func(place *wire.Place) bool { return place != nil && place.Directory == op.Entry }
	switch {
	case op.Entry == other.Entry:
		return true
	case goesByName(op) && goesByName(other) && (op.Op.Place.EqualVT(other.From) || op.Op.Place.EqualVT(other.Op.Place)):
		return true
	case other.Op.Verb == wire.Op_CREATE && op.Op.Place.Directory == other.Entry:
		return true
	}
	return op.Op.Verb == wire.Op_DELETE && (isIn(other.Op.Place) || isIn(other.From))
}
