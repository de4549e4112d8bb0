package files

import (
	"os"
	"slices"
	"syscall"

	"vouch/internal/device/rules/database"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/store/content"
)

// This file says what the databases beside a draft mean for it.

// askJournals runs before each edit, and completes its description.
func (c *Core) askJournals(p Process, h *handle, change edit, described held.Edit) held.Edit {
	w := h.node.work
	if w.baseSize == 0 && h.Flags&os.O_APPEND == 0 {
		c.copies.NoteWrite(h.Opener, c.cfg.Stopwatch())
	}
	if change.offset == 0 && p != 0 && h.Access() == os.O_WRONLY {
		c.lookBesideSource(p, h.node, database.HeaderOf(change.data))
	}
	begins := change.offset == 0 && database.BeginsJournal(change.data)
	if begins || change.empties || w.MayBeJournaled() {
		for _, e := range c.entriesOf(h.node) {
			described.InTransaction = described.InTransaction || described.ReadWrite && ask(c, e.folder, e.Place, database.Directory.InTransaction)
			described.CopiesOnWrite = described.CopiesOnWrite || p != 0 && !change.empties && c.opensLockTable(h.Opener, e)
			if begins {
				c.claimJournal(e)
			} else if change.empties && !w.Journals(described) {
				c.disclaimJournals(e)
			}
		}
	}
	return described
}

// claimJournal runs as a journal gets its header. SQLite has the database open then, and a copying tool
// does not. If the database still needs an earlier journal, it has now gone on without that.
func (c *Core) claimJournal(journal *file) {
	var inode uint64
	if owner := c.ownerAt(journal.folder, journal.Place); owner != nil && c.byEntry[owner.key] != nil && c.byEntry[owner.key].openForWriting() {
		if inode = owner.inode(); owner.Draft.GetRecovery() == entry.Recovery_NEEDS_JOURNAL {
			c.setRecovery(owner, entry.Recovery_UNRECOVERABLE)
		}
	}
	if journal.JournalOf != inode {
		journal.JournalOf = inode
		c.save(journal)
	}
}

// disclaimJournals runs as a database is overwritten: the inode stays, but its journals are no longer for these bytes.
func (c *Core) disclaimJournals(e *file) {
	for _, journal := range c.beside(e.folder, e.Place, database.Journals) {
		if journal.JournalOf != 0 {
			journal.JournalOf = c.newID()
			c.save(journal)
		}
	}
}

// noteOpening runs before a file is opened.
func (c *Core) noteOpening(h *handle) error {
	n, e := h.node, c.entryOf(h.node)
	if c.noteReader(h); e == nil || !h.Writable() {
		return nil
	}
	if h.Flags&(os.O_TRUNC|os.O_APPEND) == 0 && n.work != nil && n.work.RefusesEdits() {
		return syscall.EDQUOT
	}
	if h.Flags&os.O_TRUNC != 0 || slices.ContainsFunc(n.handles, func(other *handle) bool { return other != h && other.Writable() }) {
		return nil
	}
	opening := held.Opening{NeedsJournal: n.work == nil && e.AwaitsJournal() || e.Draft.GetRecovery() == entry.Recovery_NEEDS_JOURNAL}
	if h.Access() == os.O_RDWR {
		opening.Journal = c.journalOf(n, database.Directory.Journal)
	}
	if !opening.Matters() {
		return nil
	}
	if n.work == nil {
		c.endCopy(e)
		if err := c.startDraft(n, false); err != nil {
			return err
		}
	}
	n.work.NoteOpening(opening)
	c.saveWork(n)
	return nil
}

// hasHotJournal reports whether a draft is incomplete without a journal.
func (c *Core) hasHotJournal(n *node) bool {
	if n.openForWriting() {
		return n.work.Lacks(c.journalOf(n, database.Directory.LiveJournal))
	}
	return n.work.Lacks(c.journalOf(n, database.Directory.Journal))
}

// noteFinished runs as a draft becomes a save.
func (c *Core) noteFinished(n *node, w *work, version *content.Version, stored *entry.Stored) {
	if c.intent.NoteMaker(n.inode, w.Recovery == entry.Recovery_JOURNALED); w.Recovery == entry.Recovery_UNRECOVERABLE && w.Held == "" {
		read := func(p []byte, offset int64) (int, error) { return version.ReadAt(withoutFetch(c.ctx), p, offset) }
		saved := &database.File{Bytes: database.ReaderFunc(read), Size: int64(stored.Content.Size), Inode: n.inode}
		c.copies.NoteSave(saved, w.Opener, c.cfg.Stopwatch())
	}
	stored.NeedsJournal = w.lacksJournal && (w.Held == "" || w.Appended) // Any other hold was ended by SQLite, or by a person.
	if e := c.entryOf(n); w.Appended && e != nil {
		stored.Resumed = true
		c.notify(c.path(e), "it was unfinished, and was released when the same program came back and appended to it. Check it where the two parts meet; `vouch log` marks the revision")
	}
}
