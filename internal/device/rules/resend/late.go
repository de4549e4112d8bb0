package resend

import (
	"cmp"

	"vouch/internal/wire"
)

const lateStep = 1

// Late returns the save that Make leaves out of a file for want of its bytes, as an op that can go by itself once those are found.
// It has none if there is no such save, or an order has undone it.
func (f *File) Late(undoings Undoings) (s Step) {
	c := f.asRewound().without(undoings).decide()
	if !c.lacks {
		return s
	}
	was, found := c.lostOps().Last(wire.Op_WRITE, wire.Op_CREATE)
	if !found {
		was = c.Work.standIn(c.Work.WroteSeq, nil)
	}
	op := &wire.Op{
		Id: opID(c.Work.Revision[:], lateStep), Verb: wire.Op_WRITE, File: c.ID, Parent: c.parent(), Kind: c.kind(), Place: cmp.Or(c.head, c.Last).Place,
		Attributes: c.Last.Attributes, Content: c.Last.Content, Doubt: c.doubt(), VersionControl: was.VersionControl, First: was.First.Wire(),
	}
	if c.head == nil {
		op.Verb, op.Parent = wire.Op_CREATE, nil
	}
	return Step{Op: op, TimeNs: was.SavedNs}
}
