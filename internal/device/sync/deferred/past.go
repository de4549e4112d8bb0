package deferred

import (
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A restore can bring back a stop that has since been ended, and an order to discard with it. What is
// queued then is later work. Only the device can tell, so it remembers how far it is past the brake.

// Welcome takes the number of the last restore from a member's grant.
// A folder that came back clear under a stop that it knew of stays so: no later work can have caused that.
func (w *Work) Welcome(f *tree.Folder, restored uint64) {
	own := w.folders[f]
	own.restored, own.cameClear = restored, len(w.unsent(f)) == 0 || own.cameClear && w.core.Deferral(f).Last().GetReason() == wire.Braked
	w.withdrawals.Raise()
}

// NoteUnbraked records that every stop up to a time of the servers' is over.
func (w *Work) NoteUnbraked(f *tree.Folder, untilNs int64) {
	w.cfg.Index.Put(w.cfg.Tables.Unbraked.In(f), append(tree.EncodeCount(w.folders[f].restored), tree.EncodeCount(uint64(untilNs))...))
}

// NoteStopEnded records that the stop which began at a time is over.
func (c Commands) NoteStopEnded(folder uint64, stopNs int64) {
	c.in(folder, func(w *Work, f *tree.Folder) { w.NoteUnbraked(f, stopNs) })
}

// IsPastStop reports whether the stop which began at a time has been over. Times are
// compared only across a restore, so that a clock that steps back releases no new stop.
func (c Commands) IsPastStop(folder uint64, stopNs int64) (is bool) {
	c.in(folder, func(w *Work, f *tree.Folder) {
		if value := w.cfg.Index.Get(w.cfg.Tables.Unbraked.In(f)); value != nil {
			restored, untilNs := tree.DecodeCount(value[:8]), int64(tree.LastPart(value))
			is = stopNs == untilNs || stopNs < untilNs && restored != w.folders[f].restored
		}
	})
	return is
}

// mayInheritStop reports a folder whose brake this index knows nothing of. A stop from before it is only heard of by asking.
func (w *Work) mayInheritStop(f *tree.Folder) bool {
	return f.Writer && w.folders[f].cameClear && w.cfg.Index.Get(w.cfg.Tables.Unbraked.In(f)) == nil
}

// NoteStopAsked records that the servers have said how a folder's brake stands.
func (c Commands) NoteStopAsked(folder uint64) {
	c.in(folder, func(w *Work, f *tree.Folder) {
		if w.mayInheritStop(f) {
			w.NoteUnbraked(f, 0)
		}
	})
}

// HasOnlyLaterWork reports that whatever the brake stopped in a folder had gone by the time that the device connected.
func (c Commands) HasOnlyLaterWork(folder uint64) (has bool) {
	c.in(folder, func(w *Work, f *tree.Folder) { has = w.folders[f].cameClear })
	return has
}
