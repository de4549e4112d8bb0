package files

import (
	"bytes"
	"os"
)

// Many editors open a file for reading and writing only in order to save it. So a
// stale program that opens it that way has seen the new revision only once it reads.
// Until then a patch builds on what is there, and a save that replaces it is stale.

// unread is what such a handle has done.
type unread struct {
	key
	parent      []byte // Of the view when it was opened.
	size        int64
	overwritten int64 // From the start of the file, without a gap.
}

// noteOpen hears of each open that could read.
func (c *Core) noteOpen(h *handle) {
	n := h.node
	for _, e := range c.entriesOf(n) {
		c.suspect(h.opener, e)
	}
	if h.flags&(os.O_RDWR|os.O_APPEND) == os.O_RDWR && len(n.names) == 1 && n.work == nil {
		k, size := key{n.folder, n.names[0]}, int64(c.savedOf(n).GetContent().GetSize())
		if parent := c.viewers[h.opener].of(k).parent(); parent != nil && size > 0 && c.liveViewer(h.opener) != nil && !c.midSave(h.opener, k) {
			h.unread = &unread{key: k, parent: parent, size: size}
			c.cfg.Kernel.InvalidateNode(n.id) // Or its reads might never get here.
			return
		}
	}
	c.noteRead(h.opener, n)
}

func (c *Core) noteFirstRead(h *handle) {
	if h.unread != nil {
		h.unread = nil
		c.noteRead(h.opener, h.node)
	}
}

// noteUnreadEdit runs with each edit, once the draft is there. It reports whether the draft's parent changed.
func (c *Core) noteUnreadEdit(h *handle, change edit) bool {
	u, w, v := h.unread, h.node.work, c.viewers[h.opener]
	if u == nil || v == nil || c.byEntry[u.key] != h.node {
		return false
	}
	if change.data != nil && change.offset <= u.overwritten {
		u.overwritten = max(u.overwritten, change.end)
	}
	if truncates := change.data == nil && change.offset == change.end; truncates || u.overwritten >= u.size {
		h.unread, w.Parent = nil, u.parent
		c.setView(v, u.key, u.parent)
		c.promise(v, u.key, w.Op)
		return true
	}
	patched := w.Parent != nil && bytes.Equal(w.Parent, u.parent)
	if patched {
		w.Parent = nil
		c.setView(v, u.key, nil)
	}
	return patched
}
