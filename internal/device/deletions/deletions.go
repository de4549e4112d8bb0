// Package deletions tells the servers what each deletion had seen.
//
// It is a part of the core, as package tree describes.
package deletions

import (
	"bytes"
	"iter"
	"slices"

	"vouch/internal/device/backlog"
	"vouch/internal/device/entry"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Core is what this part needs of the device.
type Core interface {
	tree.Host
	HasAnyOp() bool
	// Backward yields a folder's ops, newest first.
	Backward(*tree.Folder) iter.Seq[tree.Op]
	// ReviseOp changes a copy of an op's request, since a commit may be on its way with the old one.
	ReviseOp(tree.Op, func(*wire.Op))
	// NoteLogged hears that the log has shown an op, though its answer may not have come.
	NoteLogged(tree.Op)
	IsLogged(tree.Op) bool
	QueueMove(tree.Key)
}

// Config is what it is made of.
type Config struct {
	Core    Core
	Backlog *backlog.Backlog
	Device  string
}

// Witness knows that of the deletions which are yet to be answered. Its methods need the core locked.
type Witness struct {
	Config
	deletions    map[tree.Spot]tree.Op     // The last queued one of each name.
	deletedAfter map[tree.Key]uint64       // See NoteDeparture.
	overwrites   map[string]*wire.Revision // Each other device's last, while anything is queued here.
}

// New starts no work.
func New(cfg Config) *Witness {
	return &Witness{cfg, map[tree.Spot]tree.Op{}, map[tree.Key]uint64{}, map[string]*wire.Revision{}}
}

// A deletion never beats a move that it had not seen, of the file or of a directory above it. The servers
// have that rule. A device tells them what its deletions had seen, and what its moves of directories carried.

// NoteDeparture runs when an entry's name changes. A deletion is queued later, and has not seen what arrives meanwhile.
func (w *Witness) NoteDeparture(e tree.File) {
	if delete(w.deletedAfter, e.Key); e.Place == nil && e.Agreed != nil {
		w.deletedAfter[e.Key] = w.movesShownUpTo(e)
	}
}

// A deletion is half of another change if its content goes on under another name, or its name with other content.
// It then follows a directory's move as an edit does, which it says by claiming no position in the log.

// PassOn runs once an entry's content has been renamed over another file.
func (w *Witness) PassOn(k tree.Key) {
	if _, noted := w.deletedAfter[k]; noted {
		w.deletedAfter[k] = 0
	}
}

// NoteQueued hears of each op that is queued.
func (w *Witness) NoteQueued(o tree.Op) {
	at := tree.SpotOf(o.Folder, o.Op.Place)
	if o.Op.Verb == wire.Op_DELETE {
		w.deletions[at] = o
	} else if deletion, isQueued := w.deletions[at]; isQueued && deletion.Op.Kind == wire.Kind_DIRECTORY {
		if o.Op.Kind == wire.Kind_DIRECTORY && deletion.Op.Remade == 0 {
			// A move of that directory itself still keeps its files.
			w.changeDeletions(o.Folder, map[uint64]bool{deletion.Op.File: true}, func(op *wire.Op) { op.Remade = deletion.Op.File })
		}
	} else if isQueued && deletion.Op.SavedAfter != 0 {
		w.Core.ReviseOp(deletion, func(op *wire.Op) { op.SavedAfter = 0 })
	}
}

// maxUnrelated is how many other ops are passed over in the search for a directory's deletions.
const maxUnrelated = 16384

// NoteRemade hears of a directory that is made again before its deletion has left, and so is the same one. Its deletions follow it as its new files do.
func (w *Witness) NoteRemade(directory tree.File) {
	f, within := directory.Folder, map[uint64]bool{}
	for todo := []uint64{directory.ID}; len(todo) > 0; todo = todo[1:] {
		within[todo[0]] = true
		w.PassOn(f.Key(todo[0]))
		todo = slices.AppendSeq(todo, w.Core.Leavers(f.Key(todo[0])))
	}
	w.changeDeletions(f, within, func(op *wire.Op) { op.Remade, op.SavedAfter = directory.ID, 0 })
}

// changeDeletions visits the queued deletions of some directories and of all in them, but for those that were remade before.
func (w *Witness) changeDeletions(f *tree.Folder, within map[uint64]bool, change func(*wire.Op)) {
	unrelated := 0
	for o := range w.Core.Backward(f) {
		if o.Op.Verb == wire.Op_DELETE && o.Op.Remade == 0 && (within[o.Op.File] || within[o.Op.Place.Directory]) {
			within[o.Op.File] = true
			w.Core.ReviseOp(o, change)
		} else if unrelated++; unrelated > maxUnrelated {
			return
		}
	}
}

// movesShownUpTo returns a position in the log up to which the moves of an entry, and of the directories above it, show here.
func (w *Witness) movesShownUpTo(e tree.File) uint64 {
	upTo := max(e.Folder.Cursor.GetSeq(), 1) // In the midst of a snapshot it is sure of no move. Zero would turn the rule off.
	for depth := 0; e.Entry != nil && e.Agreed != nil && depth <= wire.MaxDepth; depth++ {
		if behind, is := w.Backlog.Of(e.Key); is && behind.Seq > 0 && e.Alive() && !e.Remote.Place.EqualVT(e.Agreed.Place) {
			upTo = min(upTo, behind.Seq-1)
		}
		e = w.Core.Get(e.Folder.Key(e.Agreed.Place.Directory))
	}
	return upTo
}

// SeenBy returns how much of the log an op's author had before them, as far as that bears on the op.
func (w *Witness) SeenBy(o tree.Op) uint64 {
	upTo := o.Folder.Cursor.GetSeq()
	if o.Op.Verb == wire.Op_DELETE {
		defer delete(w.deletedAfter, o.Key())
		if at, noted := w.deletedAfter[o.Key()]; noted {
			return at
		}
	}
	if behind, is := w.Backlog.Of(o.Key()); is && behind.Seq > 0 {
		return min(upTo, behind.Seq-1)
	}
	return upTo
}

// WeighAgainstMoves runs before a revision is learnt. If it deletes what a directory's move is carrying, that is moved too, which brings it back.
func (w *Witness) WeighAgainstMoves(e tree.File, revision *wire.Revision) {
	f := e.Folder
	if revision.Device == w.Device {
		for _, o := range w.Core.OpsOf(e.Key) {
			isItsMove := o.Op.Verb == wire.Op_MOVE && o.Op.Place.EqualVT(revision.Place) && (f.Cursor == nil || !e.Remote.GetPlace().EqualVT(revision.Place))
			// A snapshot does not say which came first.
			if (f.Cursor != nil || f.Rebuilding) && (bytes.Equal(o.Op.Id, revision.Id) || isItsMove) {
				w.Core.NoteLogged(o)
			}
		}
		return
	}
	switch {
	case !w.Core.HasAnyOp():
		clear(w.overwrites)
	case revision.WroteContent() && revision.Kind == wire.Kind_FILE && !revision.Deleted && e.Alive():
		w.overwrites[revision.Device] = revision
	case revision.Deleted && !f.RolledBack && !isRenamedOver(e.Remote, w.overwrites[revision.Device], revision):
		w.MoveIfCarried(e, revision.First)
	}
}

// maxBetweenHalves is how far apart in the log the two halves of a rename are looked for.
const maxBetweenHalves = 64

// isRenamedOver reports whether a deletion is the second half of a rename, whose first was its author's last overwrite.
func isRenamedOver(deleted, overwrite, deletion *wire.Revision) bool {
	return overwrite != nil && deleted.GetKind() == wire.Kind_FILE && overwrite.File != deletion.File && overwrite.Seq < deletion.Seq &&
		deletion.Seq-overwrite.Seq <= maxBetweenHalves && entry.SameContent(deleted.Content, overwrite.Content)
}

func (w *Witness) MoveIfCarried(e tree.File, deletion *wire.FirstCommit) {
	if !w.Core.HasAnyOp() || !e.Alive() || e.Agreed == nil || e.Vacated() || e.Unsent != nil || w.IsMoving(e, nil) {
		return
	}
	for above := tree.Parent(w.Core, e); above.Entry != nil; above = tree.Parent(w.Core, above) {
		if w.IsMoving(above, deletion) {
			w.Core.QueueMove(e.Key)
			return
		}
	}
}

// IsMoving reports whether an entry has a move that comes after all that is known of the log, and that a deletion did not outlast in a lost one.
func (w *Witness) IsMoving(e tree.File, deletion *wire.FirstCommit) bool {
	return w.Core.HasOp(e.Key, func(o tree.Op) bool {
		return o.Op.Verb == wire.Op_MOVE && !w.Core.IsLogged(o) && !o.IsInLog() && !deletion.Outlasts(o.Op.First)
	})
}

// Forget runs before an op leaves the queue or its place, and reports whether it was the last deletion there.
func (w *Witness) Forget(o tree.Op) bool {
	at := tree.SpotOf(o.Folder, o.Op.Place)
	was := w.deletions[at] == o
	if was {
		delete(w.deletions, at)
	}
	return was
}
