package files

import (
	"io/fs"

	"vouch/internal/device/marker"
)

// What a lost store lacks is noted only in memory, and a repair that is cut short leaves a body
// with part of its bytes. So a marker stays until all is fetched, and a start that finds it scrubs.
const lackingName = "store.lacking"

type lacking struct {
	marker.Marker
	checking bool // Wait waits for that scrub.
	failed   bool // It could not look at everything, so the next start does.
}

// loadLacking runs during recovery, with the core locked.
func (c *Core) loadLacking() {
	m, _ := marker.Load(c.cfg.Disk, lackingName)
	c.lacking = lacking{Marker: m, checking: m.Holds()}
}

// noteLacking runs before the store is linked back, which makes the marker durable.
func (c *Core) noteLacking(k key) {
	// Work in flight makes the body anew with only its own blocks, before the mirror can miss it.
	if c.lacking.Set(true); len(c.queued[k]) > 0 || c.index.Get(unsettledTable.in(k.folder, k.id)) != nil {
		c.damaged[k] = fs.ErrNotExist
	}
}

func (c *Core) findLacking() {
	err := c.until(c.ctx, func() bool { return !c.inDoubt() })
	if err == nil {
		_, err = c.Scrub(c.ctx, nil)
	}
	c.locked(func() {
		c.lacking.checking, c.lacking.failed = false, err != nil
		c.announceChange()
	})
	c.unsettled.raise()
}

// endLacking follows a round that tidied.
func (c *Core) endLacking() {
	var whole bool
	c.locked(func() {
		l := c.lacking
		whole = l.Holds() && !l.checking && !l.failed && !c.inDoubt() && c.mirror.IsRight() && len(c.damaged) == 0
	})
	if whole && c.store.SyncAll() == nil {
		c.locked(func() { c.lacking.Set(false) })
	}
}
