package files

import (
	"bytes"
	"cmp"
	"slices"

	"vouch/internal/device/entry"
	"vouch/internal/device/viewfile"
	"vouch/internal/wire"
)

// exit is a file that a process took from its name, having read or saved it at some time. The
// client may restart in the midst of a slow save (slowsave.go), so exits are kept like views.
type exit struct {
	viewKey
	viewer  *viewer
	from    uint64        // A nameHash.
	content *wire.Content // After a restart, known only if unseen.
	// unseen has the content and attributes if the process had not seen them, and the servers have them or will.
	// Once the process has written the name again, it is the whole op that brings them back.
	unseen  *wire.Op
	deleted bool   // Its deletion has been queued.
	written bool   // The process has written that name again.
	filled  bool   // The servers have something at that name again, so no crash can leave it empty.
	copied  uint64 // The conflict copy that its move turned out to move. A restart forgets it.
	slots   []viewfile.Slot
}

func (gone *exit) isComingBack() bool { return gone.unseen.GetId() != nil }

// exits are one process's. There is at most one for each of its views.
type exits struct {
	byFile   map[viewKey]*exit
	unfilled map[uint64]*exit // By name. The process has put nothing there since.
}

func (c *Core) addExit(gone *exit) {
	v := gone.viewer
	if v.exits.byFile == nil {
		v.exits = exits{map[viewKey]*exit{}, map[uint64]*exit{}}
	} else if earlier := v.exits.byFile[gone.viewKey]; earlier != nil {
		gone.slots = earlier.slots
		c.stopAwaiting(earlier)
	}
	unfilled := v.exits.unfilled[gone.from]
	if v.exits.byFile[gone.viewKey] = gone; gone.filled || unfilled != nil && gone.isComingBack() {
		return
	}
	// An earlier exit from that name could pass for this one after a restart.
	for _, other := range append(slices.Clone(c.refilling[gone.from]), unfilled) {
		if other != nil && other.viewer == v && !other.isComingBack() {
			c.closeExit(other)
		}
	}
	v.exits.unfilled[gone.from] = gone
}

func (c *Core) noteWritten(gone *exit) {
	delete(gone.viewer.exits.unfilled, gone.from)
	gone.written = true
	c.storeExit(gone)
	c.awaitRefill(gone)
}

// awaitRefill has the next op that is answered at an exit's name end it.
func (c *Core) awaitRefill(gone *exit) {
	if !slices.Contains(c.refilling[gone.from], gone) {
		c.refilling[gone.from] = append(c.refilling[gone.from], gone)
	}
}

func (c *Core) stopAwaiting(gone *exit) {
	if removeFrom(c.refilling, gone.from, gone); gone.viewer.exits.unfilled[gone.from] == gone {
		delete(gone.viewer.exits.unfilled, gone.from)
	}
}

func (c *Core) closeExit(gone *exit) {
	gone.filled, gone.unseen = true, nil
	c.stopAwaiting(gone)
	c.storeExit(gone)
}

// noteRefilled hears of each op that the servers have answered.
func (c *Core) noteRefilled(o *op) {
	if len(c.refilling) == 0 || o.Op.Verb == wire.Op_DELETE {
		return
	}
	for _, gone := range slices.Clone(c.refilling[nameHash(o.folder, o.Op.Place)]) {
		if bytes.Equal(gone.unseen.GetId(), o.Op.Id) || !gone.isComingBack() && c.at(o.folder, o.Op.Place) != nil {
			c.closeExit(gone)
		}
	}
}

// undeleteAgain queues what a lost index may have been about to bring back. The servers know a replay.
// Until the folder is current, a file that seems to be there may have been deleted since.
func (c *Core) undeleteAgain(f *folder, current bool) {
	for _, v := range c.viewers {
		for _, gone := range v.exits.byFile {
			if gone.folder != f.Id || !gone.isComingBack() {
				continue
			}
			k := key{f, gone.file}
			queued := slices.ContainsFunc(c.queued[k], func(o *op) bool { return bytes.Equal(o.Op.Id, gone.unseen.Id) })
			if e := c.get(k); !queued && (!current || e == nil || !e.Alive()) {
				c.push(f, &entry.Queued{Entry: gone.file, Op: gone.unseen.CloneVT()})
			}
		}
	}
}

// voidDeletion keeps an index from a backup, made in the midst of a stale save that has gone on since, from sending only its first half.
func (c *Core) voidDeletion(gone *exit) {
	f := c.folderWithID(gone.folder)
	if f == nil || gone.viewer.files[gone.viewKey].parent() == nil {
		return
	}
	k := key{f, gone.file}
	if e := c.get(k); e != nil && e.Vacated() {
		c.unseen[k], c.due[k] = struct{}{}, c.cfg.Stopwatch() // At once, since the next start will not know.
	}
	for _, o := range c.queued[k] {
		if o.Op.Verb == wire.Op_DELETE {
			o.Op.Parent = noRevision
			c.saveOp(o)
		}
	}
}

func (c *Core) storeExit(gone *exit) {
	if v := gone.viewer; v.alive {
		unseen, _ := gone.unseen.MarshalVT()
		gone.slots = c.exitFile.PutExit(gone.slots, viewfile.Exit{
			Process: uint32(v.process), Started: v.started, Folder: gone.folder, File: gone.file, Name: gone.from, Deleted: gone.deleted, Written: gone.written, Filled: gone.filled, Unseen: unseen,
		})
	}
}

func (c *Core) forgetExits(v *viewer) {
	for _, gone := range v.exits.byFile {
		c.stopAwaiting(gone)
		c.exitFile.Free(gone.slots...)
	}
}

// loadExits runs once the views are back.
func (c *Core) loadExits() {
	var found []*exit
	c.exitFile = viewfile.OpenExits(c.viewHomes(), c.survives, func(stored viewfile.Exit, slots []viewfile.Slot) {
		gone := &exit{viewKey: viewKey{stored.Folder, stored.File}, viewer: c.viewers[Process(stored.Process)], from: stored.Name, deleted: stored.Deleted, written: stored.Written, filled: stored.Filled, slots: slots}
		if held := new(wire.Op); stored.Unseen != nil && held.UnmarshalVT(stored.Unseen) == nil {
			gone.unseen, gone.content = held, held.Content
		}
		found = append(found, gone)
	})
	for _, gone := range found {
		v := gone.viewer
		if c.addExit(gone); gone.written && !gone.filled {
			c.awaitRefill(gone)
		}
		if (gone.written || gone.filled) && c.exitFile.Outdated() {
			c.voidDeletion(gone)
		}
		v.names[gone.from] = cmp.Or(v.names[gone.from], gone.file)
		if gone.unseen != nil && v.files[gone.viewKey] == nil {
			w := &view{stale: true, name: gone.from}
			c.recallView(v, gone.viewKey, w)
			c.storeView(v, gone.viewKey, w)
		}
	}
	for _, f := range c.all {
		if c.exitFile.Outdated() && !f.Rebuilding {
			c.undeleteAgain(f, false)
		}
	}
	if !c.exitFile.Whole() {
		for _, v := range c.viewers {
			c.setFlags(v, viewfile.LostExits)
		}
	}
}
