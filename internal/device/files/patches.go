package files

import (
	"context"

	"vouch/internal/device/intent"
)

// A patch means something only on the bytes that its program knows. So a stale program's draft begins as
// a copy of those, from the servers. Failing that, or if others may write on the colleague's, it begins as those, and its conflict copy is marked.

// NoteRead is as in package vfs.
func (c *Core) NoteRead(p Process, number Handle, end int64) {
	if h, err := c.handle(number); err == nil && p != h.Opener {
		c.locked(func() { h.NoteReader(p, end) })
	}
}

// beginStalePatch runs before an edit. It may unlock the core, and reports whether the edit will mix two revisions.
func (c *Core) beginStalePatch(ctx context.Context, h *handle, p Process, change edit) (mixes bool) {
	n, e := h.node, c.entryOf(h.node)
	if n.work != nil {
		return false
	}
	known, isStale := c.intent.StalePatch(p, &h.Handle, change.evidence())
	if !isStale || intent.IsShownToOthers(p, &h.Handle) {
		return isStale
	}
	size, name := int64(e.Saved.Content.GetSize()), c.nameOf(e)
	c.unlock()
	draft := intent.DraftOf(ctx, c.cfg.Remote.History, c.store, name, known)
	c.mu.Lock()
	if draft == nil {
		return true
	} else if n.work != nil || c.entryOf(n) == nil || intent.IsShownToOthers(p, &h.Handle) {
		draft.Discard()
		return true
	}
	c.endCopy(c.entryOf(n))
	c.beginWork(n, draft, c.attributesOf(n))
	n.work.baseSize, n.work.Parent = size, noRevision
	c.cfg.Kernel.InvalidateNode(n.id)
	return false
}
