package files

import (
	"fmt"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/order"
	"vouch/internal/device/rules/plan"
	"vouch/internal/wire"
)

func (o *orphan) where() *wire.Place {
	if o == nil {
		return nil
	}
	return o.place
}

// takeNameBack undoes the replacement of a node that is about to be written, if its name has gone back to
// that revision or still could. Offline, the name would otherwise show what this save has replaced.
func (c *Core) takeNameBack(n *node) {
	e := c.get(key{n.folder, n.orphan.entry})
	if !c.mayShowAgain(e, n.orphan) {
		return
	}
	if isComing(e) {
		c.goBack(e)
	} else {
		c.retireNode(e)
		c.invalidate(e, e.Place)
	}
	e.Inode, e.Lineage = n.inode, uint64(n.lineage)
	n.orphan, n.names, c.byEntry[e.key] = nil, []uint64{e.id}, n
	c.cfg.Kernel.InvalidateAttributes(n.id)
	c.setDefeat(e.key, [][]byte{e.Agreed.Parent})
	c.save(e)
}

// noteLostName runs before sync moves an entry.
func (c *Core) noteLostName(n *node, e *file) {
	if winner := c.get(key{e.folder, e.ConflictOf}); winner != nil && winner.Remote.GetPlace().EqualVT(e.Place) {
		for _, h := range n.handles {
			if h.Use != nil {
				n.byLostName = append(n.byLostName, h.Use)
			}
		}
	}
}

// showUnderLostName runs before a conflict copy takes a save that was made by its old name. If that name has gone back
// to what the save replaces, or still could, the save takes its place there too.
func (c *Core) showUnderLostName(copied *file, saved *entry.Stored) {
	e := c.get(key{copied.folder, copied.ConflictOf})
	if !e.exists() || !c.mayShowAgain(e, &orphan{place: e.Place, saved: copied.Saved}) {
		return
	}
	shown := saved.CloneVT()
	if isComing(e) {
		shown.Parent = besideCopy
		e.Earlier = append(e.Earlier, shown)
	} else {
		c.retireNode(e)
		c.invalidate(e, e.Place)
		e.Earlier = append(e.Earlier, e.keepForFallback()...)
		e.Saved, e.Agreed = shown, &entry.Agreed{Parent: besideCopy, Place: e.Place}
	}
	c.save(e)
}

// mayShowAgain reports whether an orphan is a file's last whole revision, and no program here has a claim on a later one.
func (c *Core) mayShowAgain(e *file, lost *orphan) bool {
	if !e.exists() || !e.Alive() || !e.Place.EqualVT(lost.place) || e.Agreed == nil || e.Link != 0 || c.hasOwnChanges(e) || c.intent.IsFinishing(e.shared()) {
		return false
	}
	if n := c.byEntry[e.key]; n != nil && (n.openForWriting() || isComing(e) && len(n.handles) > 0) || isComing(e) && !order.MayGoBack(e.Entry) {
		return false
	}
	whole := e.LastWhole()
	return whole != nil && entry.SameContent(whole.Content, lost.saved.GetContent()) && !entry.SameContent(whole.Content, e.Remote.Content)
}

// adoptOrphan finds a name for a node that is written after a remote revision
// replaced it. The servers make its save a conflict copy, under a name of theirs.
func (c *Core) adoptOrphan(n *node) {
	e := c.addInStead(n, n.orphan)
	e.Lineage = c.newID() // The old one stays with the name.
	n.orphan, n.names, n.lineage = nil, []uint64{e.id}, Lineage(e.Lineage)
	c.save(e)
	c.invalidate(e, e.Place)
}

// addInStead makes the entry that a node has in the stead of one that it lost. The caller lists it among the node's names.
func (c *Core) addInStead(n *node, lost *orphan) *file {
	place := lost.place
	if !c.get(key{n.folder, place.Directory}).exists() { // It waits at the top until its save has brought the directory back.
		place = placeIn(wire.RootDirectory, string(place.Name))
	}
	e := c.add(key{n.folder, c.newID()}, n.kind)
	e.Place, e.Intended, e.Inode = c.freePlace(n.folder, place), lost.place, n.inode
	c.continueFrom(e, lost)
	c.intent.NoteFormerPath(n, lost.place, c.cfg.Kernel.Fence())
	c.byEntry[e.key] = n
	return e
}

// freePlace returns place, or one beside it with a conflict name, that nothing has or has just left.
func (c *Core) freePlace(f *folder, place *wire.Place) *wire.Place {
	note := fmt.Sprintf("conflict from %s %s", wire.Copier(c.cfg.User(), c.cfg.Device), c.cfg.Clock().Format("2006-01-02 150405"))
	free := place
	for i := 1; c.at(f, free) != nil || c.leaver(f, free) != nil; i++ {
		free = placeIn(place.Directory, plan.Suffixed(string(place.Name), fmt.Sprint(note, " ", i)))
	}
	return free
}
