package files

import (
	"errors"

	"vouch/internal/device/content"
	"vouch/internal/device/entry"
)

// freeInHaste makes room on a disk too full to record that files were deleted,
// which would otherwise stay full for good.
func (c *Core) freeInHaste(garbage []uint64) {
	c.locked(func() {
		for _, t := range c.tracked { // Applied or not: that too may be waiting for room.
			if !t.retired && t.ops == 0 && len(t.holders) == 0 {
				t.retired, c.spent[t] = true, struct{}{}
				t.version.Retire()
			}
		}
	})
	c.removeGarbage(garbage)
	_ = c.store.SyncAll() // A link that outlived its body would look like a stray. This needs no room.
	c.store.FreeNow()
}

func (c *Core) tidy(garbage []uint64) error {
	var spent []*tracked
	c.locked(func() {
		for t := range c.spent {
			spent = append(spent, t)
		}
	})
	err := errors.Join(c.index.Sync(), c.index.Check())
	if c.advanceAnchor(true); err == nil && c.mirror.NeedsSync() {
		err = c.store.SyncAll()
	}
	if err != nil {
		return err
	}
	inChunks(c, spent, func(t *tracked) {
		if !t.retired && t.ops > 0 {
			delete(c.spent, t) // A rename has queued it again.
		} else if !t.retired {
			t.retired = true
			t.version.Retire()
		}
	})
	c.removeGarbage(garbage)
	if err := c.store.Tidy(); err != nil {
		return err
	}
	inChunks(c, spent, func(t *tracked) {
		if t.retired {
			c.editHolders(t, func(stored *entry.Stored) { stored.Version = 0 })
			delete(c.spent, t)
			delete(c.tracked, uint64(t.version.ID()))
		}
	})
	inChunks(c, garbage, func(body uint64) { c.index.Delete(garbageTable.key(body)) })
	c.mirror.Synced()
	c.locked(c.freeMaps)
	var calm bool
	c.locked(func() { calm = len(c.tracked) == 0 })
	if calm {
		c.index.Pack()
	}
	return nil
}

func (c *Core) removeGarbage(bodies []uint64) {
	inChunks(c, bodies, func(body uint64) {
		if c.index.Get(garbageTable.key(body)) != nil && c.index.Get(asideTable.key(body)) == nil {
			c.store.Remove(content.ID(body))
		}
	})
}
