package files

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"vouch/internal/device/rules/database"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/settle"
	"vouch/internal/device/rules/timings"
)

// copySettles reports whether a database that was copied in must wait longer for its journal.
func (c *Core) copySettles(e *file) bool {
	switch {
	case e.Place == nil || !c.copies.Has(e.inode()):
		return false
	case !c.hasSettled(e.key, timings.Copy):
		return true
	case c.copies.StillCopying(e.inode(), c.cfg.Stopwatch()) || c.journalIsComing(e):
		delete(c.due, e.key)
		return !c.hasSettled(e.key, timings.Copy)
	}
	c.copies.End(e.inode())
	return false
}

// lookBesideSource runs as a program writes the start of a file. Nothing waits for the answer, since another disk may hang.
func (c *Core) lookBesideSource(p Process, n *node, header []byte) {
	if header == nil {
		return
	}
	if c.isBeingReadInTransaction(header) {
		n.work.lacksJournal = true
		return
	}
	watch := c.cfg.Processes.Watch(p)
	defer watch.Close()
	w := n.work
	sources, done := watch.Sources()
	go func() {
		defer done()
		if slices.ContainsFunc(sources, func(s finished.Source) bool { return database.IsCopiedInTransaction(header, s) }) {
			c.locked(func() { c.requireJournal(n, w) })
		}
	}()
}

// isBeingReadInTransaction looks for the source among the files here, whichever step of a pipeline reads it.
func (c *Core) isBeingReadInTransaction(header []byte) bool {
	for _, h := range c.handles {
		if e := c.entryOf(h.node); e != nil && !h.Writable() && ask(c, e.folder, e.Place, func(d database.Directory, name string) bool {
			return database.IsCopiedInTransaction(header, d.Source(name))
		}) {
			return true
		}
	}
	return false
}

// requireJournal takes a draft, which may have become a save that is settling.
func (c *Core) requireJournal(n *node, w *work) {
	if w.lacksJournal = true; c.ctx.Err() != nil || n.work != nil || c.byNumber[n.id] != n {
		return
	}
	for _, e := range c.entriesOf(n) {
		if bytes.Equal(e.Unsent.GetOp(), w.Op) {
			e.Saved.NeedsJournal = true
			c.save(e)
		}
	}
}

func (c *Core) journalIsComing(e *file) bool {
	for n := range c.working {
		other := c.entryOf(n)
		if other != nil && n.work.Held == "" && other.folder == e.folder && other.Place.Directory == e.Place.Directory &&
			database.MayBecomeJournal(string(other.Place.Name), string(e.Place.Name)) {
			return true
		}
	}
	return false
}

// endCopy runs before a file is changed or loses its name, so that each save still becomes a revision.
func (c *Core) endCopy(e *file) {
	if e == nil {
		return
	}
	waiting := c.intent.AwaitedJob(e.view())
	if isUnpacked := waiting != nil && waiting.Step == settle.Unpack; c.copies.End(e.inode()) || isUnpacked {
		c.intent.EndWait(e.view())
		delete(c.due, e.key)
		c.publish(e, false)
	}
}

// awaitCopies returns once the databases that have been copied in so far are queued or held.
func (c *Core) awaitCopies(ctx context.Context) error {
	settling := map[key]uint64{}
	c.locked(func() {
		for k := range c.due {
			if e := c.get(k); e != nil && c.copies.Has(e.inode()) {
				settling[k] = e.inode()
			}
		}
	})
	return c.until(ctx, func() bool {
		maps.DeleteFunc(settling, func(k key, inode uint64) bool { return c.due[k].Until.IsZero() || !c.copies.Has(inode) })
		return len(settling) == 0
	})
}
