package resend

import (
	"slices"

	"vouch/internal/device/rules/resend/acked"
	"vouch/internal/wire"
)

// An op that an administrator undid is not sent again, even by an author who never heard of that.
// Its content is then lost like a colleague's, and so goes to quarantine.

// Undoings are the orders that a device missed in the history that it followed.
type Undoings []*wire.Undoing

// Missed picks them from a folder's. known is the device's cursor, and parting is where its history parts from another, or zero.
func Missed(all []*wire.Undoing, device string, known *wire.Cursor, parting func([]*wire.Fork) uint64) (missed Undoings) {
	for _, u := range wire.StandingAgainst(device, all) {
		if known.GetTimeNs() >= u.End.GetTimeNs() {
			continue
		} else if at := parting(u.Forks); at != 0 {
			u = u.CloneVT()
			u.Through = min(u.Through, at-1)
		}
		missed = append(missed, u)
	}
	return missed
}

// Lost returns the part of wire.Lost that is the same for all of a plan's ops. forks are those of the history that the device followed.
func Lost(all []*wire.Undoing, known *wire.Cursor, forks []*wire.Fork) *wire.Lost {
	lost := &wire.Lost{HeardNs: known.GetTimeNs()}
	for _, u := range all {
		lost.HeardNs = max(lost.HeardNs, u.End.GetTimeNs())
	}
	if n := len(forks); n > 0 {
		lost.Fork = forks[n-1].Id
	}
	return lost
}

// In completes that for one file. history is nil for an op that is part of no plan.
func (w Work) In(history *wire.Lost) *wire.Lost {
	if w.Seq == 0 || history == nil {
		return nil
	}
	return &wire.Lost{Seq: w.Seq, TimeNs: w.TimeNs, Fork: history.Fork, HeardNs: history.HeardNs}
}

func (all Undoings) undid(f *File, op acked.Op) bool {
	return slices.ContainsFunc(all, func(u *wire.Undoing) bool {
		return min(op.Seq, f.Work.Seq) <= u.Through && op.TimeNs <= u.End.GetTimeNs() && u.Undid(f.ID, op.Verb, op.SavedNs)
	})
}

// without returns a file as it would be had its last ops, which were undone, never been made.
func (f File) without(undoings Undoings) *File {
	w, kept := &f.Work, len(f.Work.Ops)
	for kept > 0 && undoings.undid(&f, w.Ops[kept-1]) {
		kept--
	}
	// The summary answers for an op that was not kept, but knows only the time of the latest.
	isUndone := func(seq uint64, verbs ...wire.Op_Verb) bool {
		if _, recorded := w.Ops.Last(verbs...); recorded {
			_, undone := w.Ops[kept:].Last(verbs...)
			return undone
		}
		op := w.standIn(seq, nil)
		if op.Verb = verbs[0]; op.Seq != w.Seq {
			op.SavedNs = 0
		}
		return undoings.undid(&f, op)
	}
	if w.Deleted && isUndone(w.Seq, wire.Op_DELETE) {
		if w.Deleted = false; f.Last == nil && alive(f.base) { // Its earlier moves stand.
			f.Last = f.base.CloneVT()
			if n := len(w.Ops); n > 0 {
				f.Last.Place = w.Ops[n-1].Place
			}
		}
	}
	if isUndone(w.WroteSeq, wire.Op_WRITE, wire.Op_CREATE) {
		w.Content = 0
	}
	if isUndone(w.Seq, wire.Op_SET_ATTRIBUTES, wire.Op_WRITE) {
		w.Attributes = 0
	}
	if f.Last != nil && w.Took(f.Last.Place) && isUndone(w.MovedSeq, wire.Op_MOVE, wire.Op_CREATE) {
		if w.Place = 0; kept > 0 {
			f.Last = f.Last.CloneVT()
			f.Last.Place = w.Ops[kept-1].Place
		}
		if placed, is := w.Ops[:kept].Last(wire.Op_MOVE, wire.Op_CREATE); is {
			w.Place, w.MovedSeq = sum(placed.Place), placed.Seq
		}
	}
	w.Ops = w.Ops[:kept]
	return &f
}

// Undelete returns a file's work without a last deletion that was undone, and reports whether it had one.
func (all Undoings) Undelete(file uint64, w Work) (Work, bool) {
	n := len(w.Ops)
	return w.undeleted(), n > 0 && w.Ops[n-1].Verb == wire.Op_DELETE && all.undid(&File{ID: file, Work: w}, w.Ops[n-1])
}
