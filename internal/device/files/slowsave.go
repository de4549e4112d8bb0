package files

import "vouch/internal/wire"

// A save may move or delete the old file before it writes the new one. Settling
// hides that from others if it is quick, but no clock may decide whether a revision
// that the program never saw survives. So its deletion loses to that revision, as an
// offline one would, and its move is taken back when it fills the name again.

// staleExit is a file that a process took from its name without having seen it.
type staleExit struct {
	key
	from spot
}

// noteExit runs before a process moves or deletes a file.
func (c *Core) noteExit(p Process, e *file) {
	delete(c.unseen, e.key)
	w := c.viewers[p].of(e.key)
	if w.parent() == nil || e.Kind != wire.Kind_FILE || e.Agreed == nil || c.liveViewer(p) == nil {
		return
	}
	if v := c.viewers[p]; v.exit.key != e.key {
		v.exit = staleExit{e.key, spotOf(e.folder, e.Place)}
	}
	if !w.overruled { // Otherwise a file manager could never delete it.
		c.unseen[e.key] = w
	}
}

// parentOfDeletion returns what a deletion follows.
func (c *Core) parentOfDeletion(e *file) []byte {
	w := c.unseen[e.key]
	if delete(c.unseen, e.key); w == nil {
		return e.Agreed.Parent
	}
	w.overruled = true
	return noRevision // Not the view's, which may lead to a conflict copy.
}

// recallExit runs before a process puts a file at a place. If that is the rest of
// a slow save, the old file becomes the place's leaver again, as in a quick one.
func (c *Core) recallExit(p Process, f *folder, place *wire.Place) {
	v := c.viewers[p]
	if v == nil || v.exit.folder == nil || v.exit.from != spotOf(f, place) {
		return
	}
	e, w := c.get(v.exit.key), v.of(v.exit.key)
	if v.exit = (staleExit{}); w.parent() == nil {
		return
	}
	w.overruled = false
	if !e.exists() || e.Agreed == nil || e.Draft != nil || e.Unsent != nil || e.Landed != 0 || c.at(f, place) != nil || c.leaver(f, place) != nil {
		return
	}
	c.split(e)
	e.Place = place
	c.enqueue(e, wire.Op_MOVE)
	e.Place = nil
	c.save(e)
}
