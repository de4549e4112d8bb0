package folder

import (
	"bytes"
	"iter"

	"vouch/internal/doubt"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// doubtOn returns the mark of a revision that is about to be added. One that no write made has it already.
func (w *writer) doubtOn(previous, next *wire.Revision) *wire.Doubt {
	writes := w.op.Verb == wire.Op_CREATE || w.op.Verb == wire.Op_WRITE
	switch {
	case w.format < formats.Doubts || next.Deleted || next.Kind != wire.Kind_FILE:
		return nil
	case !writes || !bytes.Equal(next.Id, w.op.Id):
		return next.Doubt
	case w.op.Origin != nil:
		return w.lastDoubtOf(next.File, w.op.Origin.Content)
	case w.op.Doubt == nil && !next.WroteContent():
		return previous.GetDoubt()
	}
	return doubt.OnSave(w.op.Doubt, w.device, previous, w.latestOf(next.File))
}

// lastDoubtOf returns the mark that a file's content had when it was replaced or deleted. origin is a position that holds it.
func (v view) lastDoubtOf(file, origin uint64) *wire.Doubt {
	content := kv.Load[wire.LogEntry](v, v.logKey(origin)).GetRevision().GetContentId()
	for r := range v.recentOf(file) {
		if !r.Deleted && bytes.Equal(r.ContentId, content) {
			return r.Doubt
		}
	}
	return nil
}

// doubtAfter returns a file's mark after a change of attributes. That speaks only of content, and of a mark, that its author had.
func (w *writer) doubtAfter(op *wire.Op, s subject) *wire.Doubt {
	if !w.changesDoubt(op) || s.stale() && !w.missedOnlyMerges(s) ||
		doubt.Settles(op.Doubt) && s.seq != 0 && !w.entry(s.seq).Revision.Doubt.EqualVT(s.head.Doubt) {
		return s.head.Doubt
	}
	return doubt.Later(op.Doubt, w.device, s.head, w.latestOf(s.file))
}

func (w *writer) changesDoubt(op *wire.Op) bool {
	return w.format >= formats.Doubts && op.Verb == wire.Op_SET_ATTRIBUTES && op.Doubt != nil
}

// warnHolder lets a change of a mark, and nothing else, pass another device's lock: its holder is about to build on that content.
func (w *writer) warnHolder(op *wire.Op, s subject) *wire.Memo {
	next := successor(s.head)
	if next.Doubt = w.doubtAfter(op, s); next.Doubt.EqualVT(s.head.Doubt) {
		return nil
	}
	return w.carry(op, s, next)
}

// latestOf is recentOf, back to when the file was last deleted.
func (v view) latestOf(file uint64) iter.Seq[*wire.Revision] {
	return func(yield func(*wire.Revision) bool) {
		v.recentOf(file)(func(r *wire.Revision) bool { return !r.Deleted && yield(r) })
	}
}

// recentOf lists a few of a file's revisions, newest first.
func (v view) recentOf(file uint64) iter.Seq[*wire.Revision] {
	return func(yield func(*wire.Revision) bool) {
		_, node := v.node(file)
		for seq, left := node.GetSeq(), doubt.Lookback; seq != 0 && left > 0; left-- {
			entry := kv.Load[wire.LogEntry](v, v.logKey(seq)) // Nil once it has expired.
			if entry == nil || !yield(entry.Revision) {
				return
			}
			seq = entry.Replaces
		}
	}
}
