package files

import (
	"slices"

	"vouch/internal/device/entry"
	"vouch/internal/device/tree"
)

func (v forPurges) SetAsideSince(k tree.Key, timeNs int64, reason string) {
	e := v.file(k)
	if e.Saved != nil && (e.Unsent != nil && e.Saved.Attributes.GetMtimeNs() > timeNs ||
		slices.ContainsFunc(v.c.queued[e.key], func(o *op) bool { return o.Bytes != nil && o.Op.SavedNs > timeNs })) {
		v.c.quarantineSaved(e, &entry.Aside{Path: v.c.path(e), Reason: reason})
	}
}
