package outbox

import (
	"slices"

	"vouch/internal/device/rules/entry"
)

// Holdup is what a folder's changes wait behind, since they leave in order.
type Holdup[O Op] struct {
	Op     O      // The first op that cannot leave.
	Turn   uint64 // Set if that itself waits for a change which is yet to be an op.
	Reason string // A clause about it.
	Bytes  int64  // That it uploads.
	Behind int    // Later ops.
}

var reasons = map[State]string{
	NeedsUpload: "is uploading", Uploading: "is uploading",
	Unhashed: "needs parts of its file from the servers",
	Parked:   "was moved to another folder, and is deleted here once it has arrived there",
	Failing:  "is on its way to quarantine",
}

// Holdup has nothing Behind it if no op waits for another change.
func (q *Queue[O]) Holdup() Holdup[O] {
	first := slices.IndexFunc(q.Ops, func(o O) bool {
		p := o.pending()
		return reasons[p.State] != "" || p.isReady() && q.Waiting.Blocks(p.Position)
	})
	if first < 0 || !q.MaySend() {
		return Holdup[O]{}
	}
	p, rest := q.Ops[first].pending(), len(q.Ops)-first
	switch turn := q.Waiting.First(); {
	case p.State == NeedsUpload || p.State == Uploading:
		return Holdup[O]{Op: q.Ops[first], Reason: reasons[p.State], Bytes: entry.BytesIn(p.Op.Content, p.Blocks), Behind: rest - 1}
	case !p.isReady():
		return Holdup[O]{Op: q.Ops[first], Reason: reasons[p.State], Behind: rest - 1}
	default:
		return Holdup[O]{Op: q.Ops[first], Turn: turn, Reason: "may not be finished yet", Behind: rest}
	}
}
