package folder

import (
	"bytes"

	"vouch/internal/doubt"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// doubtOn returns the mark of a revision that is about to be added. One that no write made has it already.
func (w *writer) doubtOn(previous, next *wire.Revision) *wire.Doubt {
	writes := w.op.Verb == wire.Op_CREATE || w.op.Verb == wire.Op_WRITE
	switch {
	case w.format < formats.Doubts || next.Deleted || isDirectory(next) || next.Kind != wire.Kind_FILE && w.format < formats.MarkedLinks:
		return nil
	case !writes || !bytes.Equal(next.Id, w.op.Id):
		return next.Doubt
	case w.op.Origin != nil:
		return w.lastDoubtOf(next.File, w.op.Origin.Content)
	case w.op.Doubt == nil && !next.WroteContent():
		return previous.GetDoubt()
	}
	return w.doubtOnSave(w.op.Doubt, previous)
}

func (w *writer) doubtOnSave(said *wire.Doubt, previous *wire.Revision) *wire.Doubt {
	return w.withPeople(doubt.OnSave(said, w.device, previous, func() doubt.Colleague { return w.colleague(previous) }), previous)
}

// withPeople names those whose devices are in a mark that follows a revision. Either may be nil.
func (w *writer) withPeople(mark *wire.Doubt, r *wire.Revision) *wire.Doubt {
	if mark != nil && mark != r.GetDoubt() {
		mark.AuthorUser, mark.ReplacedUser = w.userOf(mark.Author, r), w.userOf(mark.Replaced, r)
	}
	return mark
}

// userOf goes by a revision's own mark first, so that saying the same again changes nothing.
func (w *writer) userOf(device string, r *wire.Revision) string {
	switch had := r.GetDoubt(); device {
	case "":
		return ""
	case had.GetAuthor():
		return had.AuthorUser
	case had.GetReplaced():
		return had.ReplacedUser
	case w.device:
		return w.user
	}
	for left := lookback; r != nil && left > 0; left-- {
		if r.Device == device {
			return r.User
		}
		r = kv.Load[wire.LogEntry](w, w.logKey(kv.Load[wire.LogEntry](w, w.logKey(r.Seq)).GetReplaces())).GetRevision()
	}
	return ""
}

// lastDoubtOf returns the mark that a file's content had when it was replaced or deleted. origin is a position that holds it.
func (v view) lastDoubtOf(file, origin uint64) *wire.Doubt {
	last := kv.Load[wire.LogEntry](v, v.logKey(origin)).GetRevision()
	holds := func(r *wire.Revision) bool { return r != nil && !r.Deleted && bytes.Equal(r.ContentId, last.ContentId) }
	if last.GetFile() != file {
		return nil
	} else if head := v.head(file); holds(head) {
		return head.Doubt
	}
	kv.Scan(v, kv.After(v.chainKey(file).Number(origin)), v.chainKey(file).End(), func(key, _ []byte) bool {
		r := v.entry(kv.LastNumber(key)).Revision
		if holds(r) {
			last = r
		}
		return last == r
	})
	return last.Doubt
}

// doubtAfter returns a file's mark after a change of attributes. Nobody settles content, or a mark, that they have not seen.
func (w *writer) doubtAfter(op *wire.Op, s subject) *wire.Doubt {
	switch {
	case !w.changesDoubt(op), doubt.Settles(op.Doubt) && s.seq != 0 && !w.entry(s.seq).Revision.Doubt.EqualVT(s.head.Doubt):
		return s.head.Doubt
	case s.stale() && !w.missedOnlyMerges(s):
		return w.lateDoubt(doubt.OfContent(op.Doubt), w.retained(s.basis), s.head)
	}
	return w.withPeople(doubt.Later(op.Doubt, w.device, s.head.Doubt, w.beforeContent(s.head), w.colleague(s.head)), s.head)
}

// markSave answers an op that only speaks of one of its device's earlier saves.
func (w *writer) markSave(op *wire.Op) *wire.Memo {
	save := w.retained(w.retained(op.Doubt.Save).GetRevision().GetContentId())
	head := w.head(save.GetRevision().GetFile())
	if head == nil || head.Deleted || head.Kind != wire.Kind_FILE {
		return w.unchanged(subject{}, wire.Outcome_DROPPED, wire.WasDeleted)
	}
	next := successor(head)
	if next.Id, next.Doubt = op.Id, w.lateDoubt(op.Doubt, save, head); next.Doubt.EqualVT(head.Doubt) {
		return w.merged(head)
	}
	return w.add(head, next)
}

// lateDoubt returns a file's mark once a device has spoken of a save, which may be nil.
func (w *writer) lateDoubt(said *wire.Doubt, save *wire.LogEntry, head *wire.Revision) *wire.Doubt {
	if save == nil || save.Revision.Device != w.device {
		return head.Doubt
	}
	previous := kv.Load[wire.LogEntry](w, w.logKey(save.Replaces)).GetRevision()
	if previous != nil && head.Content.EqualVT(previous.Content) && !head.Content.EqualVT(save.Revision.Content) { // It has been undone.
		return head.Doubt
	}
	return w.withPeople(doubt.Belated(w.doubtOnSave(said, previous), head.Doubt, writerOf(w.entry(head.Seq)), head.Content.EqualVT(save.Revision.Content)), head)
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

// retained returns the entry of the revision that has an id, or nil.
func (v view) retained(id []byte) *wire.LogEntry {
	if memo := v.memo(id); memo != nil && !memo.Dropped && bytes.Equal(memo.Revision, id) {
		return kv.Load[wire.LogEntry](v, v.logKey(memo.Seq))
	}
	return nil
}

// beforeContent returns the last revision with other content than one has, or nil. It skips those that wrote nothing.
func (v view) beforeContent(head *wire.Revision) *wire.Revision {
	r := head
	for left := lookback; r != nil && r.Content.EqualVT(head.Content); left-- {
		if left == 0 {
			return nil
		}
		r = kv.Load[wire.LogEntry](v, v.logKey(v.retained(r.ContentId).GetReplaces())).GetRevision()
	}
	return r
}

// lookback bounds a search of a file's revisions.
const lookback = 32

// colleague returns the last other device to have saved a file, up to a revision that may be nil.
// The search is for an earlier revision than the newest, and for saves from before nodes noted that.
func (w *writer) colleague(r *wire.Revision) (c doubt.Colleague) {
	if r == nil {
		return c
	}
	for seq, left := r.Seq, lookback; left > 0; left-- {
		entry := kv.Load[wire.LogEntry](w, w.logKey(seq)) // Nil once it has expired.
		if entry == nil {
			break
		} else if entry.Revision.Deleted {
			return c
		} else if c.Device = saverOf(entry); c.Device != w.device {
			return c
		}
		c, seq = doubt.Colleague{WasTold: c.WasTold || doubt.Tells(entry.Revision.Doubt, w.device)}, entry.Replaces
	}
	if _, node := w.node(r.File); saverOf(w.entry(node.Seq)) == w.device {
		return doubt.Colleague{Device: node.Colleague, WasTold: node.ColleagueTold}
	}
	return c
}

// saverOf is writerOf, but counts putting content back as saving it.
func saverOf(entry *wire.LogEntry) string {
	if entry.Revision.WroteContent() {
		return entry.Revision.Device
	}
	return writerOf(entry)
}

// noteColleague carries a node's colleague over a revision.
func (w *writer) noteColleague(node, old *wire.TreeNode, previous, next *wire.Revision) {
	if w.format < formats.Doubts || next.Kind != wire.Kind_FILE || previous.Deleted || next.Deleted {
		return
	}
	if node.Colleague, node.ColleagueTold = old.Colleague, old.ColleagueTold; next.WroteContent() {
		saver := previous.Device
		if !previous.WroteContent() {
			saver = writerOf(w.entry(previous.Seq))
		}
		if saver != w.device {
			node.Colleague, node.ColleagueTold = saver, false
		}
	}
	node.ColleagueTold = node.ColleagueTold || doubt.Tells(next.Doubt, w.device)
}
