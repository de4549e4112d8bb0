package files

import (
	"slices"
)

// A close after a sync marks a draft, so that it is a finished save even if the client stops at once.
// But it may not be its authors' last close, and so the mark may have to be taken back.

// noteMark runs before the draft's own mark is made, and the index synced.
func (c *Core) noteMark(h *handle) {
	n, w := h.node, h.node.work
	if w.Unmarked {
		w.Unmarked = false
		c.saveWork(n)
	}
	c.keepMisgivings(n, w.Reasons(c.intent.Misgiving(&h.Handle)))
	if reason := c.intent.IfCutOff(&h.Handle); reason != "" {
		w.Misgivings = append(w.Misgivings, reason)
		c.saveWork(n)
	}
	isFinal := c.intent.Mark(&h.Handle, func() {
		if !c.closed && h.Use.MayGoOn() {
			c.unmark(h)
		} else {
			c.spawn(c.sealMarked)
		}
	})
	if isFinal {
		c.unreleased[h] = struct{}{}
	}
}

// sealMarked ends the saves that were fsynced and closed, and whose release only idle children put off. The core is not locked.
func (c *Core) sealMarked() {
	var over []*handle
	c.mu.Lock()
	for h := range c.unreleased {
		switch n := h.node; {
		case c.closed || !h.IsFinal() || !slices.Contains(n.handles, h):
			delete(c.unreleased, h)
		case !h.Use.MayGoOn():
			h.Wrote, over = false, append(over, h)
		}
	}
	c.mu.Unlock()
	slices.SortFunc(over, func(a, b *handle) int { return a.Use.ClosedAt.Compare(b.Use.ClosedAt) })
	for _, h := range over {
		_ = c.conclude(h.node, false)
	}
}

func (c *Core) unmark(h *handle) {
	if h.Use.IsMarked() {
		h.Use.Unmark()
		h.node.work.Unmarked = true
		c.saveWork(h.node)
	}
}
