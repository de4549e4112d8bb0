package files

import (
	"vouch/internal/device/entry"
	"vouch/internal/wire"
)

// cachedOf lists what the kernel may have cached that an update will change. The core is not locked.
func (c *Core) cachedOf(update *wire.Update) (cached []Cached) {
	c.mu.Lock()
	defer c.unlock()
	f := c.folderWithID(update.Folder)
	if f == nil || f.Rebuilding { // Lookups wait for the update then, with their directories locked.
		return nil
	}
	add := func(id uint64, name []byte, isFile bool) {
		if n := c.byEntry[key{f, id}]; n != nil {
			cached = append(cached, Cached{Node: n.id, Name: string(name), IsFile: isFile})
		}
	}
	for _, revision := range update.Revisions {
		k := key{f, revision.File}
		if len(c.queued[k]) > 0 && revision.Device == c.cfg.Device {
			continue // It shows this device's own change for now.
		}
		add(k.id, nil, false)
		e := c.get(k)
		moves := !e.exists() || !e.Place.EqualVT(revision.Place)
		if moves && !revision.Deleted {
			add(revision.Place.GetDirectory(), revision.Place.GetName(), false)
		}
		if e.exists() && (moves || revision.Deleted || !entry.SameContent(e.Saved.GetContent(), revision.Content)) {
			add(e.Place.GetDirectory(), e.Place.GetName(), !e.isDir())
		}
	}
	return cached
}
