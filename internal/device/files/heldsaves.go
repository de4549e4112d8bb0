package files

import (
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/upkeep/setaside"
)

// keepSaves copies a held draft to quarantine if an edit would destroy a save in it. The caller
// shares n.writing and has locked the core. It lets go of both, to copy with no other edit under way.
func (c *Core) keepSaves(h *handle, change edit) (err error) {
	n := h.node
	destroys := func() bool {
		if n.work == nil || n.work.Held == "" || n.isSupersededBy(change) || !n.work.Destroys(h.Describe(change.evidence())) {
			return false
		}
		return n.orphan != nil || c.sharedName(n) != nil // An ignored file's saves never have a history.
	}
	for err == nil && destroys() {
		c.unlock()
		n.writing.RUnlock()
		err = c.copyAside(n, destroys)
		n.writing.RLock()
		c.mu.Lock()
	}
	return err
}

func (c *Core) copyAside(n *node, needed func() bool) error {
	n.writing.Lock()
	defer n.writing.Unlock()
	var w *work
	if c.locked(func() {
		if needed() {
			w = n.work
		}
	}); w == nil {
		return nil
	}
	_, err := w.draft.CopyAside("replaced: it was held, and a save that had not been sent was about to be overwritten")
	if err == nil {
		c.locked(func() { w.NoteCopy(w.draft.Size()) })
	}
	return err
}

// noteDisowned runs before an entry is parted from its inode. A draft with saves in it
// is then bound for quarantine, even if the client stops before its last handle ends.
func (c *Core) noteDisowned(e *file) {
	c.intent.EndUnread(e.shared())
	if n := c.byEntry[e.key]; n != nil && n.work != nil && n.work.HasSaves() && !n.work.Ending && len(n.names) == 1 {
		c.errands.Promise(n.work.Id, c.asideOf(e))
	}
}

func (c *Core) asideOf(e *file) *entry.Aside {
	if w := c.byEntry[e.key].work; w.Held == held.Derived.Reason && !w.Synced && w.LastUse != nil { // A restart forgets who synced it.
		return &entry.Aside{Path: c.path(e), Reason: setaside.CopyReason}
	}
	return &entry.Aside{Path: c.path(e), Reason: "replaced: it was held, and was replaced or deleted with later saves that had not been sent"}
}

// dropWork ends a draft that was replaced or deleted.
func (c *Core) dropWork(n *node) {
	aside := c.errands.Promised(n.work.Id)
	if aside == nil && n.work.HasSaves() && n.orphan == nil {
		aside = c.asideOf(c.entryOf(n))
	} else if aside == nil && n.orphan != nil {
		aside = c.errands.Spared(n.inode)
	}
	if draft := c.endWork(n); aside == nil {
		draft.Discard()
	} else {
		c.quarantineDraft(draft, aside)
	}
}
