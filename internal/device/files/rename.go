package files

import (
	"cmp"
	"syscall"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/order"
	"vouch/internal/device/rules/settle"
	"vouch/internal/wire"
)

// Rename moves a name. It fails with EXDEV between folders.
func (c *Core) Rename(p Process, from Node, fromName string, to Node, toName string, mode RenameMode) error {
	c.decideBeforeName(0, from, fromName)
	c.decideBeforeName(0, to, toName)
	c.mu.Lock()
	defer c.unlock()
	if from == Root {
		return syscall.EPERM
	} else if err := c.awaitNamesToMove(from, fromName, to, toName); err != nil {
		return err
	}
	stumps := c.stumpsInRename(from, fromName, to, toName, mode)
	if c.fallbackAt(from, fromName) != nil {
		return syscall.EXDEV // So that it is copied.
	}
	e, err := c.child(from, fromName)
	if err != nil {
		return err
	}
	newParent, place, err := c.target(to, toName)
	if err != nil {
		return err
	}
	oldParent, occupant := c.parent(e), c.at(newParent.folder, place)
	switch {
	case newParent.folder != e.folder:
		c.moves().Refuse(e.view(), newParent.folder.shared(), place, c.intent.Program(p).Run(), e.isPrivate() && c.rules.Renaming(e.view(), place).Frees())
		return syscall.EXDEV
	case occupant != nil && mode == NoReplace:
		return syscall.EEXIST
	case occupant == nil && mode == Exchange:
		return syscall.ENOENT
	case c.isKeptForOthers(p, e), c.isKeptForOthers(p, occupant):
		return syscall.EBUSY
	case occupant == e, occupant != nil && e.Link != 0 && e.Link == occupant.Link:
		return nil
	}
	if err := c.movable(e, newParent); err != nil {
		return err
	}
	switch {
	case occupant == nil:
	case mode == Exchange:
		err = c.movable(occupant, oldParent)
	case c.within(oldParent, occupant):
		err = syscall.ENOTEMPTY
	default:
		err = c.removable(occupant, e.isDir())
	}
	if err == nil {
		err = c.holdOnItsWayOut(e, place)
	}
	if err == nil {
		err = c.holdStumps(stumps)
	}
	if err != nil {
		return err
	}
	if c.isReliedOn(e) {
		c.enqueue(e, wire.Op_MOVE)
	}
	if c.keepFallback(e); mode == Exchange {
		c.keepFallback(occupant)
	} else if occupant != nil {
		c.keepBothRevisions(occupant)
	}
	c.aftermath.Renamed(finished.ID(p), e.inode())
	c.touch(oldParent)
	c.touch(newParent)
	if c.noteRename(p, e, place); mode == Exchange {
		c.noteRename(p, occupant, e.Place)
		c.exchange(p, e, occupant)
		return nil
	}
	if !c.keepsRefresh(p, e, occupant) {
		c.move(p, e, place)
	}
	return nil
}

// exchange swaps two names. Files of one kind swap their contents, since history follows
// the name. Anything else takes three moves, which order.Commit keeps in one commit.
func (c *Core) exchange(p Process, e, other *file) {
	// The one that moves aside is judged as a new file. That suits no saved file, held file or conflict copy.
	if e.ConflictOf == other.id || e.strandsSave() || !other.strandsSave() && !settle.IsTemporary(string(e.Place.Name)) && (other.Agreed == nil || settle.IsTemporary(string(other.Place.Name))) {
		e, other = other, e
	}
	origin, place, aside := e.Place, other.Place, placeIn(e.Place.Directory, order.AsideName(e.id))
	defer c.intent.Park(p, e.view(), other.view(), aside, c.voidDeletion, func() {
		c.noteLeaver(p, e)
		e.Place = aside
		c.save(e)
	})()
	c.move(p, other, origin)
	c.move(p, c.at(e.folder, aside), place)
	if e.Agreed.GetPlace().EqualVT(aside) {
		c.publish(e, true)
	}
}

// move puts e's inode at a place, in the stead of whatever is there.
func (c *Core) move(p Process, e *file, place *wire.Place) {
	m := c.intent.BeginMove(p, e.view(), place, c.voidDeletion)
	if c.noteLeaver(p, e); m.IsStaleBackup(e.view()) { // It gets a copy, and the file comes back.
		c.voidDeletion(e.shared())
		e = c.split(e)
		e.MarkAsCopy()
	}
	if occupant := c.at(e.folder, place); occupant != nil {
		if occupant.Vacated() {
			c.publish(occupant, true) // Its history has come to this name, and goes on here.
			occupant = c.at(e.folder, place)
		}
		if occupant.Kind != e.Kind {
			c.guardDeletion(p, occupant)
		} else if occupant.Agreed == nil {
			c.moves().Pass(occupant.shared(), e.id)
		}
		c.noteLeaver(p, occupant)
		c.linger(occupant)
		c.unlink(occupant)
	}
	if c.staysPrivateAt(e, place) {
		c.endHistoryAt(e.folder, place)
	}
	var heir *file
	var replacesEqual bool
	isSave := m.EndsSave(e.view())
	if leaver := c.leaver(e.folder, place); leaver != nil && leaver != e {
		// A directory keeps its id, which its children name. A file that replaces its equal becomes
		// a new one: under either old id, what is done to a seeming duplicate elsewhere would hit the only copy.
		replacesEqual = !isSave && e.Agreed != nil && e.Saved != nil && leaver.Place == nil && leaver.Saved != nil &&
			entry.SameContent(e.Saved.Content, leaver.Saved.Content)
		if e.isDir() || replacesEqual {
			c.publish(leaver, true)
		} else {
			heir = c.reclaim(p, e.folder, place, e.Kind)
		}
	}
	c.supersede(e)
	c.stampInode(e)
	if e.Saved != nil && !e.isDir() {
		e.Saved.CtimeNs = c.now()
	}
	judged := m.Place(e.view(), heir.view())
	if heir != nil {
		defer c.passOn(e.key)
		c.keepStranded(heir, e)
		if heir.Saved != nil && e.strandsSave() {
			defer c.undoDeletion(e.key)
		}
		if e.Agreed != nil && m.HeldTheirs() || e.strandsSave() { // A save that fills its name next is built on what it holds.
			e = c.split(e)
		}
		e.Place, heir.Place = nil, place
		c.save(e)
		c.transfer(e, heir, judged)
	} else {
		if e.strandsSave() && (replacesEqual || c.mayPutDraftInPlace(e, place)) {
			defer c.undoDeletion(e.key)
			e = c.split(e)
		} else if replacesEqual && !e.isDir() || c.putsDraftInPlace(e, place) {
			e = c.split(e)
		}
		e.Place, e.Intended, e.Refused, e.Continues = place, nil, "", 0
		c.placeSave(e, judged)
		m.Renamed(e.view())
		c.save(e)
	}
	m.End(cmp.Or(heir, e).view())
	if e.Vacated() && (heir != nil || m.Evidence.Step == settle.Backup || !c.leavesSync(e, place)) {
		c.noteStep(e, m.Mover, m.Evidence)
	}
	if heir == nil {
		if m.Evidence.Step == settle.Backup {
			e.UnsyncedIn = new(c.cfg.Boot) // Should its new name be ignored.
		}
		isTakenBack := e.Vacated() && e.Remote == nil && m.Evidence.Step != settle.Backup && c.leavesSync(e, place)
		c.publish(e, replacesEqual || isTakenBack)
	}
}
