package files

import (
	"bytes"
	"slices"

	"vouch/internal/device/content"
)

// heldLike lists the held drafts that a node's draft may be a copy of.
func (c *Core) heldLike(n *node) (like []*content.Draft) {
	for other := range c.working {
		if other != n && other.work.draft != nil && other.work.MayBeCopiedAs(other.work.draft.Size(), n.work.draft.Size()) {
			like = append(like, other.work.draft)
		}
	}
	return like
}

// isCopy reports whether a node's draft has the bytes of a held one. The caller holds n.writing, and the core is unlocked meanwhile.
func (c *Core) isCopy(n *node) bool {
	w, like := n.work, c.heldLike(n)
	if len(like) == 0 || c.staysHere(c.entryOf(n)) {
		return false
	}
	w.ending = true
	c.unlock()
	copied := slices.ContainsFunc(like, func(other *content.Draft) bool { return c.sameBytes(w.draft, other) })
	c.mu.Lock()
	w.ending = false
	c.announceChange()
	return copied
}

func (c *Core) sameBytes(a, b *content.Draft) bool {
	const step = 256 << 10
	ours, theirs := make([]byte, step), make([]byte, step)
	for offset := int64(0); offset < a.Size(); offset += step {
		n, errA := a.ReadAt(withoutFetch(c.ctx), ours, offset)
		m, errB := b.ReadAt(withoutFetch(c.ctx), theirs, offset)
		if errA != nil || errB != nil {
			return offset > 0 // As when the original is deleted. It was the same as far as could be told.
		}
		if !bytes.Equal(ours[:n], theirs[:m]) {
			return false
		}
	}
	return true
}
