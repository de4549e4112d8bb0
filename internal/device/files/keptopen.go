package files

import (
	"os"
	"slices"
	"time"

	"vouch/internal/device/programs/dbfiles"
	"vouch/internal/device/rules/database"
	"vouch/internal/device/rules/plan"
	"vouch/internal/device/rules/report"
	"vouch/internal/wire"
)

// A database that is open here and unchanged keeps no revision back. It steps aside, as an entry that is only
// here. If its programs write to it, that is a save on top of the revision which they opened. Otherwise it goes when they do.

// keptDatabase is one that has stepped aside. Its holders are the programs that knew it by its old name, until they close it.
type keptDatabase struct {
	database.Kept
	directory   uint64
	node, table *node // LMDB's lock table, if any, has no name.
	pinned      []*node
	visitors    []Process // The last to have found it by its present name.
}

const maxVisitors = 64

// isOnlyKeptOpen reports such an entry while it has no save of its own.
func (e *file) isOnlyKeptOpen() bool {
	return e.KeptRevision != nil && e.Agreed == nil && e.Unsent == nil
}

// stepAside takes a database that waits for its programs, and reports whether it need no longer.
func (c *Core) stepAside(e *file) bool {
	if e.Kind != wire.Kind_FILE || c.hasOwnChanges(e) || e.AwaitsJournal() || c.intent.IsFinishing(e.shared()) || c.keptAt(e.folder, e.Place) != nil {
		return false
	}
	next := plan.Incoming(e.Entry, plan.Facts{Offline: c.isOffline(e.folder)})
	if next != plan.Replace && next != plan.Move && next != plan.Remove || !ask(c, e.folder, e.Place, database.Directory.MayStepAside) {
		return false
	}
	f, isOpen := e.folder, func(e *file) bool { return c.byEntry[e.key] != nil && len(c.byEntry[e.key].handles) > 0 }
	companions := slices.DeleteFunc(c.beside(f, e.Place, database.Companions), func(other *file) bool { return !c.isCompanion(other) })
	tables := slices.DeleteFunc(c.beside(f, e.Place, database.LockTables), func(other *file) bool {
		return !isOpen(other) || !ask(c, f, other.Place, database.Directory.IsLockTable)
	})
	if len(tables) == 0 && !isOpen(e) || len(tables) > 1 || slices.ContainsFunc(companions, func(other *file) bool { return other.Agreed != nil }) {
		return false // It would have no holder, or leave a part behind.
	}
	n, place := c.nodeOf(e), c.placeToKeep(e)
	k := &keptDatabase{Kept: database.Kept{From: string(e.Place.Name), To: string(place.Name)}, directory: place.Directory, node: n}
	f.kept = append(f.kept, k)
	k.take(n)
	for _, table := range tables {
		c.keepLockTable(k, table)
	}
	for _, companion := range companions {
		c.relocate(companion, placeIn(k.directory, k.Companion(string(companion.Place.Name))))
	}
	kept := c.add(key{f, c.newID()}, e.Kind)
	kept.Place, kept.Intended, kept.KeptRevision, kept.Saved = place, e.Place, c.parentForWriters(e), e.Saved.CloneVT()
	if kept.Saved.Coming = false; kept.KeptRevision == nil {
		kept.KeptRevision = noRevision
	}
	c.continueFrom(kept, &orphan{place: e.Place, parent: kept.KeptRevision, entry: e.id})
	c.rebind(e, kept)
	e.Lineage = uint64(n.lineage) // A lock holds across revisions.
	for _, changed := range []*file{e, kept} {
		c.invalidate(changed, changed.Place)
		c.save(changed)
	}
	return true
}

func (c *Core) placeToKeep(e *file) *wire.Place {
	for try := 1; ; try++ {
		place := placeIn(e.Place.Directory, plan.KeptName(string(e.Place.Name), try))
		if c.isFree(e.folder, place) && len(c.beside(e.folder, place, database.Companions)) == 0 {
			return place
		}
	}
}

// pin holds a node as the kernel would, while there are holders. The kernel forgets one whose name it has dropped as soon as that is closed.
func (k *keptDatabase) pin(n *node) {
	if k != nil && n != nil && !slices.Contains(k.pinned, n) {
		n.lookups++
		k.pinned = append(k.pinned, n)
	}
}

// take makes holders of all who have a node open.
func (k *keptDatabase) take(n *node) {
	n.kept = k
	k.pin(n)
	for _, h := range n.handles {
		h.kept = k
	}
}

// keepLockTable leaves an empty one for the newer revision.
func (c *Core) keepLockTable(k *keptDatabase, table *file) {
	k.table = c.byEntry[table.key]
	k.take(k.table)
	_ = c.openBytes(k.table)         // If that fails, so will its reads.
	k.table.lingerUntil = time.Now() // No time ends it.
	if c.invalidate(table, table.Place); table.Saved == nil {
		c.unlink(table)
	} else {
		c.disown(table)
		c.save(table)
	}
}

func (k *keptDatabase) hasHolder(matches func(Process) bool) bool {
	holds := func(h *handle) bool { return h.kept == k && matches(h.Opener) }
	return slices.ContainsFunc(k.node.handles, holds) || k.table != nil && slices.ContainsFunc(k.table.handles, holds)
}

func (k *keptDatabase) isHeldBy(p Process) bool {
	return k != nil && k.hasHolder(func(holder Process) bool { return holder == p })
}

// turnsAway reports an open that came by the old name too late. Its program would look for companions beside the newer revision.
func (k *keptDatabase) turnsAway(p Process, flags int) bool {
	return k != nil && flags&os.O_WRONLY == 0 && !k.isHeldBy(p) && !slices.Contains(k.visitors, p)
}

// noteLookup hears by which name a program has found it.
func (k *keptDatabase) noteLookup(p Process, byPresentName bool) {
	if k.visitors = slices.DeleteFunc(k.visitors, func(other Process) bool { return other == p }); byPresentName {
		k.visitors = append(k.visitors[max(0, len(k.visitors)-maxVisitors):], p)
	}
}

// keptAt returns the kept database that is at a place, or has a companion there, while it has holders.
func (c *Core) keptAt(f *folder, place *wire.Place) *keptDatabase {
	for _, k := range f.kept {
		if name := string(place.GetName()); k.directory == place.GetDirectory() && (name == k.To || slices.Contains(database.Companions(k.To), name)) {
			return k
		}
	}
	return nil
}

// isKeptForOthers reports whether taking a name away would lose what other programs go on to commit.
func (c *Core) isKeptForOthers(p Process, e *file) bool {
	if e == nil {
		return false
	}
	k := c.keptAt(e.folder, e.Place)
	return k != nil && !k.isHeldBy(p)
}

// meantBy returns the name that a program means by one. If it means a kept database or its lock table, it also returns that.
func (c *Core) meantBy(p Process, directory Node, name string) (string, *node) {
	f := c.folderOf(directory)
	if f == nil {
		return name, nil
	}
	for _, k := range f.kept {
		switch {
		case !slices.Contains(c.byNumber[directory].names, k.directory) || !k.isHeldBy(p):
		case name == k.From:
			return name, k.node
		case slices.Contains(database.LockTables(k.From), name):
			return name, k.table
		case k.Companion(name) != name:
			return k.Companion(name), nil
		}
	}
	return name, nil
}

// dependsOnProgram reports whether the core must hear who looks a node up.
func (c *Core) dependsOnProgram(n *node) bool {
	isDetoured := !n.folder.detours.IsEmpty() && n.folder.detours.Covers(c.stepTo(n), n.kind == wire.Kind_FILE)
	return isDetoured || n.kept != nil || slices.ContainsFunc(n.folder.kept, func(k *keptDatabase) bool {
		return slices.ContainsFunc(c.entriesOf(n), func(e *file) bool {
			return e.Place.GetDirectory() == k.directory && k.Covers(string(e.Place.GetName()))
		})
	})
}

// releaseKept runs as a handle of a node ends.
func (c *Core) releaseKept(n *node) {
	f, k := n.folder, n.kept
	for _, freed := range f.detours.End(n.id, n.isOpenTo) {
		c.unpin(c.byNumber[freed])
	}
	if e := c.entryOf(n); e != nil && dbfiles.MayBeOne(e.Entry) {
		c.revisit(c.ownerAt(f, e.Place))
	}
	if k == nil {
		return
	}
	c.revisit(c.entryOf(k.node))
	i := slices.Index(f.kept, k)
	if i < 0 || k.hasHolder(func(Process) bool { return true }) {
		return
	}
	f.kept = slices.Delete(f.kept, i, i+1)
	for _, held := range k.pinned {
		c.unpin(held)
	}
}

func (c *Core) unpin(n *node) {
	n.lookups, n.lingerUntil = n.lookups-1, time.Time{}
	c.letGo(n)
}

// reviewKept runs before an entry is published, and reports whether it still has a name.
func (c *Core) reviewKept(e *file) bool {
	switch {
	case e.KeptRevision != nil && e.Agreed != nil:
		e.KeptRevision = nil
		c.saveQuietly(e)
	case !e.isOnlyKeptOpen() || e.Draft != nil || c.keptAt(e.folder, e.Place) != nil || c.inUse(e):
	case slices.ContainsFunc(c.beside(e.folder, e.Place, database.Companions), func(companion *file) bool { return companion.Draft != nil }):
	case e.Intended == nil: // Somebody has renamed it to keep it.
		e.KeptRevision = nil
		c.noteSave(e, e.Saved, c.newOpID(), nil, nil)
	default:
		c.leaveCompanions(e)
		c.withdraw(e)
		return false
	}
	return true
}

func (c *Core) reportKept(s *report.Status) {
	for _, f := range c.all {
		for _, k := range f.kept {
			s.AddUnsynced(c.pathAt(f, placeIn(k.directory, k.From)),
				"a newer revision is waiting for the programs that had this database open. Until they close it they have %q, and their changes may become a conflict copy", k.To)
		}
	}
}
