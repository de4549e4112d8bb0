package outbox

import "slices"

// WaitsItsTurn reports whether an op may not upload yet, since room is short and an earlier one has to.
func (q *Queue[O]) WaitsItsTurn(o O) bool {
	if !q.Deferral.UploadsInTurn() {
		return false
	}
	first := slices.IndexFunc(q.Ops, func(o O) bool { return o.pending().State == NeedsUpload || o.pending().State == Uploading })
	return first >= 0 && q.Ops[first].pending() != o.pending()
}

// MayUploadEarly reports whether blocks may go up before their save is queued.
func (o *origin) MayUploadEarly() bool { return o.MaySend() && !o.Deferral.UploadsInTurn() }

// HasRoom reports whether blocks may go up unasked and out of turn. Under a quota they could take
// the room that an earlier save needs, or a part of what their own does.
func (o *origin) HasRoom() bool { return o.unlimited && o.MayUploadEarly() }

// passTurn follows an upload that succeeded.
func (b *Outbox[O]) passTurn(from *origin) {
	if !from.Deferral.UploadsInTurn() {
		return
	}
	b.Uploadable.Raise()
	if !slices.ContainsFunc(b.uploads, func(o O) bool { return o.pending().from == from }) {
		from.Deferral.Drained()
	}
}
