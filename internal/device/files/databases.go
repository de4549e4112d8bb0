package files

import (
	"os"
	"slices"

	"vouch/internal/device/programs/dbfiles"
	"vouch/internal/device/rules/database"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

func ask[T any](c *Core, f *folder, place *wire.Place, question func(database.Directory, string) T) T {
	return dbfiles.Ask(c.journals, f.shared(), place, question)
}

func (v view) UseOf(k tree.Key) (use dbfiles.Use) {
	if n := v.c.byEntry[ownKey(k)]; n != nil {
		if use.Open, use.Writable, use.Updated, use.Header = len(n.handles) > 0, n.openForWriting(), n.openForUpdate(), n.header; n.work != nil {
			use.Draft = n.work.draft
		}
	}
	return use
}

// openForUpdate reports a file that is open as a database's programs open one, to read and write.
func (n *node) openForUpdate() bool {
	return slices.ContainsFunc(n.handles, func(h *handle) bool { return h.Access() == os.O_RDWR })
}

func (c *Core) inUse(e *file) bool { return c.journals.InUse(e.view()) }

// ownerAt returns the database that a companion at a place would belong to, or nil.
func (c *Core) ownerAt(f *folder, place *wire.Place) *file {
	return c.own(c.journals.OwnerAt(f.shared(), place))
}

// isCompanion reports whether a file is one that a database keeps beside it.
func (c *Core) isCompanion(e *file) bool {
	return ask(c, e.folder, e.Place, database.Directory.IsCompanion)
}

// beside returns the entries that have the names which go with a database's place.
func (c *Core) beside(f *folder, place *wire.Place, names func(string) []string) (found []*file) {
	for _, name := range names(string(place.Name)) {
		if e := c.at(f, placeIn(place.Directory, name)); e != nil {
			found = append(found, e)
		}
	}
	return found
}

// journalOf judges the journals beside any of an inode's names.
func (c *Core) journalOf(n *node, judge func(database.Directory, string) database.Journal) (journal database.Journal) {
	for _, e := range c.entriesOf(n) {
		journal = max(journal, ask(c, e.folder, e.Place, judge))
	}
	return journal
}

// opensLockTable reports whether a program has a database open as LMDB does.
func (c *Core) opensLockTable(p Process, e *file) bool {
	if k := c.keptAt(e.folder, e.Place); k.isHeldBy(p) {
		return k.table != nil
	}
	return slices.ContainsFunc(c.beside(e.folder, e.Place, database.LockTables), func(table *file) bool {
		n := c.byEntry[table.key]
		return n != nil && n.isOpenTo(p) && ask(c, e.folder, table.Place, database.Directory.IsLockTable)
	})
}

// isReplacedDatabase reports an open that has met a database just after sync gave its name to other bytes.
func (c *Core) isReplacedDatabase(n *node, flags int) bool {
	if n.orphan.where() == nil || n.version == nil || n.work != nil {
		return false
	}
	read := func(p []byte, offset int64) (int, error) { return n.version.ReadAt(withoutFetch(c.ctx), p, offset) }
	f := database.File{Bytes: database.ReaderFunc(read), Size: int64(n.orphan.saved.GetContent().GetSize()), Writable: flags&os.O_RDWR != 0}
	return f.IsTiedToName()
}

// reviewDatabase runs before an entry is published. It reports false if the entry has left the folder's history.
func (c *Core) reviewDatabase(e *file) bool {
	if e.Kind != wire.Kind_FILE || e.Place == nil {
		return true
	}
	if !c.reviewKept(e) {
		return false
	}
	if e.Agreed != nil && (e.Unsent != nil || e.Vacated()) && c.isCompanion(e) {
		c.detach(e)
		return false
	}
	c.revisit(c.ownerAt(e.folder, e.Place))
	c.noteLateJournal(e)
	if e.Unsent == nil || e.Draft != nil {
		return true
	}
	needs := ask(c, e.folder, e.Place, func(d database.Directory, name string) bool { return d.Awaits(name, e.Saved.NeedsJournal) })
	if needs != e.Saved.NeedsJournal {
		e.Saved.NeedsJournal = needs
		c.save(e)
	}
	return true
}

// wakeDatabase has a database that waits for its programs see whether they have gone.
func (c *Core) wakeDatabase(n *node) {
	if c.releaseKept(n); len(c.incoming) == 0 {
		return
	}
	for _, e := range c.entriesOf(n) {
		for _, waiter := range []*file{e, c.ownerAt(e.folder, e.Place)} {
			if waiter != nil && (c.incoming[waiter.key].held || c.blocked[waiter.key] != nil) {
				c.revisit(waiter)
				c.wakeBlocked(waiter.key)
			}
		}
	}
}

// watchJournal lets a database follow the remote tree once its journal has gone.
func (c *Core) watchJournal(e *file, old *entry.Entry) {
	if f, place := e.folder, old.Place; !place.EqualVT(e.Place) && c.ownerAt(f, place) != nil && (len(c.incoming) > 0 || c.ownerAt(f, place).isOnlyKeptOpen()) {
		c.afterwards(func() { c.locked(func() { c.revisit(c.ownerAt(f, place)) }) })
	}
}

// clearCompanions runs before a place loses its database or gets another, on which they would do harm.
// What they hold goes to quarantine.
func (c *Core) clearCompanions(f *folder, place *wire.Place, names func(string) []string, reason string) {
	for _, e := range c.beside(f, place, names) {
		if owner := c.at(f, place); e.Agreed != nil || !c.isCompanion(e) || e.Link != 0 && owner != nil && e.Link == owner.Link {
			continue
		}
		aside := &entry.Aside{Path: c.path(e), Reason: reason}
		switch n := c.byEntry[e.key]; {
		case ask(c, f, e.Place, database.Directory.IsDisposable):
		case n != nil && n.work != nil && len(n.names) > 1: // Its draft stays under its other names.
		case n != nil && n.work != nil && n.work.draft != nil && !n.work.Ending:
			c.quarantineDraft(c.endWork(n), aside)
		default:
			c.quarantineSaved(e, aside)
		}
		c.invalidate(e, e.Place)
		c.unlink(e)
	}
}

// clearJournals runs before sync puts other bytes at a place.
func (c *Core) clearJournals(f *folder, place *wire.Place) {
	c.clearCompanions(f, place, database.Journals, "it is a journal, and another database came to take the place of its own")
}

// clearSpentJournals runs before a database that is not in use is evicted. Only its bytes show that a log has nothing to add.
func (c *Core) clearSpentJournals(e *file) {
	if ask(c, e.folder, e.Place, database.Directory.Journal) == database.Applied {
		c.clearCompanions(e.folder, e.Place, database.Companions, "its database was evicted")
	}
}

// leaveCompanions runs before sync moves or removes a file.
func (c *Core) leaveCompanions(e *file) {
	if e.Kind == wire.Kind_FILE {
		c.clearCompanions(e.folder, e.Place, database.Companions, "its database was moved or deleted elsewhere")
	}
}

// setJournalsAside runs before a draft goes to quarantine. A database takes its journals along,
// and a database whose journal goes can no longer be recovered.
func (c *Core) setJournalsAside(e *file, reason string) {
	c.clearCompanions(e.folder, e.Place, database.Companions, reason)
	if owner := c.ownerAt(e.folder, e.Place); owner != nil && owner.Draft != nil && slices.Contains(database.Journals(string(owner.Place.Name)), string(e.Place.Name)) {
		c.setRecovery(owner, entry.Recovery_UNRECOVERABLE)
	}
}

// setRecovery takes an entry with a draft, which has no node yet early in a start.
func (c *Core) setRecovery(e *file, recovery entry.Recovery) {
	e.Draft.Recovery = recovery
	c.save(e)
	if n := c.byEntry[e.key]; n != nil && n.work != nil {
		n.work.Recovery = recovery
		c.saveWork(n)
	}
}

// migrateJournal ties a hot journal that the third release left to its database, which SQLite may then recover.
func (c *Core) migrateJournal(e *file) {
	const hot = 2
	if owner := c.ownerAt(e.folder, e.Place); e.OldJournal == hot && owner != nil {
		if e.JournalOf = owner.inode(); owner.Draft != nil {
			c.setRecovery(owner, entry.Recovery_NEEDS_JOURNAL)
		}
	}
	e.OldJournal = 0
}
