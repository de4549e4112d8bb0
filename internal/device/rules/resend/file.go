package resend

import (
	"bytes"
	"cmp"

	"vouch/internal/device/rules/resend/acked"
	"vouch/internal/wire"
)

// File is one that this device has worked on, and that the servers have in another state or not at all.
type File struct {
	ID     uint64
	Device string // This one.
	Work   Work
	// Parting is the first position that the two histories cannot share, or zero if that is not known.
	// The servers' log is whole after Expired.
	Parting, Expired uint64
	// Followed is how far the device followed the servers' history before an earlier restore, or zero if the file has Gaps.
	Followed uint64
	// Last is its newest revision in the history that was lost, or nil if that is this device's deletion.
	Last     *wire.Revision
	HasBytes bool // The device has what Last's content does not share with Base.
	Evicted  bool // It shows that content, and has not.
	Rewound  Work // What administrators have done to it, whether or not the servers lack that.

	base, head *wire.Revision // The last on the servers that the work was built on, and the last of all.
	origin     *wire.Revision // The last up to base that had Work.Content.
	kept       bool           // The servers have the work.
	builtOn    bool           // They have Work.BuiltOn, so no later revision of another device's was seen here.
}

// See takes the servers' revisions of the file, oldest first.
func (f *File) See(r *wire.Revision) {
	f.head, f.kept = r, f.kept || bytes.Equal(r.Id, f.Work.Revision[:]) || bytes.Equal(r.Id, opID(f.Work.Revision[:], lastStep)) || f.asOf(r) == f.Work.Revision
	if r.File == f.ID && f.isBase(r) {
		if f.base = r; alive(r) && contentSum(r) == f.Work.Content {
			f.origin = r
		}
	}
	f.builtOn = f.builtOn || bytes.Equal(r.Id, f.Work.BuiltOn[:])
}

// isBase reports whether the work counts as built on a revision.
func (f *File) isBase(r *wire.Revision) bool {
	return f.Work.follows(r, f.Parting) && (!f.builtOn || r.Device == f.Device) ||
		(f.isRegained(r) || f.Followed != 0 && f.Work.Ops.Made(r)) && r.TimeNs <= f.Work.TimeNs || f.repeatsRewind(r) || f.resentAs(r) >= 0 || f.Work.outlasted(r)
}

// isRegained reports a revision that an earlier restore had lost. Its position says nothing beside the work's.
func (f *File) isRegained(r *wire.Revision) bool {
	return f.Parting != 0 && f.Parting <= r.Seq && r.Seq <= f.Followed
}

// asOf stands for this device's work up to a revision, which may be anybody's.
func (f *File) asOf(r *wire.Revision) wire.ID {
	return wire.ID(opID(append([]byte(f.Device), r.Id...), 0))
}

// Remaining returns what to remember of a stored Work once the plan is queued: the part that the servers have.
// That is not planned again, but an older backup may lack it too.
func (f *File) Remaining(w Work) Work {
	if f.Last != nil {
		w = w.undeleted()
	}
	switch {
	case w.Seq == 0 || f.IsKept():
		return w
	case f.base == nil:
		return Work{Summary: Summary{TimeNs: w.TimeNs}, Ops: w.Ops}
	}
	w.Revision, w.Seq, w.TimeNs, w.Deleted, w.WroteSeq = f.asOf(f.base), f.base.Seq, f.base.TimeNs, false, min(w.WroteSeq, f.base.Seq)
	w.MovedSeq, w.SavedNs = min(w.MovedSeq, f.base.Seq), f.base.SavedNs
	return w
}

// Base returns the content that the servers have of what the work was built on, or nil.
func (f *File) Base() *wire.Content { return f.base.GetContent() }

// Origin returns the content that the work went back to, if the servers have that in the file's history, or nil.
func (f *File) Origin() *wire.Content { return f.origin.GetContent() }

// SeeOnly takes the servers' newest revision alone, if that says enough. If not, call See for all of them.
func (f *File) SeeOnly(head *wire.Revision) bool {
	known := head.Device == f.Device || bytes.Equal(head.Id, f.Work.BuiltOn[:])
	enough := known && f.Work.follows(head, f.Parting) && (!f.Work.PutsBack || f.Work.Deleted) || bytes.Equal(head.Id, f.Work.Revision[:])
	if enough {
		f.See(head)
	}
	return enough
}

// IsKept reports whether the servers have the work, or had it until it expired.
func (f *File) IsKept() bool { return f.kept || f.Work.Seq < f.Parting && f.Work.Seq <= f.Expired }

// LostWork reports whether the servers lack the work, but have what it was built on.
func (f *File) LostWork() bool { return !f.IsKept() && f.base != nil }

// LacksItsBase reports whether the servers lack the work, and also the colleague's revision that it was built on, or have that only as sent again.
func (f *File) LacksItsBase() bool { return !f.IsKept() && !f.builtOn && f.Work.BuiltOn != wire.ID{} }

// MovedThere reports whether the servers have moved the file since what the work was built on.
func (f *File) MovedThere() bool {
	return alive(f.base) && alive(f.head) && !f.head.Place.EqualVT(f.base.Place)
}

// DeletedThere reports whether another device has deleted the file on the servers.
func (f *File) DeletedThere() bool { return f.head.GetDeleted() && f.head.Device != f.Device }

// First is that of the servers' newest revision.
func (f *File) First() *wire.FirstCommit { return f.head.GetFirst() }

func (f *File) movedHere() bool {
	_, lost := f.lostOps().Last(wire.Op_MOVE)
	return f.Work.Took(f.Last.Place) && !f.Last.Place.EqualVT(f.base.Place) && (lost || !f.isRegained(f.base) || f.Work.MovedSeq >= f.Parting)
}

// doubt returns the part of Last's mark that a device gives, or nil.
func (f *File) doubt() *wire.Doubt {
	if mark := f.Last.GetDoubt(); mark.GetReason() != "" || mark.GetUnread() {
		return &wire.Doubt{Reason: mark.Reason, Unread: mark.Unread}
	}
	return nil
}

func (f *File) lostDoubt() bool {
	return f.doubt() != nil && f.doubt().Reason != f.base.Doubt.GetReason()
}

// change is what is to be done about a File.
type change struct {
	*File
	deletes, creates, writes, moves, setsAttributes bool
	lacks                                           bool // It would create or write, if the device had the bytes.
	// rebases says that whatever followed Last on this device can follow the change instead.
	rebases bool

	todo      acked.Ops   // What is left of its script.
	at        *wire.Place // Where the steps so far leave it, if anywhere.
	sent      []byte      // The last of those.
	advancing bool
}

// kind is a directory's if neither history has the file.
func (c *change) kind() wire.Kind {
	return cmp.Or(c.Last, c.head, &wire.Revision{Kind: wire.Kind_DIRECTORY}).Kind
}

// parent is one that the servers do not know if the histories share nothing of the file, which makes a write a conflict.
func (c *change) parent() []byte {
	switch {
	case c.sent != nil:
		return c.sent
	case c.base != nil:
		return c.base.Id
	}
	return c.Work.Revision[:]
}

func alive(r *wire.Revision) bool { return r != nil && !r.Deleted }

func (f *File) decide() change {
	c := change{File: f}
	switch {
	case f.IsKept():
		return c
	case f.Last == nil:
		c.deletes = f.Work.Deleted && alive(f.base) && alive(f.head)
		return c
	}
	wrote, shared := f.Work.Content == contentSum(f.Last), alive(f.base) && contentSum(f.base) == contentSum(f.Last)
	// Content that was written back is sent again too, or the work that it undid would return unopposed.
	rewritten := !shared || f.Work.WroteSeq > f.base.Seq && !f.isRegained(f.base)
	switch {
	case f.Last.Kind == wire.Kind_DIRECTORY:
		c.creates = wrote && !alive(f.head) && (f.head == f.base || f.head != nil && f.head.IsOfRepeatedOrder() && f.head.SavedNs < f.Work.TimeNs)
	case wrote && f.HasBytes && rewritten:
		c.creates, c.writes = f.head == nil, f.head != nil
	default:
		c.lacks = wrote && f.Evicted && rewritten
	}
	if alive(f.base) && alive(f.head) {
		// A move made since the restore is the later one, and stands.
		c.moves = f.movedHere() && !f.MovedThere()
		c.setsAttributes = shared && !c.writes && (f.Work.Attributes == sum(f.Last.Attributes) && f.Work.Attributes != sum(f.base.Attributes) || wrote && f.lostDoubt())
	} else if alive(f.base) && f.DeletedThere() { // A deletion never beats a move. An edit brings the file back by itself.
		move, _ := f.Work.Ops.Last(wire.Op_MOVE)
		c.moves = f.movedHere() && !c.writes && !move.First.Wire().Precedes(f.head.First)
	}
	c.rebases = c.creates || c.writes || f.base != nil && (wrote || shared)
	return c
}

// arrives reports whether the change may need Last's place.
func (c change) arrives() bool { return c.creates || c.moves || c.writes && !alive(c.head) }
