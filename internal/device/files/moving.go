package files

import (
	"os"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/sync/moving"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// See moving.Tables.
const movingTable, movedTable, copiedTable, refusedTable table = 'V', '>', '<', '('

type moves = moving.Folder

// forMoves is the core as a moving.Core.
type forMoves struct{ view }

func (c *Core) moves() *moving.Moves { return &c.allMoves }

func (c *Core) newMoves() moving.Moves {
	return moving.Moves{
		Core: forMoves{view{c}}, Index: c.index, Ring: c.intent.Reads(), Device: c.cfg.Device, Tick: c.intent.Tick, IsOpenToOthers: c.intent.IsOpenToOthers,
		Tables: moving.Tables{Waiting: tree.Table(movingTable), Idle: tree.Table(movedTable), Copies: tree.Table(copiedTable), Refused: tree.Table(refusedTable)},
	}
}

func (c *Core) noteReader(h *handle) {
	if h.Access() != os.O_WRONLY {
		c.moves().Open(c.entryOf(h.node).view(), c.intent.Program(h.Opener).Run())
	}
}

func (v forMoves) State(f *tree.Folder) *moving.Folder { return &ownFolder(f).moves }
func (v forMoves) Mark(k tree.Key, reason string)      { v.c.markDoubt(v.file(k), reason) }
func (v forMoves) IsRuledOut(k tree.Key) bool          { return v.c.rules.IsRuledOut(v.Get(k)) }
func (v forMoves) IsInDoubt(f *tree.Folder) bool       { return f.Member && ownFolder(f).queue.Held }
func (v forMoves) WantReview()                         { v.c.attend.raise() }

func (v forMoves) Unqueue(k tree.Key) bool {
	v.c.rules.KeepBack(v.Get(k))
	v.c.unqueueSaves(v.file(k))
	return !v.IsQueued(k) && v.Get(k).Remote == nil
}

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

func (v forMoves) Inherit(copied, original tree.File, theirs seen.Sum) {
	v.c.intent.Inherit(copied, original, theirs)
}

func (v forMoves) DraftSize(k tree.Key) (size uint64, hasDraft bool) {
	if n := v.c.byEntry[ownKey(k)]; n != nil && n.work != nil {
		return uint64(n.work.draft.Size()), true
	}
	return 0, false
}

func (v forMoves) SendAgain(k tree.Key) {
	v.file(k).Unsent = &entry.Unsent{Op: v.c.newOpID()}
	v.c.save(v.file(k))
}

func (v forMoves) Release(k tree.Key, fate moving.Fate) {
	ops := v.c.queued[ownKey(k)]
	o := ops[len(ops)-1]
	v.c.changeOp(o, func() {
		if o.Op.Moved = fate == moving.Arrived; fate == moving.Lost && !v.Get(k).GetRemote().GetDeleted() && o.Op.Kind != wire.Kind_DIRECTORY {
			o.Op.Parent = noRevision
			v.c.notify(tree.PathOfOp(v, o.view()), "a move to another folder deleted it, but it came or changed after the copying, or its copy was discarded or lost, so it has come back")
		}
	})
	v.c.outbox.Offer(o)
}

func (v forMoves) DeleteThere(e tree.File) {
	request := &wire.Op{Id: v.c.newOpID(), Verb: wire.Op_DELETE, File: e.ID, Parent: e.Remote.Id, Kind: e.Kind, Place: e.Remote.Place, Moved: !e.IsDir()}
	v.c.push(ownFolder(e.Folder), &entry.Queued{Op: request, Entry: v.c.newID()}, 0)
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
