package files

import (
	"time"

	"vouch/internal/device/rules/database"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
	"vouch/internal/wire"
)

// forgetLocks takes a draft that LMDB made of its lock table, and reports whether it is one.
// That means nothing once its programs have gone, and they build it anew from an empty file.
func (c *Core) forgetLocks(n *node) bool {
	switch e := c.entryOf(n); {
	case n.work.Plain || !ask(c, e.folder, e.Place, database.Directory.IsLockTable):
		return false
	case n.openForWriting():
	case n.lastChance && time.Since(n.lookedUp) < lingerTime: // That open would fail on a new inode.
		c.spawn(func() {
			c.pause(lingerTime)
			_ = c.conclude(n, false)
		})
	default:
		if e.Saved == nil {
			c.saveEmpty(e, n.work.Attributes)
		}
		c.revert(n).Discard()
	}
	return true
}

// releaseOnceRead ends the hold of a database as another program closes its lock table, which even a reader opens for writing.
func (c *Core) releaseOnceRead(h *handle, verdict finished.Verdict) {
	table := c.entryOf(h.node)
	if table == nil || !h.Writable() || verdict.Outcome != finished.Finished {
		return
	}
	e := c.ownerAt(table.folder, table.Place)
	if e == nil || e.Draft.GetHeld() == "" || e.Draft.Recovery != entry.Recovery_JOURNALED || !ask(c, e.folder, table.Place, database.Directory.IsLockTable) {
		return
	}
	if n := c.byEntry[e.key]; n != nil && n.work != nil && n.work.Opener != h.Opener && !n.openForWriting() {
		c.review(func() { _ = c.conclude(n, false) }) // If that fails, it is set aside.
	}
}

// saveEmpty gives an entry a save with no bytes. Two devices that make one never conflict.
func (c *Core) saveEmpty(e *file, attributes *wire.Attributes) {
	draft, err := c.store.Create(c.nameOf(e))
	if err != nil {
		return
	}
	version, err := draft.Seal()
	if err != nil {
		draft.Discard()
		return
	}
	defer version.Close()
	stored := c.rounds.Track(version)
	stored.Attributes, stored.CtimeNs = attributes, c.now()
	c.noteSave(e, stored, c.newOpID(), nil, nil)
}
