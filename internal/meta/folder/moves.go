package folder

import (
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// Whoever moves a file, or a directory above it, means to keep it. So a deletion never beats a move that it had not seen.
// One that comes second is dropped. One that came first is undone by the move: a device that moves a directory
// also moves, to where it already is, each thing in it that it then learns to have been deleted.

// movesAfter returns what a node says of its moves once a revision follows previous.
func (w *writer) movesAfter(old *wire.Moves, previous, next *wire.Revision) *wire.Moves {
	if w.format < formats.UnseenMoves || next.Deleted || previous.Place.EqualVT(next.Place) {
		return old
	}
	after := func(old *wire.Moves) *wire.Moves {
		return &wire.Moves{Last: next.Seq, By: w.device, Others: lastMoveNotBy(old, w.device)}
	}
	moves, first, resent := after(old), w.firstCommit(), old.GetResent()
	switch {
	case first == nil && resent != nil:
		moves.Resent, moves.Fresh = resent, after(old.Fresh)
	case later(first, resent) != nil:
		moves.Resent, moves.Fresh = later(first, resent), old.Fresh
	case first != nil:
		moves.Resent, moves.Fresh = first, &wire.Moves{Last: old.GetLast(), By: old.GetBy(), Others: old.GetOthers()}
	}
	return moves
}

func lastMoveNotBy(moves *wire.Moves, device string) uint64 {
	if moves.GetBy() == device {
		return moves.GetOthers()
	}
	return moves.GetLast()
}

// self returns the device whose changes an op may follow without having seen them in the log. It is none if the op says that there are no such.
func (w *writer) self(op *wire.Op) string {
	if w.format >= formats.Twins && op.SawOwn && op.First == nil && !op.Crossed {
		return ""
	}
	return w.device
}

// missedMove reports whether another device has moved an op's file, or a directory above it, unseen by the op's author.
func (w *writer) missedMove(op *wire.Op, s subject) bool {
	if !isDirectory(s.head) && s.seq != 0 && s.head.Device != w.device && !w.entry(s.seq).Revision.Place.EqualVT(s.head.Place) {
		return true // This needs neither a node of format 5 nor an op that says what its author had.
	}
	if w.format >= formats.PlacesSeen && w.namesFormerPlace(op, s) {
		return true
	}
	if w.format < formats.UnseenMoves || op.SavedAfter == 0 || op.SavedAfter >= w.folder.Head.Seq {
		return false
	}
	for file := s.file; file != wire.RootDirectory; {
		_, node := w.node(file)
		if moved := lastMoveNotBy(unweighed(node.Moves, w.firstCommit()), w.self(op)); moved > op.SavedAfter && moved > w.createdAt(s) {
			return true
		} else if file == op.Remade {
			break
		}
		file = node.Directory
	}
	return false
}

// namesFormerPlace reports an op that has its file where that no longer is. It needs no revision but the head,
// and no device's name, which a copy of its state shares.
func (w *writer) namesFormerPlace(op *wire.Op, s subject) bool {
	if isDirectory(s.head) || op.Origin != nil || op.Place.EqualVT(s.head.Place) {
		return false
	} else if s.seq != 0 {
		return w.entry(s.seq).Revision.Place.EqualVT(op.Place)
	}
	parent := w.memo(op.Parent)
	return parent == nil || parent.Dropped
}

// createdAt returns the position of a file's first revision, or zero if that is no longer kept. No earlier move carried it.
func (v view) createdAt(s subject) uint64 {
	oldest := s.head.Seq
	kv.Scan(v, v.chainKey(s.file), v.chainKey(s.file).Number(oldest), func(key, _ []byte) bool {
		oldest = kv.LastNumber(key)
		return false
	})
	if v.entry(oldest).Replaces != 0 {
		return 0
	}
	return oldest
}

// undeleted returns the revision by which a move brings a deleted file back, but for its place, or nil if it cannot.
func (w *writer) undeleted(op *wire.Op, s subject) *wire.Revision {
	if w.format < formats.UnseenMoves || op.Verb != wire.Op_MOVE || op.Origin != nil || s.head == nil || s.head.Device == w.self(op) {
		return nil
	}
	next := successor(s.head)
	if isDirectory(next) {
		return next
	}
	last := kv.Load[wire.LogEntry](w, w.logKey(w.entry(s.head.Seq).Replaces))
	if last == nil { // Its content is no longer kept.
		return nil
	}
	next.Content = last.Revision.Content
	return next
}

// standsIn reports whether the rival for a name makes it needless to bring a deleted file back there.
// One that took the name in which the file was deleted has replaced it, as an edit would.
func standsIn(rival, deleted, next *wire.Revision, op *wire.Op) bool {
	return deleted.Place.EqualVT(op.Place) || !isDirectory(next) && holds(rival, &wire.Op{Kind: next.Kind, Content: next.Content})
}

// isRemade reports whether a move only carries a deleted file along, and a new directory has replaced one on its way.
func (v view) isRemade(op *wire.Op, s subject, w way) bool {
	if s.alive() || !s.head.Place.EqualVT(op.Place) {
		return false
	}
	directory, node := v.node(op.Place.Directory)
	for ; directory != wire.RootDirectory && node.Deleted; directory, node = v.node(node.Directory) {
		if !w.passes(directory) {
			return true
		}
	}
	return false
}
