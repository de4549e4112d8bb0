package folder

import (
	"bytes"
	"cmp"
	"slices"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// A save of the bytes that a file already holds is merged into it. Neither author
// knew of the other's save, so the merge counts as a write that nobody has seen, and
// beats a delete by either. Their edits go through, and replace only bytes that they had.
//
// But if a new file merges into one that was moved there, the author may know that
// one too, under its old name, and go on to change either while counting on the other
// to stay. Edits to such a file conflict until the merge has been seen, unless their author had
// seen the move and did not make the copy. Only such a merge counts as a write to a directory, and it beats a delete in the same way.

// movesLookback is how many of a file's revisions are searched for a move.
const movesLookback = 16

// mergeCopy answers an op that would create what the survivor already holds.
func (w *writer) mergeCopy(op *wire.Op, survivor *wire.Revision, way way) *wire.Memo {
	moved := func() bool {
		return w.mayHaveMoved(survivor.File, w.format >= formats.MovedMarks && op.Moved && !isDirectory(survivor)) ||
			slices.ContainsFunc(way.living, func(directory uint64) bool { return w.mayHaveMoved(directory, false) })
	}
	switch {
	case !w.tracksContent(survivor), isDirectory(survivor) && !moved(), w.foreignLock(survivor.Place) != nil:
		return w.merged(survivor)
	case w.format < formats.ContentParents:
		if !survivor.WroteContent() {
			w.noteCopy(survivor.File)
		}
		return w.merged(survivor)
	case moved():
		w.noteCopy(survivor.File)
	}
	return w.merge(op, survivor)
}

// tracksContent reports whether it matters that an op's author had not seen a file's content id.
func (w *writer) tracksContent(r *wire.Revision) bool {
	return !isDirectory(r) || w.format >= formats.DirectoryParents
}

// merge answers a save of what the survivor already holds, with a revision that
// changes nothing but the content's id.
func (w *writer) merge(op *wire.Op, survivor *wire.Revision) *wire.Memo {
	if w.format < formats.ContentParents {
		return w.merged(survivor)
	}
	_, before := w.node(survivor.File)
	next := successor(survivor)
	next.ContentId = derivedID(op, next.File)
	memo := w.addDerived(op, survivor, next)
	memo.Result, memo.Basis = wire.Outcome_MERGED, op.Id
	w.noteEqual(before, survivor, next)
	return memo
}

// noteEqual runs once next has given the survivor's bytes a new content id. before is the node as it was.
func (w *writer) noteEqual(before *wire.TreeNode, survivor, next *wire.Revision) {
	if _, node := w.node(next.File); node.MergedBy == "" {
		node.EqualSince, node.EqualTo = cmp.Or(before.EqualSince, next.Seq), before.EqualTo
		if before.EqualSince == 0 {
			node.EqualTo = survivor.ContentId
		}
		kv.Save(w.tx, w.nodeKey(next.File), node)
	}
}

// missedOnlyMerges reports whether a stale op's author had the bytes that the file holds, and has held since.
func (w *writer) missedOnlyMerges(s subject) bool {
	_, node := w.node(s.file)
	if node.EqualSince == 0 {
		return false
	}
	merge := w.memo(s.basis)
	return bytes.Equal(s.basis, node.EqualTo) || merge.GetFile() == s.file && merge.Seq >= node.EqualSince
}

// missedOnlyACopy reports whether all that a stale op's author has missed is another's copy to the path by which they knew the file.
func (w *writer) missedOnlyACopy(s subject) bool {
	_, node := w.node(s.file)
	if w.format < formats.Replacements || s.seq == 0 || w.entry(s.head.Seq).Replaces != s.seq || node.MergedBy != s.head.Device || node.MergedBy == w.device {
		return false
	}
	for above := node; above.Directory != wire.RootDirectory; {
		if _, above = w.node(above.Directory); above.Moves.GetLast() != 0 { // The op does not say whether its author had seen that.
			return false
		}
	}
	had := w.entry(s.seq).Revision
	return bytes.Equal(had.ContentId, s.basis) && had.Place.EqualVT(s.head.Place) && holds(s.head, &wire.Op{Kind: had.Kind, Content: had.Content})
}

func (w *writer) merged(survivor *wire.Revision) *wire.Memo {
	return w.unchanged(subject{file: survivor.File, head: survivor, basis: survivor.ContentId}, wire.Outcome_MERGED, "")
}

func (w *writer) noteCopy(file uint64) {
	_, node := w.node(file)
	node.MergedBy = w.device
	kv.Save(w.tx, w.nodeKey(file), node)
}

// mayHaveMoved is false only if a file has always been where its author put it. A move from another
// folder counts, be it the file's or its equal's, unless both came so: then nobody counts on an original.
func (v view) mayHaveMoved(file uint64, isEqualMoved bool) bool {
	_, node := v.node(file)
	entry := v.entry(node.Seq)
	place := entry.Revision.Place
	for range movesLookback {
		switch {
		case entry == nil || entry.Revision.ConflictOf != 0 || !entry.Revision.Place.EqualVT(place):
			return true
		case entry.Replaces == 0:
			return entry.Revision.Moved != isEqualMoved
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
	guarded := node.MergedBy == w.device || node.MergedBy != "" && w.format >= formats.ContentParents
	return guarded && !w.entry(s.seq).Revision.Place.EqualVT(s.head.Place)
}
