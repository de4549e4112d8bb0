package resend

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"vouch/internal/device/rules/resend/acked"
	"vouch/internal/wire"
)

// lostOps returns those that came after the base.
func (f *File) lostOps() acked.Ops {
	ops := f.Work.Ops
	if f.base == nil {
		return ops
	} else if i := f.resentAs(f.base); i >= 0 {
		return ops[i+1:]
	}
	had := acked.Turn{TimeNs: f.base.TimeNs, Seq: f.base.Seq}
	if bytes.Equal(f.base.Id, opID(f.Work.BuiltOn[:], lastStep)) {
		had = acked.Turn{TimeNs: f.base.SaveTimeNs()}
	}
	return slices.DeleteFunc(slices.Clone(ops), func(op acked.Op) bool { return op.Compare(had) <= 0 })
}

// resentAs returns which op a revision sent again on the way to the last, or -1.
func (f *File) resentAs(r *wire.Revision) int {
	if r.Device != f.Device {
		return -1
	}
	return slices.IndexFunc(f.Work.Ops, func(op acked.Op) bool { return bytes.Equal(r.Id, opID(op.Revision[:], earlierStep(op.Verb))) })
}

// script returns the ops that make a change, oldest first. They are the lost ones, but for what later ones made
// void: a file is created by the save whose bytes it still has, and one that others have moved since stays where it is.
func (c *change) script() (script acked.Ops) {
	lost := c.lostOps()
	// An earlier release kept only positions, which all come before any op that was kept.
	last := func(verb wire.Op_Verb, seq uint64, place *wire.Place, others ...wire.Op_Verb) acked.Op {
		op, found := lost.Last(append(others, verb)...)
		if !found {
			op = c.Work.standIn(seq, place)
		}
		op.Verb = verb
		return op
	}
	if c.retraces() {
		script = slices.DeleteFunc(slices.Clone(lost), func(op acked.Op) bool { return op.Verb != wire.Op_MOVE })
	}
	if c.deletes && c.creates {
		script = slices.Insert(script, 0, last(wire.Op_CREATE, 0, nil))
	}
	if c.deletes {
		return append(script, last(wire.Op_DELETE, c.Work.Seq, nil))
	} else if c.Last == nil {
		return nil
	}
	final, first := c.Last.Place, c.Last.Place
	if c.retraces() && c.Work.MovedSeq > cmp.Or(c.Work.WroteSeq, c.Work.Seq) {
		first = aside(c.ID, final)
	}
	switch {
	case c.creates:
		creation := last(wire.Op_CREATE, c.Work.WroteSeq, first, wire.Op_WRITE)
		if !c.retraces() {
			creation.Place = final
		}
		script = slices.Insert(slices.DeleteFunc(script, func(op acked.Op) bool { return op.Compare(creation.Turn) < 0 }), 0, creation)
	case c.writes:
		script = append(script, last(wire.Op_WRITE, c.Work.WroteSeq, final, wire.Op_CREATE))
	case c.setsAttributes:
		script = append(script, last(wire.Op_SET_ATTRIBUTES, c.Work.Seq, final))
	}
	slices.SortStableFunc(script, func(a, b acked.Op) int { return a.Compare(b.Turn) })
	if placed, is := script.Last(wire.Op_CREATE, wire.Op_MOVE); is && !placed.Place.EqualVT(final) || !is && c.moves {
		move := c.Work.standIn(c.Work.MovedSeq, final)
		if kept, found := lost.Last(wire.Op_MOVE); found && kept.Place.EqualVT(final) {
			move = kept
		}
		move.Verb = wire.Op_MOVE
		if n := len(script); is && move.Compare(script[n-1].Turn) < 0 {
			move.Turn = script[n-1].Turn
		}
		if is || len(script) > 0 && move.Compare(script[0].Turn) > 0 {
			return append(script, move)
		}
		return slices.Insert(script, 0, move)
	}
	return script
}

// retraces reports whether a file goes through the places that this device gave it.
func (c *change) retraces() bool {
	switch {
	case c.deletes:
		return c.head == c.base
	case c.Last == nil || c.IsKept() || !c.Work.Took(c.Last.Place):
		return false
	}
	return c.creates && c.head == nil || alive(c.base) && alive(c.head) && !c.MovedThere() && (c.moves || c.base.Place.EqualVT(c.Last.Place))
}

// standIn is for an op that was not kept.
func (w Work) standIn(seq uint64, place *wire.Place) acked.Op {
	return acked.Op{Place: place, Header: acked.Header{
		Revision: w.Revision, Turn: acked.Turn{Seq: cmp.Or(seq, w.Seq)}, SavedNs: cmp.Or(w.SavedNs, w.TimeNs),
		Marks: acked.Marks{VersionControl: w.VersionControl, Half: w.Half, First: w.displacedBy},
	}}
}

// aside is where a file waits for its turn, beside a place.
func aside(file uint64, beside *wire.Place) *wire.Place {
	return &wire.Place{Directory: beside.Directory, Name: fmt.Appendf(nil, "moving-%x", file)}
}
