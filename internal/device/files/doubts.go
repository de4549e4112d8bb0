package files

import (
	"bytes"
	"encoding/binary"

	"vouch/internal/device/viewfile"
	"vouch/internal/wire"
)

// Programs outlive the client, so their views are kept in a file of their own. Where
// a restart still leaves a doubt, one rule settles it: a save may replace what this
// device wrote, but not another's revision that its program is not known to have seen.
//
//   - A doubted view knows what was read, but not what the name showed afterwards.
//   - An unsure process may have read anything, because the file of views was lost.

// noRevision is a parent that the servers never had, so a save that follows it is a conflict copy.
var noRevision = make([]byte, wire.IDSize)

// loadViewers brings back the views of the processes that are still running.
func (c *Core) loadViewers() {
	var broad []*viewer
	sent := map[viewfile.Slot]viewfile.Record{}
	c.viewFile = viewfile.Open(c.cfg.Disk, viewfile.ViewsName, func(slot viewfile.Slot, record viewfile.Record) bool {
		v := c.survivor(Process(record.Process), record.Started)
		switch {
		case v == nil:
			return false
		case record.File == 0:
			v.slot, v.flags = slot, record.Flags
			broad = append(broad, v)
		case record.Flags&viewfile.Sent != 0:
			sent[slot] = record
		default:
			w := &view{revision: record.Revision, stale: record.Flags&viewfile.Stale != 0, name: record.Name, slot: slot}
			c.recallView(v, viewKey{record.Folder, record.File}, w)
		}
		return true
	})
	for slot, record := range sent {
		if w := c.viewers[Process(record.Process)].files[viewKey{record.Folder, record.File}]; w != nil {
			if w.sentSlot = slot; w.doubted && w.stamp() == record.Name {
				w.sent = record.Revision
			}
		}
	}
	for _, v := range broad {
		if v.flags&viewfile.ReadAll != 0 && c.inDoubt() {
			c.setFlags(v, viewfile.Unsure)
		}
	}
	c.loadExits()
	whole, exitsWhole := c.viewFile.Whole(), c.exitFile.Whole()
	if !whole && (c.inDoubt() || c.index.Get(viewFileTable.key()) != nil) {
		for _, p := range c.cfg.Processes.Running() {
			c.setFlags(c.viewerOf(p), viewfile.Unsure)
		}
	}
	c.moveViewsFromIndex()
	if c.reviewViewers(); !whole {
		c.viewFile.Sync()
	}
	if !exitsWhole {
		c.exitFile.Sync()
	}
	c.index.Put(viewFileTable.key(), present)
}

// survivor returns nil unless the process that started then is still running.
func (c *Core) survivor(p Process, started uint64) *viewer {
	v := c.viewers[p]
	if v == nil {
		v = &viewer{process: p, files: map[viewKey]*view{}, lostNames: map[uint64]uint64{}}
		v.started, v.alive = c.cfg.Processes.Started(p)
		c.viewers[p] = v
	}
	if !v.alive || v.started != started {
		return nil
	}
	return v
}

func (c *Core) recallView(v *viewer, k viewKey, w *view) {
	var e *file
	if f := c.folderWithID(k.folder); f != nil {
		e = c.get(key{f, k.file})
	}
	if v.files[k], w.doubted = w, c.inDoubt() || !e.exists(); w.doubted || nameHash(e.folder, e.Place) != w.name {
		v.lostNames[w.name], c.survivors[v] = k.file, struct{}{}
	}
}

// moveViewsFromIndex takes over the views that the first release kept there.
func (c *Core) moveViewsFromIndex() {
	var rows [][]byte
	for row := range c.index.From(viewTable.key(), viewTable.key()) {
		rows = append(rows, bytes.Clone(row))
	}
	for _, row := range rows {
		value := c.index.Get(row)
		p, f := Process(binary.BigEndian.Uint64(row[1:])), c.folderInSlot(binary.BigEndian.Uint64(row[9:]))
		if v := c.viewerOf(p); v.started == decodeCount(value[:8]) && !c.inDoubt() {
			c.setView(v, key{f, lastPart(row)}, append([]byte(nil), value[8:]...))
		}
		c.index.Delete(row)
	}
}

// noteSending runs before an op leaves. A commit is all or nothing, so its last save
// of a file is the one that a conflict copy will show if the answer is never heard.
func (c *Core) noteSending(o *op) {
	if o.Op.Verb != wire.Op_WRITE {
		return
	}
	for _, v := range c.viewers {
		if w := v.of(o.key()); w != nil && !w.stale && !w.doubted {
			w.sent = wire.ID(o.Op.Id)
			c.storeSent(v, o.key().viewed(), w)
		}
	}
}

// noteCopyShown has an editor continue the conflict copy that its unanswered save went into.
func (c *Core) noteCopyShown(f *folder, copied *wire.Revision) {
	original := key{f, copied.ConflictOf}
	for v := range c.survivors {
		if w := v.of(original); w != nil && bytes.Equal(w.sent[:], copied.ContentId) {
			c.setView(v, original, copied.ContentId)
		}
	}
}

// noteSaveShown refreshes the view of a program whose own save a file shows. On its way there, a
// rebuild may have passed another's earlier revision, and taken that for a later one.
func (c *Core) noteSaveShown(e *file, save []byte) {
	for v := range c.survivors {
		if w := v.of(e.key); w.parent() != nil && (bytes.Equal(w.sent[:], save) || bytes.Equal(w.revision[:], save)) {
			c.setView(v, e.key, nil)
		}
	}
}

// advanceViews moves fresh views on to a save that has left its entry's queue. It or a later
// one may go into a conflict copy, which its editor must continue even if the index is lost.
func (c *Core) advanceViews(o *op) {
	k := o.key()
	// Most new files are written once, and are spared this.
	once := o.Op.Verb == wire.Op_CREATE && o.outcome.GetFile() == k.id && len(c.queued[k]) == 0
	if once || o.Op.Verb != wire.Op_CREATE && o.Op.Verb != wire.Op_WRITE {
		return
	}
	for _, v := range c.viewers {
		// An old index sends old saves again, which a doubted view may be long past.
		if w := v.of(k); w != nil && !w.stale && (!w.doubted || bytes.Equal(w.revision[:], o.Op.Parent)) {
			if w.revision = wire.ID(o.Op.Id); w.sent == w.revision {
				w.sent = wire.ID{}
			}
			c.storeView(v, k.viewed(), w)
		}
	}
}

// noteShown runs as sync gives an entry a revision's content.
func (c *Core) noteShown(e *file, revision *wire.Revision) {
	wroteHere := c.wroteHere(revision)
	e.Saved.Foreign = e.Kind == wire.Kind_FILE && !wroteHere
	if wroteHere && revision.ConflictOf != 0 {
		c.noteCopyShown(e.folder, revision)
	}
	if wroteHere {
		c.noteSaveShown(e, revision.ContentId)
	}
	if !e.Saved.Foreign || revision.Device == "" { // The index drops the author of a revision that it has shown before.
		return
	}
	for v := range c.survivors {
		if w := v.of(e.key); w != nil && w.doubted && !bytes.Equal(w.revision[:], revision.Id) && !bytes.Equal(w.revision[:], revision.ContentId) {
			c.setView(v, e.key, w.revision[:])
		}
	}
	c.outdateNamesakes(e)
}

// outdateNamesakes runs when another device's file has a name. Those who read a different
// file under it before the restart have not seen this one.
func (c *Core) outdateNamesakes(e *file) {
	for v := range c.survivors {
		if v.of(e.key) == nil && v.lostNames[nameHash(e.folder, e.Place)] != 0 {
			c.setView(v, e.key, noRevision)
		}
	}
}

// suspect runs before a save. It makes an unsure process stale if that would replace a revision from
// elsewhere. One whose new file lost its name in a race continues the conflict copy that it became.
func (c *Core) suspect(p Process, e *file) {
	v := c.viewers[p]
	if bytes.Equal(v.of(e.key).parent(), noRevision) {
		own := c.get(key{e.folder, v.lostNames[nameHash(e.folder, whereabouts(e))]})
		if own.exists() && own.ConflictOf == e.id && own.Agreed != nil && !own.Saved.GetForeign() {
			c.setView(v, e.key, own.Agreed.Parent)
		}
	}
	if v != nil && v.flags&viewfile.Unsure != 0 && v.of(e.key) == nil && e.Saved.GetForeign() && c.liveViewer(p) != nil {
		c.setView(v, e.key, noRevision)
	}
}
