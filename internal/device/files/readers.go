package files

import (
	"slices"
	"time"

	"vouch/internal/device/entry"
	"vouch/internal/wire"
)

// Opening a file usually means seeing it, but editors also open one in the course of saving it.

// reread is a stale view that an open has just refreshed.
type reread struct {
	key
	parent  []byte
	content *wire.Content
}

// finishTime is how long a save keeps the name before a revision that it lost to comes in.
const finishTime = 2 * time.Second

// letSaveFinish keeps a name as it is for a moment. An office program opens what it
// has just saved again, and cannot save any more if it finds another document there.
func (c *Core) letSaveFinish(k key) {
	c.finishing[k]++
	c.spawn(func() {
		c.pause(finishTime)
		c.locked(func() {
			if c.finishing[k]--; c.finishing[k] == 0 {
				delete(c.finishing, k)
			}
			c.revisit(c.get(k))
		})
	})
}

// openInOffice reports whether LibreOffice's lock lies beside a file. Any save of
// it may lose a race, so each gets the time to finish.
func (c *Core) openInOffice(e *file) bool {
	return c.at(e.folder, placeIn(e.Place.Directory, ".~lock."+string(e.Place.Name)+"#")) != nil
}

// noteRead records that a process opened a file for reading.
func (c *Core) noteRead(p Process, n *node) {
	if n.orphan.where() != nil { // The open lost a race with a remote revision.
		k := key{n.folder, n.orphan.entry}
		if c.noteView(p, k); p != 0 && c.viewers[p].of(k).parent() == nil {
			c.setView(c.viewers[p], k, n.orphan.parent)
		}
	}
	for _, id := range n.names {
		k := key{n.folder, id}
		if c.midSave(p, k) {
			continue
		}
		if v := c.viewers[p]; v.of(k).parent() != nil {
			v.reread = &reread{k, v.of(k).parent(), c.savedOf(n).GetContent()}
		} else if v != nil && v.reread != nil && v.reread.key == k {
			v.reread = nil
		}
		c.noteView(p, k)
	}
}

// midSave reports whether a stale process opens a file as part of saving it. An
// office program that reloads a document first closes the old one; one that
// opens the name while it still has the old one is taking a backup or a lock.
func (c *Core) midSave(p Process, k key) bool {
	v, current := c.viewers[p], c.byEntry[k]
	holds := func(h *handle) bool { return h.opener == p && h.writable() }
	if v.of(k).parent() == nil {
		// It will let go of the document and open it again, and a revision may arrive in between.
		if v != nil && slices.ContainsFunc(current.handles[:len(current.handles)-1], holds) && c.openInOffice(c.get(k)) {
			v.saving, v.savingUntil = k, time.Now().Add(saveTime)
		}
		return false
	}
	for _, h := range c.handles {
		if n := h.node; holds(h) && n.orphan.where() != nil && (key{n.folder, n.orphan.entry}) == k {
			v.saving, v.savingUntil = k, time.Now().Add(saveTime)
		}
	}
	return v.saving == k && time.Now().Before(v.savingUntil)
}

// noteCopy hears of each sealed save. An editor that opens a file only to make a
// backup of it, as vim does on every write, has not seen what it holds.
func (c *Core) noteCopy(copied *node, writers []Process, content *wire.Content) {
	for _, p := range writers {
		v := c.viewers[p]
		if v == nil || v.reread == nil || !entry.SameContent(v.reread.content, content) {
			continue
		}
		n := c.byEntry[v.reread.key]
		if n != nil && n != copied && slices.ContainsFunc(n.handles, func(h *handle) bool { return h.opener == p }) {
			c.setView(v, v.reread.key, v.reread.parent)
		}
		v.reread = nil
	}
}
