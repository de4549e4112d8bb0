package folder

import (
	"time"

	"vouch/internal/meta/formats"
	"vouch/internal/wire"
)

// A device says how long ago it saved, never when, so a clock that is steadily wrong does
// no harm. One that was set in between is held to the servers' times: a save comes after its
// device's last contact, after all that it had received, after the file's previous save, and
// before its commit. Retention reads none of this.

const (
	// promptAge is within the error that the commit's own journey adds.
	promptAge = 100 * time.Millisecond
	// clockSlack is how far two working clocks may drift apart.
	clockSlack = 5 * time.Minute
)

// saveTime returns when an op was saved, by the shard's clock. In doubt that is now.
func (w *writer) saveTime(op *wire.Op) int64 {
	age := time.Unix(0, w.sentNs).Sub(time.Unix(0, op.SavedNs))
	if w.format < formats.OpDetails || w.sentNs == 0 || op.SavedNs == 0 || age < promptAge {
		return w.timeNs
	}
	had := op.SavedAfter
	if w.format >= formats.Forks && op.Crossed { // It was saved in another history, and its position only says which moves it has seen.
		had = 0
	}
	claimed, contact := w.timeNs-int64(age), max(op.ContactNs, w.earliestWith(had))
	if claimed < contact-int64(clockSlack) {
		return w.timeNs
	}
	return max(claimed, contact)
}

// earliestWith returns the earliest time at which a device can have had the log up to a position.
func (w *writer) earliestWith(seq uint64) int64 {
	switch {
	case seq > w.folder.Head.Seq: // It is from another history.
		return w.timeNs
	case seq > w.folder.Expired.Seq:
		return w.entry(seq).Revision.TimeNs
	case seq > 0 && seq == w.folder.Expired.Seq:
		return w.folder.ExpiredTimeNs
	}
	return w.timeNs - int64(Retention)
}
