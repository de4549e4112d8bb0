package resend

import (
	"slices"

	"vouch/internal/device/rules/resend/acked"
	"vouch/internal/wire"
)

// An administrator's rewind has no device to send it again, and no member may: it cannot know what followed.
// The administrator repeats it, and work that was built on the first then counts as built on the second.

// Rewound adds an administrator's revision to what is known of those. It notes only content, moves and
// deletions, with the positions of the revisions that they were taken from.
func (w Work) Rewound(before, r *wire.Revision) Work {
	if r.Deleted {
		return Work{Summary: Summary{Seq: r.Seq, TimeNs: r.TimeNs, Deleted: true, WroteSeq: r.Origin.GetContent()}}
	}
	if w.Seq, w.TimeNs, w.Deleted = r.Seq, r.TimeNs, false; r.WroteContent() {
		w.Content, w.WroteSeq = contentSum(r), r.Origin.GetContent()
	}
	if !alive(before) || !before.Place.EqualVT(r.Place) {
		w.Place, w.MovedSeq = sum(r.Place), r.Origin.GetPlace()
	}
	return w
}

// repeatsRewind reports an administrator's revision that leaves the file as a lost one did.
func (f *File) repeatsRewind(r *wire.Revision) bool {
	lost := f.Rewound
	switch {
	case lost.Seq < max(f.Parting, 1) || lost.Deleted || !r.ByAdministrator() || r.Deleted:
		return false
	case (f.Parting == 0 || f.base == nil) && (!r.IsOfRepeatedOrder() || r.SavedNs > lost.TimeNs):
		return false // After a rollback, or a drop of history, only the revision itself says what it is.
	case f.base == nil:
		return (lost.Content == 0 || lost.Content == contentSum(r)) && (lost.Place == 0 || lost.Took(r.Place))
	}
	return (contentSum(r) == lost.Content || contentSum(r) == contentSum(f.base)) && (lost.Took(r.Place) || r.Place.EqualVT(f.base.Place))
}

// asRewound returns a file whose work ends with what an administrator went back to, where the servers have lost
// that. The rewind, when repeated, finds nothing there to go back to.
func (f File) asRewound() *File {
	w, to := &f.Work, f.Rewound
	isLost := func(seq uint64) bool {
		return to.Seq > w.Seq && seq >= max(f.Parting, 1) && (f.Parting != 0 || seq > f.base.GetSeq())
	}
	made := func(seq uint64) int { return slices.IndexFunc(w.Ops, func(op acked.Op) bool { return op.Seq == seq }) }
	if f.Last == nil {
		if i := made(to.WroteSeq); to.Deleted && isLost(to.WroteSeq) && i >= 0 && w.Ops[i].Verb == wire.Op_DELETE {
			w.Deleted, w.Ops = true, w.Ops[:i+1]
		}
		return &f
	}
	if isLost(to.WroteSeq) && to.WroteSeq <= w.WroteSeq && to.Wrote(f.Last.Content) {
		w.Content, w.WroteSeq = to.Content, to.WroteSeq
	}
	if i := made(to.MovedSeq); i >= 0 && isLost(to.MovedSeq) && to.Took(f.Last.Place) {
		w.Place, w.MovedSeq = to.Place, to.MovedSeq
		w.Ops = slices.DeleteFunc(slices.Clone(w.Ops), func(op acked.Op) bool { return op.Verb == wire.Op_MOVE && op.Compare(w.Ops[i].Turn) > 0 })
	}
	return &f
}
