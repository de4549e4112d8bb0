package files

import "slices"

// What is written through an ignored hard link changes the file's synced names too, and is held. An open
// does not say which name it came by, so the kernel may cache none of them, and the last lookup tells.

// isPartlyShared reports an inode of which the servers have one name, or soon will, and may never get another.
func (c *Core) isPartlyShared(n *node) bool {
	if n == nil || len(n.names) < 2 {
		return false
	}
	entries := c.entriesOf(n)
	if slices.ContainsFunc(entries, (*file).isPrivate) {
		return c.sharedName(n) != nil
	}
	return slices.ContainsFunc(entries, func(e *file) bool { return e.Agreed != nil }) &&
		slices.ContainsFunc(entries, func(e *file) bool { return e.Agreed == nil })
}

// NoteLookup follows a lookup of a file with several names, and reports whether the core must hear of the next one too.
func (c *Core) NoteLookup(p Process, directory Node, name string) (isWatched bool) {
	c.locked(func() {
		if e, err := c.child(directory, name); err == nil && c.isPartlyShared(c.byEntry[e.key]) {
			c.lookedUpBy.Add(p, e.key)
			isWatched = true
		}
	})
	return isWatched
}

// opensByIgnoredName includes a name that was an ignored file's when the program read it.
func (c *Core) opensByIgnoredName(h *handle) bool {
	if len(h.node.names) < 2 {
		return false
	}
	k, found := c.lookedUpBy.Peek(h.opener)
	return found && c.byEntry[k] == h.node && c.get(k).isPrivate() ||
		slices.ContainsFunc(c.entriesOf(h.node), func(e *file) bool { return c.savesPrivately(c.seen.Program(h.opener), e) })
}

// watchNames runs as an entry comes to be ignored.
func (c *Core) watchNames(e *file) {
	if n := c.byEntry[e.key]; c.isPartlyShared(n) {
		for _, link := range c.entriesOf(n) {
			if directory := c.byEntry[key{e.folder, link.Place.GetDirectory()}]; directory != nil {
				c.cfg.Kernel.InvalidateName(directory.id, string(link.Place.GetName()))
			}
		}
	}
}
