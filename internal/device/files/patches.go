package files

import (
	"context"

	"vouch/internal/device/programs/intent"
	"vouch/internal/device/store/content"
)

// A patch means something only on the bytes that its program knows. So a stale program's draft begins as a copy of those, from
// the servers, or is repeated on one at its end if others have the colleague's open. Failing both, its conflict copy is marked.

// NoteRead is as in package vfs.
func (c *Core) NoteRead(p Process, number Handle, end int64) {
	if h, err := c.handle(number); err == nil && p != h.Opener {
		c.locked(func() { h.NoteReader(p, end) })
	}
}

// beginStalePatch runs before an edit. It may unlock the core, and returns nil unless the edit will mix two revisions.
func (c *Core) beginStalePatch(ctx context.Context, h *handle, p Process, change edit) *intent.Patch {
	n, e := h.node, c.entryOf(h.node)
	if n.work != nil {
		return nil
	}
	patch := c.intent.StalePatch(p, &h.Handle, change.evidence())
	if patch == nil || patch.MayBeRedone || intent.IsShownToOthers(p, &h.Handle) {
		return patch
	}
	size, name := int64(e.Saved.Content.GetSize()), c.nameOf(e)
	c.unlock()
	draft := patch.Base(ctx, c.cfg.Remote.History, c.store, name)
	c.mu.Lock()
	if draft == nil {
		return patch
	} else if n.work != nil || c.entryOf(n) == nil || intent.IsShownToOthers(p, &h.Handle) {
		draft.Discard()
		return patch
	}
	c.endCopy(c.entryOf(n))
	c.beginWork(n, draft, c.attributesOf(n))
	n.work.baseSize, n.work.Parent = size, noRevision
	c.cfg.Kernel.InvalidateNode(n.id)
	return nil
}

// finishPatch is finishSave for a draft that may mix two revisions. It may unlock the core. Those who have the inode open keep what it showed.
func (c *Core) finishPatch(n *node, shown *content.Version) {
	var meant *content.Version
	w, isAlone := n.work, func() bool { return len(n.names) == 1 && !n.openForWriting() }
	if w.IsRepeatable() && isAlone() {
		name := c.nameOf(c.entryOf(n))
		c.unlock()
		meant = w.Patch.Repeat(c.ctx, c.cfg.Remote.History, c.store, name)
		if c.mu.Lock(); meant != nil && !isAlone() {
			c.rounds.Track(meant) // No entry has it, so it goes.
			meant.Close()
			meant = nil
		}
	}
	if w.Ending = false; meant == nil {
		c.finishSave(n, shown)
		return
	}
	w.Mixes, w.Op = false, c.newOpID() // A crash may yet bring the draft back, with its own.
	c.finishSave(n, meant)
	e, stored := c.entryOf(n), c.rounds.Track(shown)
	n.version = shown
	meant.Close()
	c.invalidate(e, e.Place)
	c.retireNode(e)
	n.orphan.saved, n.orphan.isPatched, stored.Attributes = stored, true, w.Attributes
}
