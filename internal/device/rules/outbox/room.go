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

// tryFewer follows a commit that failed. The servers take all of one or none, so if that was for room, its
// first half is tried at once. It is cut only before a save, as it would be if that had to be uploaded.
func (q *Queue[O]) tryFewer(refused []O) {
	var saves []int
	for i, o := range refused {
		if i > 0 && len(o.pending().Blocks) > 0 {
			saves = append(saves, i)
		}
	}
	if q.Deferral.ShortOfRoom() && q.Deferral.Resting() && len(saves) > 0 && saves[len(saves)/2] != q.fewer {
		q.fewer = saves[len(saves)/2]
		q.Deferral.Retry()
	}
}
