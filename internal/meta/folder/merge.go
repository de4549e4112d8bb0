package folder

import (
	"bytes"
	"slices"

	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// A new file that equals the one at its name is merged into it. If that one was
// moved there, the author may know it too, under its old name, and go on to
// change either while counting on the other to stay. So such a merge counts as
// a write that nobody has seen, its author included.

// movesLookback is how many of a file's revisions are searched for a move.
const movesLookback = 16

// mergeCopy answers an op that would create what the survivor already holds.
func (w *writer) mergeCopy(op *wire.Op, survivor *wire.Revision, way way) *wire.Memo {
	switch {
	case isDirectory(survivor):
		return w.merged(survivor)
	case w.format == 1:
		if !bytes.Equal(survivor.Id, survivor.ContentId) {
			w.noteCopy(survivor.File)
		}
		return w.merged(survivor)
	case !w.mayHaveMoved(survivor.File) && !slices.ContainsFunc(way.living, w.mayHaveMoved):
		return w.merged(survivor)
	}
	w.noteCopy(survivor.File)
	next := successor(survivor)
	next.ContentId = derivedID(op, next.File)
	memo := w.addDerived(op, survivor, next)
	memo.Result, memo.Basis = wire.Outcome_MERGED, op.Id
	return memo
}

// mergeEdit answers a stale edit whose content the file already holds. Its
// author may build on that, unless the file also stands for a copy.
func (w *writer) mergeEdit(s subject) *wire.Memo {
	if _, node := w.node(s.file); node.MergedBy != "" && w.format > 1 {
		return w.unchanged(s, wire.Outcome_MERGED, "")
	}
	return w.merged(s.head)
}

func (w *writer) merged(survivor *wire.Revision) *wire.Memo {
	return w.unchanged(subject{file: survivor.File, head: survivor, basis: survivor.ContentId}, wire.Outcome_MERGED, "")
}

func (w *writer) noteCopy(file uint64) {
	_, node := w.node(file)
	node.MergedBy = w.device
	kv.Save(w.tx, w.nodeKey(file), node)
}

// mayHaveMoved is false only if a file has always been where its author put it.
func (v view) mayHaveMoved(file uint64) bool {
	_, node := v.node(file)
	entry := v.entry(node.Seq)
	place := entry.Revision.Place
	for range movesLookback {
		switch {
		case entry == nil || entry.Revision.ConflictOf != 0 || !entry.Revision.Place.EqualVT(place):
			return true
		case entry.Replaces == 0:
			return false
		}
		entry = kv.Load[wire.LogEntry](v, v.logKey(entry.Replaces)) // Nil once it has expired.
	}
	return true
}

// standsForCopy reports whether a copy was merged into this file, which has
// moved since the op's parent. Format 1 added no revision for a merge, so this
// is all that guards the copies merged then.
func (w *writer) standsForCopy(s subject) bool {
	if s.seq == 0 || s.seq == s.head.Seq {
		return false
	}
	_, node := w.node(s.file)
	guarded := node.MergedBy == w.device || node.MergedBy != "" && w.format > 1
	return guarded && !w.entry(s.seq).Revision.Place.EqualVT(s.head.Place)
}
