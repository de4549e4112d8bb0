package files

import (
	"os"
	"slices"
	"syscall"

	"vouch/internal/device/content"
	"vouch/internal/device/database"
	"vouch/internal/device/entry"
	"vouch/internal/device/finished"
	"vouch/internal/device/held"
)

// This file tells package held what programs do to a draft.

func (h *handle) describe(change edit) held.Edit {
	kind := held.Allocate
	switch {
	case change.data != nil:
		kind = held.Write
	case change.empties:
		kind = held.Empty
	case change.offset == change.end:
		kind = held.Resize
	}
	return held.Edit{
		Kind: kind, Span: held.Span{Start: change.offset, End: change.end}, Size: h.node.work.draft.Size(),
		ReadWrite: h.access() == os.O_RDWR, AddsOnly: h.flags&os.O_APPEND != 0, Continues: h.wrote, Alone: !h.node.beingWritten(),
	}
}

// noteEdit runs before each edit, and reports whether the index must learn of it.
func (c *Core) noteEdit(p Process, h *handle, change edit) bool {
	w, described := h.node.work, h.describe(change)
	if h.use != nil {
		w.lastUse = h.use
		if described.Writer = h.use.Writer(finished.ID(p)); h.use.byIgnoredName {
			described.Writer += "/ignored" // So that its append by the other name releases nothing.
		}
	}
	w.plain = w.plain || p != 0 && change.data != nil
	w.opener, h.written = h.opener, h.written.With(described.Span)
	if w.baseSize == 0 && h.flags&os.O_APPEND == 0 {
		c.copies.NoteWrite(h.opener, c.cfg.Stopwatch())
	}
	if change.offset == 0 && p != 0 && h.access() == os.O_WRONLY {
		c.lookBesideSource(p, h.node, database.HeaderOf(change.data))
	}
	begins := change.offset == 0 && database.BeginsJournal(change.data)
	if begins || change.empties || w.MayBeJournaled() {
		for _, e := range c.entriesOf(h.node) {
			described.InTransaction = described.InTransaction || described.ReadWrite && ask(c, e.folder, e.Place, database.Directory.InTransaction)
			described.CopiesOnWrite = described.CopiesOnWrite || p != 0 && !change.empties && c.opensLockTable(h.opener, e)
			if begins {
				c.claimJournal(e)
			} else if change.empties && !w.Journals(described) {
				c.disclaimJournals(e)
			}
		}
	}
	return w.NoteEdit(described)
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
	if e == nil || !h.writable() {
		return nil
	}
	if h.flags&(os.O_TRUNC|os.O_APPEND) == 0 && n.work != nil && n.work.RefusesEdits() {
		return syscall.EDQUOT
	}
	if h.flags&os.O_TRUNC != 0 || slices.ContainsFunc(n.handles, func(other *handle) bool { return other != h && other.writable() }) {
		return nil
	}
	opening := held.Opening{NeedsJournal: n.work == nil && e.AwaitsJournal() || e.Draft.GetRecovery() == entry.Recovery_NEEDS_JOURNAL}
	if h.access() == os.O_RDWR {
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

// noteLeaving runs when a handle that could write to a draft has ended.
func (c *Core) noteLeaving(h *handle, verdict finished.Verdict) {
	n, w := h.node, h.node.work
	if verdict.Outcome != finished.Cut {
		w.NoteSave(h.written)
	}
	if w.Recovery == entry.Recovery_JOURNALED && !n.openForWriting() {
		w.NoteLeft(c.journalOf(n, database.Directory.Journal))
		c.saveWork(n)
	}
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
	if w.Recovery == entry.Recovery_UNRECOVERABLE && w.Held == "" {
		read := func(p []byte, offset int64) (int, error) { return version.ReadAt(withoutFetch(c.ctx), p, offset) }
		saved := &database.File{Bytes: database.ReaderFunc(read), Size: int64(stored.Content.Size), Inode: n.inode}
		c.copies.NoteSave(saved, w.opener, c.cfg.Stopwatch())
	}
	if w.Truncated || w.Held != "" {
		c.unheld.Remove(n.inode)
	}
	if w.isUnheld && w.Held == "" {
		c.unheld.Add(n.inode, struct{}{})
	}
	stored.NeedsJournal = w.lacksJournal && (w.Held == "" || w.Appended) // Any other hold was ended by SQLite, or by a person.
	if e := c.entryOf(n); w.Appended && e != nil {
		stored.Resumed = true
		c.notify(c.path(e), "it was unfinished, and was released when the same program came back and appended to it. Check it where the two parts meet; `vouch log` marks the revision")
	}
}
