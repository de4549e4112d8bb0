package files

import (
	"bytes"
	"maps"
	"slices"

	"vouch/internal/device/programs/postponed"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/race"
	"vouch/internal/wire"
)

// A deletion never beats a move that it had not seen, of the file or of a directory above it. The servers
// have that rule. A device tells them what its deletions had seen, and what its moves of directories carried.

// noteDeparture runs when an entry's name changes. A deletion is queued later, and has not seen what arrives meanwhile.
func (c *Core) noteDeparture(e *file) {
	if e.listed != nil && e.Place != nil && e.Agreed == nil && postponed.MakesWay(e.listed, e.Place) {
		c.keepUnsent(e)
	}
	if delete(c.deletedAfter, e.key); e.Place == nil && e.Agreed != nil {
		c.deletedAfter[e.key] = c.movesShownUpTo(e)
	}
}

// A deletion is half of another change if its content goes on under another name, or its name with other content.
// It then follows a directory's move as an edit does, which it says by claiming no position in the log.

// passOn runs once an entry's content has been renamed over another file.
func (c *Core) passOn(k key) {
	if _, noted := c.deletedAfter[k]; noted {
		c.deletedAfter[k] = 0
	}
}

// noteRefill hears of each op that is queued.
func (c *Core) noteRefill(o *op) {
	at := spotOf(o.folder, o.Op.Place)
	if o.Op.Verb == wire.Op_DELETE {
		c.deletions[at] = o
	} else if deletion := c.deletions[at]; deletion != nil && deletion.Op.Kind == wire.Kind_DIRECTORY {
		if o.Op.Kind == wire.Kind_DIRECTORY && deletion.Op.Remade == 0 {
			// A move of that directory itself still keeps its files.
			c.changeDeletions(o.folder, map[uint64]bool{deletion.Op.File: true}, func(op *wire.Op) { op.Remade = deletion.Op.File })
		}
	} else if deletion != nil && deletion.Op.SavedAfter != 0 {
		c.changeOp(deletion, func() {
			deletion.Op = deletion.Op.CloneVT() // A commit may be on its way with the old one.
			deletion.Op.SavedAfter = 0
		})
	}
}

// maxUnrelated is how many other ops are passed over in the search for a directory's deletions.
const maxUnrelated = 16384

// noteRemade hears of a directory that is made again before its deletion has left, and so is the same one. Its deletions follow it as its new files do.
func (c *Core) noteRemade(directory *file) {
	f, within := directory.folder, map[uint64]bool{}
	for todo := []uint64{directory.id}; len(todo) > 0; todo = todo[1:] {
		within[todo[0]] = true
		c.passOn(key{f, todo[0]})
		todo = slices.AppendSeq(todo, maps.Values(f.vacated[todo[0]]))
	}
	c.changeDeletions(f, within, func(op *wire.Op) { op.Remade, op.SavedAfter = directory.id, 0 })
}

// changeDeletions visits the queued deletions of some directories and of all in them, but for those that were remade before.
func (c *Core) changeDeletions(f *folder, within map[uint64]bool, change func(*wire.Op)) {
	unrelated := 0
	for _, o := range slices.Backward(f.queue.Ops) {
		if o.Op.Verb == wire.Op_DELETE && o.Op.Remade == 0 && (within[o.Op.File] || within[o.Op.Place.Directory]) {
			within[o.Op.File] = true
			c.changeOp(o, func() {
				o.Op = o.Op.CloneVT()
				change(o.Op)
			})
		} else if unrelated++; unrelated > maxUnrelated {
			return
		}
	}
}

// movesShownUpTo returns a position in the log up to which the moves of an entry, and of the directories above it, show here.
func (c *Core) movesShownUpTo(e *file) uint64 {
	upTo := max(e.folder.Cursor.GetSeq(), 1) // In the midst of a snapshot it is sure of no move. Zero would turn the rule off.
	for depth := 0; e != nil && e.Agreed != nil && depth <= wire.MaxDepth; depth++ {
		if behind, is := c.incoming[e.key]; is && behind.seq > 0 && e.Alive() && !e.Remote.Place.EqualVT(e.Agreed.Place) {
			upTo = min(upTo, behind.seq-1)
		}
		e = c.get(key{e.folder, e.Agreed.Place.Directory})
	}
	return upTo
}

// seenBy returns how much of the log an op's author had before them, as far as that bears on the op.
func (c *Core) seenBy(o *op) uint64 {
	upTo := o.folder.Cursor.GetSeq()
	if o.Op.Verb == wire.Op_DELETE {
		defer delete(c.deletedAfter, o.key())
		if at, noted := c.deletedAfter[o.key()]; noted {
			return at
		}
	}
	if behind, is := c.incoming[o.key()]; is && behind.seq > 0 {
		return min(upTo, behind.seq-1)
	}
	return upTo
}

// weighAgainstMoves runs before a revision is learnt. If it deletes what a directory's move is carrying, that is moved too, which brings it back.
func (c *Core) weighAgainstMoves(e *file, revision *wire.Revision) {
	f := e.folder
	// A deletion in this device's name that it has no op for is by a copy of its state.
	if isTwins := revision.Deleted && f.Cursor != nil && !f.Rebuilding && len(c.queued[e.key]) == 0; revision.Device == c.cfg.Device && !isTwins {
		for _, o := range c.queued[e.key] {
			isItsMove := o.Op.Verb == wire.Op_MOVE && o.Op.Place.EqualVT(revision.Place) && (f.Cursor == nil || !e.Remote.GetPlace().EqualVT(revision.Place))
			// A snapshot does not say which came first.
			o.logged = o.logged || (f.Cursor != nil || f.Rebuilding) && (bytes.Equal(o.Op.Id, revision.Id) || isItsMove)
		}
		return
	}
	switch {
	case len(c.queued) == 0:
		clear(c.overwrites)
	case revision.WroteContent() && revision.Kind == wire.Kind_FILE && !revision.Deleted && e.Alive():
		c.overwrites[revision.Device] = revision
	case revision.Deleted && !f.RolledBack && !race.IsRenamedOver(e.Remote, c.overwrites[revision.Device], revision):
		if c.moveIfCarried(e, revision.First); f.Cursor == nil && e.isDir() && e.Alive() && c.isMoving(e, nil) && !c.listing.IsListed(e.shared()) {
			c.notify(c.path(e), "it was deleted elsewhere before it was moved here, and what this device had never listed in it could not be brought back")
		}
	}
}

func (c *Core) moveIfCarried(e *file, deletion *wire.FirstCommit) {
	if len(c.queued) == 0 || !e.Alive() || e.Agreed == nil || e.Vacated() || e.Unsent != nil || c.isMoving(e, nil) {
		return
	}
	for above := c.parent(e); above != nil; above = c.parent(above) {
		if c.isMoving(above, deletion) {
			c.enqueue(e, wire.Op_MOVE)
			return
		}
	}
}

// isMoving reports whether an entry has a move that comes after all that is known of the log, and that a deletion did not outlast in a lost one.
func (c *Core) isMoving(e *file, deletion *wire.FirstCommit) bool {
	return slices.ContainsFunc(c.queued[e.key], func(o *op) bool {
		return o.Op.Verb == wire.Op_MOVE && !o.logged && !o.IsInLog() && !deletion.Outlasts(o.Op.First)
	})
}

// sendMoved sends whole what the servers could not bring back for a move, since they no longer keep it. This may be its last copy.
// They keep every directory, and what a lost history had is in quarantine already.
func (c *Core) sendMoved(e *file, move *op) {
	switch {
	case !e.exists() || e.Alive() || e.isDir() || move.Position <= e.folder.lostUpTo || e.Unsent != nil ||
		slices.ContainsFunc(c.queued[e.key], func(o *op) bool { return o.Op.Verb == wire.Op_WRITE }):
	case e.Saved == nil || e.Saved.Partial && c.store.BytesOnDisk(e.Saved.Body) == 0: // Reads may have fetched it all. If not, its upload sets it aside.
		c.notify(c.pathAt(move.folder, move.Op.Place), "it was deleted elsewhere before it was moved here, and could not be brought back")
	default:
		e.Unsent = &entry.Unsent{Op: c.newOpID(), Blocks: entry.ChangedBlocks(nil, e.Saved.Content)}
		c.save(e)
	}
}
