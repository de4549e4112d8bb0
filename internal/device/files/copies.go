package files

import (
	"context"
	"maps"

	"vouch/internal/device/database"
)

// copySettles reports whether a database that was copied in must wait longer for its journal.
func (c *Core) copySettles(e *file) bool {
	switch {
	case e.Place == nil || !c.copies.Has(e.inode()):
		return false
	case !c.hasSettled(e.key, database.Settle):
		return true
	case c.copies.StillCopying(e.inode(), c.cfg.Stopwatch()) || c.journalIsComing(e):
		delete(c.due, e.key)
		return !c.hasSettled(e.key, database.Settle)
	}
	c.copies.End(e.inode())
	return false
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
	if e != nil && c.copies.End(e.inode()) {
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
		maps.DeleteFunc(settling, func(k key, inode uint64) bool { return c.due[k].until.IsZero() || !c.copies.Has(inode) })
		return len(settling) == 0
	})
}
