package files

import (
	"cmp"

	"vouch/internal/device/programs/aftermath"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
)

// See aftermath.Config.
const (
	uncheckedTable table = '%'
	awaitedTable   table = '^'
)

// forAftermath is the core as an aftermath.Core.
type forAftermath struct{ forSpace }

func (c *Core) newAftermath() *aftermath.Watch {
	return aftermath.New(c.ctx, aftermath.Config{
		Core: forAftermath{forSpace{view{c}}}, Index: c.index, Table: tree.Table(uncheckedTable), Stopwatch: c.cfg.Stopwatch,
		Awaited: tree.Table(awaitedTable), Processes: c.cfg.Processes, Boot: c.cfg.Boot, Descriptors: c.cfg.Descriptors,
		History: c.cfg.Remote.History, Block: c.supply.Search.Block, Spawn: c.spawn, Review: c.review,
	})
}

func (v forAftermath) OpenSaved(k tree.Key) (*content.Version, error) {
	return v.c.openSaved(v.file(k))
}

func (v forAftermath) Hold(k tree.Key, why finished.Verdict, stayed bool) bool {
	return v.c.holdUnsent(v.file(k), why, stayed)
}

func (v forAftermath) SyncBeforeSending() { v.c.vacancies++ }

func (v forAftermath) Mark(k tree.Key, reason string)   { v.c.markDoubt(v.file(k), reason) }
func (v forAftermath) Unmark(k tree.Key, reason string) { v.c.liftDoubt(v.file(k), reason) }

func (v forAftermath) Delay(k tree.Key) (uint64, bool) {
	f, turn, isUnsent := ownFolder(k.Folder), v.file(k).Turn, v.file(k).Unsent != nil
	if o, found := outbox.LastUntriedSave(v.c.queued[ownKey(k)], v.file(k).Entry); found {
		turn = cmp.Or(turn, o.Position)
		isUnsent = isUnsent || !o.saved.IsZero() && turn <= o.Position
	}
	f.queue.Waiting.Hold(turn)
	return turn, isUnsent
}

func (v forAftermath) Resume(f *tree.Folder, turn uint64) { v.c.releaseTurn(ownFolder(f), turn) }

// holdLate holds a file's last save, unless that may have left. An earlier run may have sent any op that it queued.
func (c *Core) holdLate(e *file, why finished.Verdict) bool { return c.holdUnsent(e, why, false) }

func (c *Core) holdUnsent(e *file, why finished.Verdict, stayed bool) bool {
	o, isQueued := outbox.LastUntriedSave(c.queued[e.key], e.Entry)
	if e.Draft != nil && e.Draft.Held != why.Reason || e.Ignored || e.Unsent == nil && (!isQueued || o.saved.IsZero() && !stayed) || c.holdAsStumps(why, e) != nil {
		return false
	}
	if e.Unsent == nil {
		e.Unsent = &entry.Unsent{Op: c.newOpID(), Blocks: entry.ChangedBlocks(nil, e.Saved.Content)}
		c.unwind(o)
	}
	c.intent.HeldLate(c.nodeOf(e))
	return true
}
