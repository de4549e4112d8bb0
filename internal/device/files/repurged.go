package files

import (
	"slices"

	"vouch/internal/device/rules/database"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/tree"
)

func (v forPurges) SetAsideSince(k tree.Key, timeNs int64, reason string) {
	c, e := v.c, v.file(k)
	aside := &entry.Aside{Path: c.path(e), Reason: reason}
	hasDraft := func(e *file) bool {
		n := c.byEntry[e.key]
		return n != nil && n.work != nil && n.work.Ctime > timeNs
	}
	hasLog := e.Place != nil && slices.ContainsFunc(c.beside(e.folder, e.Place, database.Journals), func(log *file) bool { return hasDraft(log) || log.Ctime() > timeNs })
	for _, o := range c.queued[e.key] {
		if o.Bytes != nil && o.Op.SavedNs > timeNs {
			c.quarantineStored(e.folder, c.bytesOf(o), o.view().Save(), aside)
		}
	}
	if e.Unsent != nil && e.Ctime() > timeNs || hasLog && !hasDraft(e) {
		c.quarantineSaved(e, aside)
	}
	if hasDraft(e) {
		c.errands.Promise(e.Draft.Id, aside)
	}
	if hasLog {
		c.setJournalsAside(e, reason)
	}
}
