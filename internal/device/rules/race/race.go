// Package race decides how a file's queued ops give way to a colleague's revision that has beaten them, so that it shows
// at once, however long they wait. That changes only what the device shows: the ops are still sent, and the shard decides.
//
// It sees values only: no disk, network, clock or lock.
package race

import (
	"bytes"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/order"
	"vouch/internal/wire"
)

// Ops is one file's queued ops, oldest first.
type Ops []*wire.Op

// Of takes them from a core's own type.
func Of[Op any](queue []Op, op func(Op) *wire.Op) Ops {
	ops := make(Ops, len(queue))
	for i, o := range queue {
		ops[i] = op(o)
	}
	return ops
}

// Loss is the revisions and ops that a winner has replaced. An op that follows one of them has lost.
type Loss [][]byte

// Covers reports whether an op with some parent has lost.
func (l Loss) Covers(parent []byte) bool {
	return slices.ContainsFunc(l, func(lost []byte) bool { return bytes.Equal(lost, parent) })
}

// Has reports whether a revision is what one of the ops became.
func (ops Ops) Has(revision []byte) bool { return ops.index(revision) >= 0 }

func (ops Ops) index(id []byte) int {
	return slices.IndexFunc(ops, func(op *wire.Op) bool { return bytes.Equal(op.Id, id) })
}

// Beaten returns the loss when a colleague's change follows a file's last revision. The ops that the log already holds
// have not lost, though their answers may be on the way. next is the parent that a further op would have.
func (ops Ops) Beaten(last, next []byte) Loss {
	loss := Loss{next}
	for _, op := range ops[ops.index(last)+1:] {
		loss = append(loss, op.Parent)
	}
	return loss
}

// Revives reports whether a revision that follows a deletion beats a device's ops. A move brings back the content that they were made from.
func Revives(r *wire.Revision, device string) bool {
	return r.Parent != nil && r.WroteContent() && r.Device != device
}

// Way is how ops give way.
type Way int

// The ways.
const (
	// None: the servers may merge them with the winner, or one of them may yet win.
	None Way = iota
	// ComeBack: the servers will drop their deletion, so the file shows again.
	ComeBack
	// Beneath: they only move or touch the file. The servers will keep that, with the winner's content.
	Beneath
	// AsCopy: the saves show as their conflict copy.
	AsCopy
)

// Verdict is a Way, and for AsCopy its details.
type Verdict struct {
	Way Way
	// First is the first save that goes with the copy, as do all ops after it. Those before it stay with the winner.
	First int
	// Covered says that those before it are saves which have lost too, and which the later ones had already replaced here. They leave the winner.
	Covered bool
	// Lost says that they need a copy of their own, unless they continue one. Otherwise they can only continue one.
	Lost bool
	// Moved says that they have given the copy a name, so it needs no conflict name.
	Moved bool
}

// Judge takes ops of which none has been answered.
func (ops Ops) Judge(loss Loss, winner *wire.Content) Verdict {
	first := slices.IndexFunc(ops, saves)
	switch {
	case len(ops) == 0 || ops.MayMerge(winner):
		return Verdict{}
	case ops[len(ops)-1].Verb == wire.Op_DELETE:
		return Verdict{Way: ComeBack}
	case slices.ContainsFunc(ops, func(op *wire.Op) bool { return op.Verb == wire.Op_CREATE || op.Verb == wire.Op_DELETE }):
		return Verdict{}
	case first < 0:
		return Verdict{Way: Beneath}
	case !order.Chain(ops[first:], itself):
		return ops.judgeRuns(loss)
	}
	lost := loss.Covers(ops[first].Parent) || loss.Covers(ops[0].Parent) && order.Chain(ops[:first+1], itself)
	return Verdict{Way: AsCopy, First: first, Lost: lost, Moved: !order.OnlyEdit(ops[first:], itself)}
}

// judgeRuns is for saves that were made from different revisions, as by a stale program after another.
// While any of the earlier ones may yet win, the winner so far would be a step back.
func (ops Ops) judgeRuns(loss Loss) Verdict {
	last := len(ops) - 1
	for order.Chain(ops[last-1:last+1], itself) {
		last--
	}
	if !saves(ops[last]) || !order.OnlyEdit(ops, itself) || slices.ContainsFunc(ops[:last+1], func(op *wire.Op) bool { return !loss.Covers(op.Parent) }) {
		return Verdict{}
	}
	return Verdict{Way: AsCopy, First: last, Covered: true, Lost: true}
}

// MayMerge reports whether the servers could take one of the saves for the winner's.
func (ops Ops) MayMerge(winner *wire.Content) bool {
	return slices.ContainsFunc(ops, func(op *wire.Op) bool { return saves(op) && entry.SameContent(op.Content, winner) })
}

// ShowBeneath reports whether a file shows what its last revision changed, though ops that have not lost are queued on it.
func (ops Ops) ShowBeneath(e *entry.Entry) bool {
	if e.Remote.GetDeleted() { // What the ops may yet bring back has left that name.
		return !e.Place.EqualVT(e.Remote.Place) && (ops.LeaveName() || entry.HasConflictName(e))
	}
	return e.Alive() && e.Saved != nil && !e.Saved.Partial && (ops.LeaveName() || e.Remote.Place.EqualVT(e.Place)) &&
		(entry.SameContent(e.Saved.Content, e.Remote.Content) || !e.Remote.WroteContent() && slices.ContainsFunc(ops, saves))
}

// LeaveDeleted reports whether a file that the servers have deleted stays so after the ops. A save or a move would bring it back.
func (ops Ops) LeaveDeleted() bool {
	return !slices.ContainsFunc(ops, func(op *wire.Op) bool { return op.Verb != wire.Op_SET_ATTRIBUTES && op.Verb != wire.Op_DELETE })
}

// LeaveName reports whether any moves or deletes the file.
func (ops Ops) LeaveName() bool {
	return slices.ContainsFunc(ops, func(op *wire.Op) bool { return op.Verb == wire.Op_MOVE || op.Verb == wire.Op_DELETE })
}

// Name returns the place that they will give their file if it is free, or nil.
func (ops Ops) Name() *wire.Place {
	for _, op := range slices.Backward(ops) {
		switch op.Verb {
		case wire.Op_CREATE, wire.Op_MOVE:
			return op.Place
		case wire.Op_DELETE:
			return nil
		default:
		}
	}
	return nil
}

// LoseName reports whether a file must step aside for another that the servers have under its name, since they will not merge the two.
// A file that they have, and that has not moved here, is about to follow them away from that name instead.
func (ops Ops) LoseName(isNew bool, winner *wire.Revision) bool {
	if len(ops) == 0 || ops.LeaveName() {
		return len(ops) > 0
	}
	differs := ops[0].Kind != winner.Kind || winner.Kind != wire.Kind_DIRECTORY && !ops.MayMerge(winner.Content)
	return isNew && ops[0].Place.EqualVT(winner.Place) && differs
}

func saves(op *wire.Op) bool { return op.Content != nil }

func itself(op *wire.Op) *wire.Op { return op }
