package files

import "vouch/internal/device/index"

// doubt runs at the start, and decides whether the index can be trusted to describe the disk.
func (c *Core) doubt(condition index.Condition, inFlight bool) {
	if condition == index.Sound {
		return
	}
	if bodies, _ := c.store.List(); condition == index.Absent && !inFlight && len(bodies) == 0 {
		if folders, _ := c.cfg.Disk.ReadDir(filesDir); len(folders) == 0 {
			return // A new device.
		}
	}
	c.index.Put(doubtTable.key(), present)
	for _, f := range c.all {
		f.Rebuilding = true
	}
}

func (c *Core) inDoubt() bool { return c.index.Get(doubtTable.key()) != nil }

// rebuildWhenReady runs, with the core locked, at least once a second while in doubt.
func (c *Core) rebuildWhenReady() {}
