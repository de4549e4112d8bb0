package files

import (
	"bytes"

	"vouch/internal/device/entry"
	"vouch/internal/device/viewfile"
	"vouch/internal/wire"
)

// A save may move or delete the old file before it writes the new one. Settling
// hides that from others if it is quick, but no clock may decide whether a revision
// that the program never saw survives. So when the program fills the name again,
// that revision comes back to it, and the save is a conflict copy.

// noteMove runs before a process moves a file. One that may have read it gets a view, since an edit may follow the move.
func (c *Core) noteMove(p Process, e *file) {
	v := c.viewers[p]
	if v == nil {
		return
	}
	v.overruled = nil
	if c.suspect(p, e); v.of(e.key) == nil && e.Kind == wire.Kind_FILE && (v.flags&(viewfile.Unsure|viewfile.ReadAll) != 0 || c.readNamesake(v, e)) {
		c.setView(v, e.key, nil)
	}
	c.noteExit(p, e)
}

// noteExit records that a process takes a file from its name.
func (c *Core) noteExit(p Process, e *file) {
	v := c.viewers[p]
	if v.of(e.key) == nil || e.Kind != wire.Kind_FILE || e.Agreed == nil || e.Saved == nil {
		return
	}
	gone := &exit{viewKey: e.viewed(), viewer: v, from: nameHash(e.folder, e.Place), content: e.Saved.Content, unseen: c.unseenBy(p, e)}
	c.noteWays(v, e)
	c.addExit(gone)
	c.storeExit(gone)
}

// outdateExits runs once sync has given a file a name. Whoever emptied that name may be about to save there.
func (c *Core) outdateExits(e *file) {
	for _, v := range c.viewers {
		if len(v.exits.byFile) == 0 {
			continue
		}
		gone, w := v.exits.unfilled[nameHash(e.folder, e.Place)], v.of(e.key)
		if gone == nil && e.Saved == nil { // An edit has undone its deletion of a backup.
			gone = v.exits.byFile[e.viewed()]
		}
		shownBefore := e.folder.Rebuilding && (w != nil || c.wroteHere(e.Remote)) // A doubted view judges for itself.
		if gone != nil && w.parent() == nil && !shownBefore && (gone.content == nil || !entry.SameContent(gone.content, e.Remote.GetContent())) {
			c.setView(v, e.key, noRevision)
		}
	}
}

// passExits hears of each op that the servers have answered. A move that followed a save into
// a conflict copy has made that copy the backup, and a colleague may have edited it, or the rest of the save may follow.
func (c *Core) passExits(o *op) {
	if o.Op.Verb != wire.Op_MOVE || o.outcome.File == o.Entry || o.outcome.File == 0 {
		return
	}
	copied := key{o.folder, o.outcome.File}
	for _, v := range c.viewers {
		if gone := v.exits.byFile[o.key().viewed()]; gone != nil {
			gone.copied = copied.id
			moved := &exit{viewKey: copied.viewed(), viewer: v, from: gone.from, filled: true}
			parent := v.of(o.key()).parent()
			if e := c.get(copied); parent == nil && e != nil && e.Alive() && !c.wroteHere(e.Remote) {
				parent = o.Op.Id
			}
			c.setView(v, copied, parent)
			c.addExit(moved)
			c.storeExit(moved)
		}
	}
}

func (c *Core) staleView(p Process, e *file) *view {
	w := c.viewers[p].of(e.key)
	if w.parent() == nil || e.Kind != wire.Kind_FILE || e.Agreed == nil || c.liveViewer(p) == nil {
		return nil
	}
	return w
}

// noteUnlink keeps a stale process from deleting its backup, in case the move cannot be taken
// back, or anything that its exit would not bring back after a crash. It reports whether
// that deletion must be queued at once, since nothing else would remember it.
func (c *Core) noteUnlink(p Process, e *file) (atOnce bool) {
	c.suspect(p, e)
	v, w := c.viewers[p], c.staleView(p, e)
	if v == nil {
		return false
	}
	gone := v.exits.byFile[e.viewed()]
	movedIt := gone != nil && gone.from != nameHash(e.folder, e.Place)
	mayHave := gone == nil && v.flags&viewfile.LostExits != 0
	if !movedIt {
		c.noteExit(p, e)
	}
	kept := c.exitFile.Whole()
	if _, insists := v.overruled[w]; w == nil || insists || !movedIt && !mayHave && kept { // A person who insists has their way.
		delete(v.overruled, w)
		return false
	}
	if v.overruled == nil {
		v.overruled = map[*view]struct{}{}
	}
	c.unseen[e.key], v.overruled[w] = struct{}{}, struct{}{}
	return !movedIt || !e.Vacated() || !kept // A save whose move is unsent may yet be a quick one.
}

// unseenBy returns what an exit keeps of a file, or nil if the process has seen it or it is unsent.
func (c *Core) unseenBy(p Process, e *file) *wire.Op {
	if w := c.staleView(p, e); e.Unsent != nil || e.Saved == nil || w == nil || bytes.Equal(w.revision[:], e.Agreed.Parent) { // It may show its own stale save.
		return nil
	}
	return &wire.Op{Content: e.Saved.Content, Attributes: e.Saved.Attributes}
}

// parentOfDeletion returns what a deletion follows.
func (c *Core) parentOfDeletion(e *file) []byte {
	if _, unseen := c.unseen[e.key]; !unseen {
		return e.Agreed.Parent
	}
	return noRevision // Not the view's, which may lead to a conflict copy.
}

// recallExit runs before a process writes at a place, which may be the rest of a slow save.
func (c *Core) recallExit(p Process, f *folder, place *wire.Place) {
	v := c.viewers[p]
	if v == nil || len(v.exits.unfilled) == 0 {
		return
	}
	for _, former := range c.formerPlaces(v, f, place) { // The directory has changed hands in the midst of the save.
		if gone := v.exits.unfilled[nameHash(f, former)]; gone != nil && gone.mayBeDeleted(c.get(key{f, gone.file}), former) {
			c.noteWritten(gone)
			c.undelete(key{f, gone.file}, gone, former)
		}
	}
	gone := v.exits.unfilled[nameHash(f, place)]
	if gone == nil {
		return
	}
	overruled := v.overruled
	v.overruled = nil
	k := key{f, gone.file}
	e := c.get(k)
	deleted := gone.mayBeDeleted(e, place)
	c.noteWritten(gone)
	if e.exists() {
		c.suspect(p, e)
	}
	w := v.of(k)
	if w.parent() == nil || e != nil && c.leaver(f, place) == e {
		return
	}
	switch _, stays := overruled[w]; {
	case gone.copied != 0 && !bytes.Equal(w.parent(), noRevision):
		c.takeBackCopy(c.get(key{f, gone.copied}), place)
		if e != nil && e.Place == nil && e.Agreed == nil && c.at(f, place) == nil && c.leaver(f, place) == nil {
			e.Agreed = &entry.Agreed{Parent: w.parent(), Place: place} // The original is not back yet, so it is the leaver, as in a quick save.
			c.save(e)
		}
	case stays && e != nil && e.Place == nil && e.Agreed == nil: // Its deletion will be dropped, so it need only move back.
		c.push(f, &entry.Queued{Entry: k.id, Op: &wire.Op{Id: c.newOpID(), Verb: wire.Op_MOVE, File: k.id, Parent: noRevision, Kind: e.Kind, Place: place}})
	case deleted:
		c.undelete(k, gone, place)
	case c.at(f, place) == nil && c.leaver(f, place) == nil:
		c.takeBackMove(e, place)
	}
}

// mayBeDeleted is about the file that left a place. If it is there again after a deletion that
// no write has dealt with, a stale edit may have revived it, or the index may be from a backup.
func (gone *exit) mayBeDeleted(e *file, place *wire.Place) bool {
	return !e.exists() || gone.deleted && !gone.written && e.Place.EqualVT(place)
}

// noteDeletion runs as a file's deletion is queued.
func (c *Core) noteDeletion(k key) {
	for _, v := range c.viewers {
		if gone := v.exits.byFile[k.viewed()]; gone != nil && gone.unseen != nil {
			gone.deleted = true
			c.storeExit(gone)
		}
	}
}

// takeBackMove makes a moved file the leaver of its old place again, as in a quick save. Its backup stays as a new file.
func (c *Core) takeBackMove(e *file, place *wire.Place) {
	if e.Agreed == nil || e.Draft != nil || e.Unsent != nil || e.Landed != 0 {
		return
	}
	c.split(e)
	e.Place = place
	c.enqueue(e, wire.Op_MOVE)
	e.Place = nil
	c.save(e)
}

// takeBackCopy frees a conflict copy, which the save will continue, from being its backup. That stays as
// a new file. The servers find the place taken, and give the copy a conflict name again.
func (c *Core) takeBackCopy(e *file, place *wire.Place) {
	if e == nil || !e.Alive() || e.Draft != nil || e.Unsent != nil || e.Vacated() {
		return
	}
	move := &wire.Op{Id: c.newOpID(), Verb: wire.Op_MOVE, File: e.id, Parent: e.Remote.Id, Kind: e.Kind, Place: place}
	if c.push(e.folder, &entry.Queued{Entry: e.id, Op: move, From: e.Remote.Place}); e.exists() {
		c.split(e)
		c.withdraw(e)
	}
}

// undelete queues the deleted content ahead of the save, which then finds its name taken.
// The servers still have the blocks.
func (c *Core) undelete(k key, gone *exit, place *wire.Place) {
	if gone.unseen == nil {
		return
	}
	if e := c.get(k); e != nil {
		delete(c.unseen, e.key)
		c.publish(e, true) // Its deletion comes first.
	}
	gone.unseen = &wire.Op{
		Id: c.newBroughtBackID(), Verb: wire.Op_WRITE, File: k.id, Parent: noRevision, Kind: wire.Kind_FILE,
		Place: place, Attributes: gone.unseen.Attributes, Content: gone.unseen.Content,
	}
	c.storeExit(gone)
	c.push(k.folder, &entry.Queued{Entry: k.id, Op: gone.unseen.CloneVT()})
}

// isUnseenBackup reports whether a process moved a file to its name, and has not seen what it holds now.
func (c *Core) isUnseenBackup(p Process, e *file) bool {
	if c.suspect(p, e); c.staleView(p, e) == nil {
		return false
	}
	gone := c.viewers[p].exits.byFile[e.viewed()]
	return gone != nil && gone.from != nameHash(e.folder, whereabouts(e))
}
