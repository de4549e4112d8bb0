package files

import (
	"context"
	"time"

	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/device/intent"
	"vouch/internal/device/seen"
	"vouch/internal/wire"
)

// A patch means something only on the bytes that its program knows. So a stale program's draft begins as
// a copy of those, from the servers. Failing that, or if others may write on the colleague's, it begins as those, and its conflict copy is marked.

// rebasePatience is how long a write waits for that copy.
const rebasePatience = 10 * time.Second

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
	draft := c.draftOf(ctx, name, known)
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

// draftOf returns a copy of the revision that a program knows, or nil if that cannot be had.
func (c *Core) draftOf(ctx context.Context, name content.Name, known seen.Record) *content.Draft {
	ctx, cancel := context.WithTimeout(ctx, rebasePatience)
	defer cancel()
	reply, _ := c.cfg.Remote.History(ctx, &wire.HistoryRequest{Folder: name.Folder, Revision: known.Revision[:]})
	if len(reply.GetRevisions()) != 1 || entry.SumOf(reply.Revisions[0].Content) != known.Content {
		return nil
	}
	return c.store.DraftOf(ctx, name, reply.Revisions[0].Content)
}
