package files

import (
	"iter"
	"slices"

	"vouch/internal/device/entry"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// forDeletions is the core as a deletions.Core.
type forDeletions struct{ view }

func (v forDeletions) HasAnyOp() bool          { return len(v.c.queued) > 0 }
func (v forDeletions) NoteLogged(o tree.Op)    { ownOp(o).logged = true }
func (v forDeletions) IsLogged(o tree.Op) bool { return ownOp(o).logged }
func (v forDeletions) QueueMove(k tree.Key)    { v.c.enqueue(v.file(k), wire.Op_MOVE) }

func (v forDeletions) Backward(f *tree.Folder) iter.Seq[tree.Op] {
	return func(yield func(tree.Op) bool) {
		slices.Backward(ownFolder(f).queue.Ops)(func(_ int, o *op) bool { return yield(o.view()) })
	}
}

func (v forDeletions) ReviseOp(o tree.Op, change func(*wire.Op)) {
	v.c.changeOp(ownOp(o), func() {
		o.Op = o.Op.CloneVT()
		change(o.Op)
	})
}

// sendMoved sends whole what the servers could not bring back for a move, since they no longer keep it. This may be its last copy.
// They keep every directory, and what a lost history had is in quarantine already.
func (c *Core) sendMoved(e *file, move *op) {
	switch {
	case !e.exists() || e.Alive() || e.isDir() || move.Position <= e.folder.lostUpTo || e.Unsent != nil ||
		slices.ContainsFunc(c.queued[e.key], func(o *op) bool { return o.Op.Verb == wire.Op_WRITE }):
	case e.Saved == nil || e.Saved.Partial:
		c.notify(c.pathAt(move.folder, move.Op.Place), "it was deleted elsewhere before it was moved here, and could not be brought back")
	default:
		e.Unsent = &entry.Unsent{Op: c.newOpID(), Blocks: entry.ChangedBlocks(nil, e.Saved.Content)}
		c.save(e)
	}
}
