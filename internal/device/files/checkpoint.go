package files

import (
	"cmp"
	"errors"

	"vouch/internal/device/rules/database"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
)

// applyLeftLog runs as a handle ends, on a database or its log. The commits that
// programs leave in a log are a finished save, unless the last one to have it open was killed.
func (c *Core) applyLeftLog(h *handle, verdict finished.Verdict) {
	e := c.entryOf(h.node)
	if e == nil || !h.Writable() {
		return
	}
	h.node.leftOnPurpose = verdict.Outcome == finished.Finished
	if e.JournalOf != 0 {
		e = cmp.Or(c.ownerAt(e.folder, e.Place), e)
	}
	log := c.at(e.folder, placeIn(e.Place.Directory, database.Log(string(e.Place.Name))))
	if log == nil {
		return
	}
	c.keptAt(e.folder, e.Place).pin(c.byEntry[log.key])
	if n := c.byEntry[log.key]; n != nil && n.leftOnPurpose && !n.openForWriting() {
		c.review(func() { _ = c.withNode(e.key, c.checkpoint) }) // If that fails, it stays held.
	}
}

// checkpoint writes a log's commits into its database, as SQLite would have. A connection that
// opens meanwhile reads those pages from the log, and cannot write to the database until this is done.
func (c *Core) checkpoint(n *node) error {
	var change *database.Checkpoint
	var w *work
	n.writing.Lock()
	c.locked(func() {
		e := c.entryOf(n)
		if e == nil || e.AwaitsJournal() || n.work != nil && n.work.Recovery == entry.Recovery_UNRECOVERABLE {
			return
		}
		if change = ask(c, e.folder, e.Place, database.Directory.Checkpoint); change != nil && (n.work != nil || c.startDraft(n, false) == nil) {
			w = n.work
			w.NoteCheckpoint()
			c.renewOp(w)
			c.noteChange(w)
			c.saveWork(n)
		}
	})
	if w == nil {
		n.writing.Unlock()
		return nil
	}
	err := change.Apply(c.ctx, w.draft)
	if err != nil {
		c.locked(func() {
			c.noteFailure(n, nil, w, edit{}, err)
			w.NoteLeft(database.Own)
		})
	}
	n.writing.Unlock()
	c.cfg.Kernel.InvalidateNode(n.id)
	return errors.Join(err, c.conclude(n, false))
}
