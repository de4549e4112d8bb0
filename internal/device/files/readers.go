package files

import (
	"maps"
	"slices"

	"vouch/internal/device/entry"
	"vouch/internal/device/seen"
	"vouch/internal/device/vfs"
	"vouch/internal/wire"
)

// Reads from the kernel's cache never get here, so an open counts as reading. For a stale program
// it does not: editors also open a file to lock it, to back it up or to save it. Its reads are watched.

// noteOpen hears of each open that could read, and returns the number that its handle is to have.
func (c *Core) noteOpen(number Handle, h *handle) Handle {
	n, program := h.node, c.seen.Program(h.opener)
	if lost := n.orphan; lost.where() != nil { // The open lost a race with a revision.
		t := seen.Target{Path: c.pathOf(n.folder, lost.place), File: lost.entry, Version: entry.VersionOf(lost.saved)}
		copy(t.Revision[:], lost.parent)
		c.noteRead(program, n, lost.place, t)
	} else if n.isFallback() {
		c.noteFallbackRead(program, n)
	}
	for _, e := range c.entriesOf(n) {
		if c.meet(program, e); h.writable() {
			c.descend(h.opener, e.folder, e.Place)
			program.Create(c.targetOf(e))
		}
		t, size := c.targetOf(e), int64(e.Saved.GetContent().GetSize())
		if n.work != nil && n.work.Parent != nil {
			t.Version = seen.Version{} // It shows a stale save.
		}
		c.leftBy.Remove(e.key) // If it has just been moved away, what takes its name may be made from it.

		if isMade := h.writable() && size == 0 && (n.work == nil || n.work.changes == 0); e.isPrivate() && e.Place != nil && !isMade {
			c.sources.Note(program, key{e.folder, e.Place.Directory}, string(e.Place.Name))
		}
		c.takeIn(program, e)
		stale := program.Stale(t, seen.Replace)
		switch {
		case c.isPartOfOfficeSave(h, e, stale), stale && n.hidesLastSave():
		case stale && size > 0 && c.rereadings[h] == nil:
			c.rereadings[h] = program.Reread(t, string(e.Place.GetName()), size)
			delete(c.handles, number)
			number |= vfs.Watched
			c.handles[number] = h
		default:
			c.noteRead(program, n, e.Place, t)
		}
	}
	return number
}

func (n *node) hidesLastSave() bool {
	return n.work != nil && (n.work.Truncated || n.work.Parent != nil)
}

func (c *Core) noteRead(program *seen.Program, n *node, place *wire.Place, t seen.Target) {
	program.Read(t)
	for _, path := range c.formerPathsTo(n, place, program) {
		program.MayHaveRead(path, t)
	}
}

// noteReadOf hears of each read that is watched, or follows a failed one.
func (c *Core) noteReadOf(h *handle, offset, end int64, intoCache bool) {
	n, version := h.node, entry.VersionOf(c.savedOf(h.node))
	if r := c.rereadings[h]; r != nil && !n.hidesLastSave() {
		r.Reach(version, end, intoCache)
	} else if n.work == nil && h.misreading.Mend(version.Content, offset, end) {
		for _, e := range c.entriesOf(n) {
			c.noteRead(c.seen.Program(h.opener), n, e.Place, c.targetOf(e))
		}
	}
}

// noteFailedRead takes back the reading that an open counted as. What the program saves next may be all that it could make
// without the file, so even this device's own content then counts as a colleague's.
func (c *Core) noteFailedRead(h *handle, offset, end int64) {
	if r := c.rereadings[h]; r != nil {
		r.NoteFailure()
		return
	}
	program, isTakenBack := c.seen.Program(h.opener), h.misreading.Stands()
	for _, e := range c.entriesOf(h.node) {
		if h.node.work != nil || e.Saved == nil || e.Agreed == nil || program.Stale(c.targetOf(e), seen.Replace) {
			continue
		}
		if t := c.targetOf(e); t.Theirs == 0 {
			c.seen.Relabel(t)
			c.markAsTheirs(e)
		}
		program.FailToRead(c.targetOf(e))
		isTakenBack = true
	}
	if saved := c.savedOf(h.node); isTakenBack {
		h.misreading.Fail(entry.VersionOf(saved).Content, offset, min(end, int64(saved.GetContent().GetSize())))
	}
}

// noteBackup hears of each save.
func (c *Core) noteBackup(author *seen.Program, copied *node, content *wire.Content) {
	for h, r := range c.rereadings {
		if h.node != copied {
			r.NoteSave(author, entry.SumOf(content))
		}
	}
}

// endRereadings forgets the closed ones, unless a save that their program closed is undecided: it may be a backup.
func (c *Core) endRereadings() {
	maps.DeleteFunc(c.rereadings, func(h *handle, _ *seen.Rereading) bool {
		for _, save := range c.awaited {
			if save.opener == h.opener {
				return false
			}
		}
		return !slices.Contains(h.node.handles, h)
	})
}

// takeIn hears of a file that a program opens or moves.
func (c *Core) takeIn(program *seen.Program, e *file) {
	var drafter *seen.Program
	if n := c.byEntry[e.key]; n != nil && n.work != nil { // Its save may be closed, and not yet judged.
		drafter = n.work.author
	}
	program.TakeIn(entry.VersionOf(e.Saved).Content, drafter, e.ConflictOf)
}
