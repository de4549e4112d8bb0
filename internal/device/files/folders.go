package files

import (
	"encoding/binary"
	"fmt"
	"path"
	"slices"

	"vouch/internal/device/programs/detour"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/order"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/rules/plan"
	"vouch/internal/device/sync/locks"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/mirror"
	"vouch/internal/wire"
)

// folder is one shared folder. Its Id never changes.
type folder struct {
	*entry.Folder
	names uint64 // How many files, directories and links it has here.
	view  tree.Folder
	// vacated holds the names that files have left, by directory, until an op says so.
	vacated tree.Names

	kept    []*keptDatabase // Those that have holders.
	detours detour.Set

	// wasAway holds from a start, a pause or an outage until the ignore rules have been heard.
	wasAway     bool
	placing     order.Placing
	stopCatchUp func() // Not nil while hearRules runs.
	moves
	locks *locks.Table // To read. The core's locks.Guard changes it.

	queue *outbox.Queue[*op]

	resent    uint64 // The last position in the queue once lost work had been put first.
	lostUpTo  uint64 // The last position in the queue when the servers turned out to have lost its history.
	shownUpTo uint64 // The last revision that shows for good, and so may be a marker for any before it.
}

type folders struct {
	all   []*folder      // Only ever appended to.
	views []*tree.Folder // The same, as the parts see them.
	byID  map[uint64]*folder
}

func (c *Core) newFolder(stored *entry.Folder, slot uint64) *folder {
	f := &folder{Folder: stored, vacated: tree.Names{}}
	f.view = tree.Folder{Folder: stored, Slot: slot, Owner: f}
	f.locks = c.locks.Table(f.shared())
	c.quarantine.NameFolder(f.Id, f.Name)
	c.all, c.views, c.byID[f.Id] = append(c.all, f), append(c.views, f.shared()), f
	return f
}

func (f *folder) root() key { return key{f, wire.RootDirectory} }

func (f *folder) noteVacated(id uint64, before, after *wire.Place) { f.vacated.Move(id, before, after) }

// leaver returns the entry that has left a place without an op saying so yet, or nil.
func (c *Core) leaver(f *folder, place *wire.Place) *file {
	if id, ok := f.vacated[place.Directory][string(place.Name)]; ok {
		return c.get(key{f, id})
	}
	return nil
}

func (c *Core) folderWithID(id uint64) *folder { return c.byID[id] }

func (c *Core) folderNamed(name string) *folder {
	if i := slices.IndexFunc(c.all, func(f *folder) bool { return f.Name == name }); i >= 0 {
		return c.all[i]
	}
	return nil
}

// allFolders is for callers that have not locked the core.
func (c *Core) allFolders() []*folder {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clip(c.all)
}

func (c *Core) saveFolder(f *folder) {
	value, _ := f.MarshalVT()
	c.index.Put(folderTable.in(f), value)
	c.supply.SetRebuilding(f.Id, f.Rebuilding)
}

func (c *Core) loadFolders() {
	for key, value := range c.index.From(folderTable.key(), folderTable.key()) {
		slot, _ := binary.Uvarint(key[1:])
		stored := new(entry.Folder)
		_ = stored.UnmarshalVT(value) // It passed the index's checksum.
		f := c.newFolder(stored, slot)
		c.rules.Recall(f.shared())
		f.names = decodeCount(c.index.Get(countTable.in(f)))
		f.queue = c.outbox.AddFolder(f.Folder)
		c.stopped.Recall(f.shared())
	}
}

// SetFolders takes the grants of each Welcome. A folder that is no longer
// granted stays, read-only, so that its unsaved work is not lost.
func (c *Core) SetFolders(grants []*wire.Grant) {
	c.mu.Lock()
	defer c.unlock()
	permissions, restored := map[uint64]wire.Permission{}, uint64(0)
	var recoveries []uint64
	c.mirror.Reclaim(grants)
	for _, grant := range grants {
		id, name := grant.GetFolder().GetId(), grant.GetFolder().GetName()
		if err := wire.CheckName([]byte(name)); err != nil {
			c.cfg.Logger.Warn("ignoring a folder with an unusable name", "error", err)
			continue
		}
		permissions[id], restored, recoveries = grant.Permission, grant.Restored, grant.Recoveries
		switch f := c.folderWithID(id); {
		case grant.Permission == wire.Permission_NONE:
		case f == nil:
			c.addFolder(id, name)
			c.noteSynced(folderList, placeIn(0, name))
		case f.Name != name: // It has been renamed, or a restore has brought it back.
			c.freeFolderName(name)
			c.renameFolder(f, name)
			c.noteSynced(folderList, placeIn(0, name))
		}
	}
	for _, f := range c.all {
		f.Member, f.Writer = permissions[f.Id] != wire.Permission_NONE, permissions[f.Id] == wire.Permission_WRITE
		c.mirror.Label(f.shared())
		if c.saveFolder(f); f.Member {
			if f.wasAway || restored != c.restores.Known(f.shared()) { // Servers that were rolled back say nothing.
				c.outbox.AskAgain(f.queue)
			}
			c.stopped.Welcome(f.shared(), restored)
			c.restores.Welcome(f.shared(), restored, recoveries)
		}
	}
	c.noteWelcome()
	c.retryDeferred()
	c.attend.raise()
}

// removedName is what a folder is called once another has taken its name.
func (f *folder) removedName(name string) string {
	return plan.Suffixed(name, fmt.Sprint("removed ", f.view.Slot))
}

func (c *Core) freeFolderName(name string) {
	if old := c.folderNamed(name); old != nil {
		c.renameFolder(old, old.removedName(name))
	}
}

func (c *Core) renameFolder(f *folder, name string) {
	if n := c.byEntry[f.root()]; n != nil {
		c.cfg.Kernel.DirectoryMoved(n.id, Root, f.Name)
		c.cfg.Kernel.DirectoryMoved(n.id, Root, name)
	} else {
		c.cfg.Kernel.InvalidateName(Root, name)
	}
	c.mirror.Renamed(f.shared(), f.Name)
	c.watchers.FolderRenamed(f.Name, name)
	f.Name = name
	c.quarantine.NameFolder(f.Id, name)
	c.cfg.Kernel.InvalidateNode(Root)
	c.stampInode(c.get(f.root()))
}

// addFolder rebuilds a folder that is on the disk already, since a lost index may have known it.
func (c *Core) addFolder(id uint64, name string) {
	_, err := c.cfg.Disk.Lstat(path.Join(mirror.Dir, name))
	found := err == nil && c.folderNamed(name) == nil && !c.mirror.IsLeaving(name)
	c.freeFolderName(name)
	f := c.newFolder(&entry.Folder{Id: id, Name: name, AddedNs: c.now(), Unlisted: true}, uint64(len(c.all)))
	f.Rebuilding, f.queue = found || c.inDoubt(), c.outbox.AddFolder(f.Folder)
	c.rules.Recall(f.shared())
	if c.stopped.Recall(f.shared()); found {
		c.rebuilder.Doubt()
	}
	root := c.add(f.root(), wire.Kind_DIRECTORY)
	root.Inode = c.newID()
	root.Saved = &entry.Stored{Attributes: &wire.Attributes{Mode: 0o755, MtimeNs: c.now()}}
	if c.save(root); !f.Rebuilding { // A rebuild marks what it finds.
		c.mirror.Audit(f.shared())
	}
	c.cfg.Kernel.InvalidateName(Root, name)
	c.cfg.Kernel.InvalidateNode(Root)
}

// Subscriptions lists the folders to follow, and from where.
func (c *Core) Subscriptions() []Subscription {
	c.mu.Lock()
	defer c.mu.Unlock()
	var subscriptions []Subscription
	for _, f := range c.all {
		if f.Member {
			subscriptions = append(subscriptions, Subscription{Folder: f.Id, Name: f.Name, Cursor: f.Cursor.CloneVT()})
		}
	}
	return subscriptions
}

// Cursor returns one of those positions.
func (c *Core) Cursor(id uint64) (cursor *wire.Cursor) {
	c.locked(func() { cursor = c.byID[id].Cursor.CloneVT() })
	return cursor
}
