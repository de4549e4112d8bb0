package resend

import (
	"slices"

	"vouch/internal/device/rules/resend/acked"
	"vouch/internal/wire"
)

// Members send a browser's uploads again under the same ids, so each takes effect once. They send none of its moves
// or deletions, since a member cannot know what followed those. An upload that comes too late is only a conflict copy.

// IsUpload reports whether a browser's revision saves content, or makes a directory.
func IsUpload(before, r *wire.Revision) bool {
	if r.Kind == wire.Kind_DIRECTORY {
		return !r.Deleted && !alive(before) && r.WroteContent()
	}
	return !r.Deleted && r.WroteContent() && (!alive(before) || contentSum(before) != contentSum(r))
}

// UndoneBy reports whether an order has undone an upload.
func (w Work) UndoneBy(u *wire.Undoing, file uint64) bool {
	return Undoings{u}.undid(&File{ID: file, Work: w}, w.Ops[0])
}

// With adds an upload to a device's own work on its file.
func (w Work) With(upload Work, device string) Work {
	saved := upload.Ops[0]
	_, moved := w.Ops.Last(wire.Op_MOVE)
	isEarlier := acked.Turn{TimeNs: w.TimeNs, Seq: w.Seq}.Compare(saved.Turn) < 0
	switch {
	case w.Seq == 0 || isEarlier && !moved:
		return upload
	case !isEarlier && w.Content == upload.Content:
		return w
	case isEarlier: // Under the common id, another member's sending would pass for this one's, which has a move as well.
		w.Revision = (&File{Device: device}).asOf(&wire.Revision{Id: upload.Revision[:]})
		w.Seq, w.TimeNs, w.SavedNs, w.BuiltOn, w.Deleted = upload.Seq, upload.TimeNs, upload.SavedNs, upload.BuiltOn, false
	}
	w.Content, w.WroteSeq, w.PutsBack = upload.Content, upload.WroteSeq, upload.PutsBack
	w.Ops = append(slices.DeleteFunc(slices.Clone(w.Ops), func(op acked.Op) bool { return op.Verb == saved.Verb }), saved)
	slices.SortStableFunc(w.Ops, func(a, b acked.Op) int { return a.Compare(b.Turn) })
	return w
}
