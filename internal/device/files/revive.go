package files

import (
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/vfs"
)

// NodeAt describes the node that a name has, if any, and counts no lookup.
func (c *Core) NodeAt(directory Node, name string) (Attr, bool) {
	c.mu.Lock()
	defer c.unlock()
	if e, _ := c.child(directory, name); e != nil && c.byEntry[e.key] != nil {
		return c.attrOf(c.byEntry[e.key]), true
	}
	return Attr{}, false
}

// NameOf returns one of the names that a node has now in a directory that the kernel knows, if any.
func (c *Core) NameOf(number Node) (directory Node, name string) {
	c.mu.Lock()
	defer c.unlock()
	if n := c.byNumber[number]; n != nil {
		for _, e := range c.entriesOf(n) {
			if parent := c.byEntry[key{e.folder, e.Place.GetDirectory()}]; parent != nil && parent.lookups > 0 {
				return parent.id, string(e.Place.Name)
			}
		}
	}
	return 0, ""
}

// KnowsOtherLineage takes an Attr.Rebuilt, and reports whether this index has that file under another lineage.
func (c *Core) KnowsOtherLineage(rebuilt Lineage) bool {
	c.mu.Lock()
	defer c.unlock()
	return slices.ContainsFunc(c.all, func(f *folder) bool {
		e := c.get(key{f, ^uint64(rebuilt)})
		return e != nil && (e.exists() || !f.Rebuilding) && e.Lineage != uint64(rebuilt)
	})
}

// HoldOpenDrafts keeps the next start from taking them for torn, since their programs go on writing. Databases recover as ever,
// and their companions are sealed now, to be known again. Locks on bytes must end if a database's programs are led to it by a name that it has left.
func (c *Core) HoldOpenDrafts() (mayKeepLocks bool) {
	c.mu.Lock()
	defer c.unlock()
	for n := range c.working {
		goesOn := func(h *handle) bool { return h.Wrote && (h.released.IsZero() || !n.work.Synced) }
		if e := c.entryOf(n); e != nil && c.isCompanion(e) && n.work.Failure == "" {
			c.afterwards(func() { _ = c.conclude(n, true) }) // If that fails, its programs get errors.
		} else if slices.ContainsFunc(n.handles, goesOn) && n.work.Held == "" && n.work.Failure == "" && n.work.Recovery == entry.Recovery_UNRECOVERABLE {
			n.work.Hold(held.Spanned.Reason)
			c.saveWork(n)
		}
	}
	return !slices.ContainsFunc(c.all, func(f *folder) bool { return len(f.kept) > 0 || !f.detours.IsEmpty() })
}

// Revive gives the node at a name the number that an earlier client gave it, if it is the same.
func (c *Core) Revive(number, directory Node, name string, lookups uint64, isSame func(now Attr, hasDraft bool) bool) bool {
	c.mu.Lock()
	defer c.unlock()
	e, _ := c.child(directory, name)
	if f := c.folderNamed(name); directory == Root && f != nil {
		e = c.get(f.root())
	}
	if e == nil {
		return false
	}
	n := c.nodeOf(e)
	defer c.letGo(n)
	if n.lookups > 0 || !isSame(c.attrOf(n), n.work != nil) {
		return false
	}
	delete(c.byNumber, n.id)
	c.byNumber[number], n.id, n.lookups = n, number, lookups
	return true
}

// Reopen gives a revived node one of its handles back.
func (c *Core) Reopen(number Handle, node Node, opener Process, flags int) error {
	c.mu.Lock()
	defer c.unlock()
	if err := c.openBytes(c.byNumber[node]); err != nil {
		return err
	}
	_, h := c.addHandle(number, opener, c.byNumber[node], flags|vfs.Reopened)
	_ = c.noteOpening(h) // A database then only stays held.
	return nil
}
