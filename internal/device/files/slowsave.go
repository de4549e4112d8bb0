package files

import (
	"vouch/internal/device/entry"
	"vouch/internal/wire"
)

// A save may move or delete the old file before it writes the new one. Settling
// hides that from others if it is quick, but no clock may decide whether a revision
// that the program never saw survives. So when the program fills the name again,
// that revision comes back to it, and the save is a conflict copy.

// exit is a file that a process took from its name, having read or saved it at some time.
type exit struct {
	key
	from       spot
	content    *wire.Content
	attributes *wire.Attributes
	unseen     bool // The process had not seen that content, and the servers have it or will.
}

// exits are one process's. There is at most one for each of its views.
type exits struct {
	byFile   map[key]*exit
	unfilled map[spot]*exit // The process has put nothing there since.
}

// noteExit runs before a process moves or deletes a file.
func (c *Core) noteExit(p Process, e *file) {
	v := c.viewers[p]
	if v.of(e.key) == nil || e.Kind != wire.Kind_FILE || e.Agreed == nil || e.Saved == nil {
		return
	}
	if v.exits.byFile == nil {
		v.exits = exits{map[key]*exit{}, map[spot]*exit{}}
	} else if earlier := v.exits.byFile[e.key]; earlier != nil && v.exits.unfilled[earlier.from] == earlier {
		delete(v.exits.unfilled, earlier.from)
	}
	gone := &exit{e.key, spotOf(e.folder, e.Place), e.Saved.Content, e.Saved.Attributes, e.Unsent == nil && c.staleView(p, e) != nil}
	v.exits.byFile[e.key], v.exits.unfilled[gone.from] = gone, gone
}

// outdateExits runs once sync has given a file a name. Whoever emptied that name may be about to save there.
func (c *Core) outdateExits(e *file, s spot) {
	for _, v := range c.viewers {
		if gone := v.exits.unfilled[s]; gone != nil && v.of(e.key).parent() == nil && !entry.SameContent(gone.content, e.Remote.GetContent()) {
			c.setView(v, e.key, noRevision)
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

// noteUnlink keeps a stale process from deleting its backup. That matters if the
// move could not be taken back, as when the client restarted in between.
func (c *Core) noteUnlink(p Process, e *file) {
	v, w := c.viewers[p], c.staleView(p, e)
	movedIt := v != nil && v.exits.byFile[e.key] != nil && v.exits.byFile[e.key].from != spotOf(e.folder, e.Place)
	mayHave := w != nil && w.name != nameHash(e.folder, e.Place) && v.lostNames[w.name] == e.id
	if !movedIt && !mayHave {
		c.noteExit(p, e)
	} else if w != nil && !w.overruled { // A person who insists has their way.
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
// a slow save, a moved file becomes the place's leaver again, as in a quick one.
func (c *Core) recallExit(p Process, f *folder, place *wire.Place) {
	v := c.viewers[p]
	if v == nil || v.exits.unfilled[spotOf(f, place)] == nil {
		return
	}
	gone := v.exits.unfilled[spotOf(f, place)]
	delete(v.exits.unfilled, gone.from)
	e, w := c.get(gone.key), v.of(gone.key)
	if w.parent() == nil || c.at(f, place) != nil || c.leaver(f, place) != nil {
		return
	}
	w.overruled = false
	if e == nil || e.Place == nil {
		c.undelete(gone, e, place)
		return
	}
	if e.Agreed == nil || e.Draft != nil || e.Unsent != nil || e.Landed != 0 {
		return
	}
	c.split(e)
	e.Place = place
	c.enqueue(e, wire.Op_MOVE)
	e.Place = nil
	c.save(e)
}

// undelete queues the deleted content ahead of the save, which then finds its name taken.
// The servers still have the blocks. e is nil if the index has forgotten the file.
func (c *Core) undelete(gone *exit, e *file, place *wire.Place) {
	if !gone.unseen {
		return
	}
	if e != nil {
		delete(c.unseen, e.key)
		c.publish(e, true) // Its deletion comes first.
	}
	c.push(gone.folder, &entry.Queued{Entry: gone.id, Op: &wire.Op{
		Id: c.newOpID(), Verb: wire.Op_WRITE, File: gone.id, Parent: noRevision, Kind: wire.Kind_FILE,
		Place: place, Attributes: gone.attributes, Content: gone.content,
	}})
}
