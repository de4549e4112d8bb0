package outbox

import (
	"bytes"
	"slices"

	"vouch/internal/wire"
)

// Logged takes a revision of this device's as the answer to the op that made it. The reply may be late or
// lost, and until an op is answered its file shows no later revision, though other files do.
func (q *Queue[O]) Logged(r *wire.Revision) {
	front := q.Front()
	i := slices.IndexFunc(front, func(o O) bool { return bytes.Equal(o.pending().Op.Id, r.Id) })
	if i < 0 {
		i = slices.IndexFunc(front, func(o O) bool { return derives(o.pending().Op, r) })
	}
	if i < 0 || !front[i].pending().isOpen() {
		return
	}
	p := front[i].pending()
	if slices.ContainsFunc(front[:i], func(o O) bool { return o.pending().isOpen() && o.pending().Entry == p.Entry }) {
		return // An earlier op of its file made no revision, so only a reply tells what became of that.
	}
	p.Outcome = &wire.Outcome{Op: p.Op.Id, File: r.File, Revision: r.Id, Seq: r.Seq, WeighedDoubt: r.Doubt != nil || q.weighsDoubts}
	if p.Op.Content != nil && !bytes.Equal(p.Op.Id, r.Id) {
		p.Outcome.Result = wire.Outcome_MERGED
	}
	if i == len(q.Ops)-1 {
		q.Deferral.Accepted()
	}
	if p.comeBack(); p.State != Unhashed { // Its file must first know that it holds this revision. Offer follows.
		p.State = Answered
	}
}

// isOpen reports whether the op waits for an answer.
func (p *Pending) isOpen() bool {
	return p.State < Answered && (p.State != Unhashed || p.Outcome == nil)
}

// derives reports whether a revision stands for an op under an id of its own: the op carried content that its
// author had not seen, or merged with an equal save. A directory that came back for its sake does not.
func derives(op *wire.Op, r *wire.Revision) bool {
	return (op.File == r.File || r.Kind != wire.Kind_DIRECTORY) && bytes.Equal(wire.Derive(op.Id, r.File)[:wire.IDSize], r.Id)
}

// comeBack ends the op's part in the commit that has it out, if any.
func (p *Pending) comeBack() {
	if p.outIn != nil {
		p.outIn = nil
		p.from.series.opsOut--
	}
}
