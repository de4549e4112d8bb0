package files

import (
	"slices"

	"vouch/internal/device/entry"
	"vouch/internal/device/moving"
	"vouch/internal/device/outbox"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// See moving.Moves.
const (
	movingTable table = 'V'
	movedTable  table = '>'
)

type moves = moving.Folder

// forMoves is the core as a moving.Core.
type forMoves struct{ view }

func (c *Core) moves() moving.Moves {
	return moving.Moves{
		Core: forMoves{view{c}}, Index: c.index, Table: tree.Table(movingTable), Ended: tree.Table(movedTable),
		Device: c.cfg.Device, Clock: c.cfg.Clock, Stopwatch: c.cfg.Stopwatch,
	}
}

func (v forMoves) State(f *tree.Folder) *moving.Folder { return &ownFolder(f).moves }
func (v forMoves) Original(k tree.Key) tree.File       { return v.c.crossedFrom(v.file(k)).view() }
func (v forMoves) IsRuledOut(k tree.Key) bool          { return v.c.rules.IsRuledOut(v.Get(k)) }
func (v forMoves) HasOps(f *tree.Folder) bool          { return len(ownFolder(f).queue.Ops) > 0 }
func (v forMoves) IsInDoubt(f *tree.Folder) bool       { return f.Member && ownFolder(f).queue.Held }
func (v forMoves) WantReview()                         { v.c.attend.raise() }

func (v forMoves) WasDeletedHere(k tree.Key) bool {
	_, was := v.c.workOn(ownKey(k)).Ops.Last(wire.Op_DELETE)
	return was
}

func (v forMoves) IsStopped(f *tree.Folder) bool {
	return !f.Writer || ownFolder(f).queue.Deferral.Resting()
}

func (v forMoves) IsBeingJudged(k tree.Key) bool {
	n := v.c.byEntry[ownKey(k)]
	return n != nil && n.work != nil && n.work.Held == "" && len(n.handles) == 0
}

func (v forMoves) Ops(k tree.Key) moving.Ops {
	ops := v.c.queued[ownKey(k)]
	if len(ops) == 0 {
		return moving.Ops{}
	}
	last, saves := ops[len(ops)-1], func(o *op) bool { return o.Op.Verb == wire.Op_CREATE || o.Op.Verb == wire.Op_WRITE }
	return moving.Ops{First: ops[0].Position, Last: last.Position, Saves: slices.ContainsFunc(ops, saves), IsParked: last.State == outbox.Parked}
}

func (v forMoves) Release(k tree.Key, fate moving.Fate) {
	ops := v.c.queued[ownKey(k)]
	o := ops[len(ops)-1]
	v.c.changeOp(o, func() {
		if o.Op.Moved = fate == moving.Arrived; fate == moving.Lost && o.Op.Kind != wire.Kind_DIRECTORY {
			o.Op.Parent = noRevision
			v.c.notify(tree.PathOfOp(v, o.view()), "it was moved to another folder, but its copy there was discarded or lost, so it has come back")
		}
	})
	v.c.outbox.Offer(o)
}

func (v forMoves) Abandon(k tree.Key) {
	e := v.file(k)
	e.Agreed, e.Saved, e.Unsent, e.AttributesUnsent = nil, nil, nil, false
	v.c.supersede(e)
	v.c.save(e)
}

// TakeBack takes the deletions of the directories above too. One whose name is needed becomes a move.
func (v forMoves) TakeBack(shared *tree.Folder) {
	c, f := v.c, ownFolder(shared)
	uses, kept := map[spot]int{}, map[uint64]bool{}
	for _, o := range f.unsent() {
		uses[spotOf(f, o.Op.Place)]++
	}
	isNeeded := func(p *wire.Place) bool { return uses[spotOf(f, p)] > 0 || c.at(f, p) != nil || c.leaver(f, p) != nil }
	for _, o := range f.unsent() {
		at := spotOf(f, o.Op.Place)
		if uses[at]--; o.State != outbox.Parked && (!kept[o.Entry] || o.Op.Verb != wire.Op_DELETE) {
			continue
		}
		e := c.get(o.key())
		if kept[o.Op.Place.Directory] = true; e == nil {
			c.outbox.Offer(o)
			continue
		}
		e.Agreed = &entry.Agreed{Parent: o.Op.Parent, Place: o.Op.Place}
		if isNeeded(o.Op.Place) {
			e.Agreed = &entry.Agreed{Parent: o.Op.Id, Place: moving.Aside(o.Op.Place, isNeeded)}
			c.changeOp(o, func() { o.Op.Verb, o.Op.Place, o.Op.Job, o.Op.Remade = wire.Op_MOVE, e.Agreed.Place, 0, 0 })
			delete(c.deletions, at)
			c.outbox.Offer(o)
		} else {
			c.drop(o)
		}
		if e.isDir() {
			e.Saved = &entry.Stored{Attributes: e.Remote.GetAttributes()}
		}
		c.save(e)
	}
	f.queue.Compact(len(f.queue.Ops))
	c.hashIfNext(f)
}
