package files

import (
	"vouch/internal/device/files/kernelcache"
	"vouch/internal/wire"
)

// These warn the kernel of changes until done is called. The core is not locked.

func (c *Core) expect(fill func(*kernelcache.List)) (done func()) {
	list := &kernelcache.List{Core: view{c}}
	c.locked(func() { fill(list) })
	return c.cfg.Kernel.Expect(list.Items)
}

func (c *Core) expectUpdate(update *wire.Update) (done func()) {
	return c.expect(func(list *kernelcache.List) {
		f := c.folderWithID(update.Folder)
		for _, revision := range update.Revisions {
			// In a rebuild, lookups wait for the update with their directories locked. A change of this device's shows already.
			if k := (key{f, revision.File}); f != nil && !f.Rebuilding && (len(c.queued[k]) == 0 || revision.Device != c.cfg.Device) {
				list.Revision(k.shared(), revision)
			}
		}
	})
}

func (c *Core) expectBacklog() (done func()) {
	return c.expect(func(list *kernelcache.List) {
		for k := range c.incoming {
			list.Behind(k.shared())
		}
	})
}

func (c *Core) expectSnapshot(f *folder) (done func()) {
	return c.expect(func(list *kernelcache.List) {
		for k := range c.byEntry {
			if k.folder == f && !f.Rebuilding {
				list.Whole(k.shared())
			}
		}
	})
}
