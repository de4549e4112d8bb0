package files

import (
	"bytes"
	"encoding/binary"
	"slices"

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
	var found, sent []viewfile.Placed
	c.viewFile, found = viewfile.Open(c.viewHomes(), viewfile.ViewsName, c.survives)
	for _, record := range found {
		switch v := c.viewers[Process(record.Process)]; {
		case record.File == 0:
			v.slot, v.flags = record.Slot, record.Flags
			broad = append(broad, v)
		case record.Flags&viewfile.Sent != 0:
			sent = append(sent, record)
		case record.Flags&(viewfile.OtherName|viewfile.Directory) != 0:
			v.recallAlias(alias{record.Flags, record.Name, record.File}, record.Slot)
		default:
			w := &view{revision: record.Revision, stale: record.Flags&viewfile.Stale != 0, doubted: record.Flags&viewfile.Doubted != 0, name: record.Name, slot: record.Slot}
			c.recallView(v, viewKey{record.Folder, record.File}, w)
		}
	}
	for _, record := range sent {
		if w := c.viewers[Process(record.Process)].files[viewKey{record.Folder, record.File}]; w != nil {
			if w.sentSlot = record.Slot; w.doubted && w.stamp() == record.Name {
				w.sent = record.Revision
			}
		}
	}
	for _, v := range broad {
		if v.flags&viewfile.ReadAll != 0 && c.viewsInDoubt() {
			c.setFlags(v, viewfile.Unsure)
		}
	}
	if c.viewFile.Outdated() { // The next start will not know.
		for v := range c.survivors {
			for k, w := range v.files {
				c.storeView(v, k, w)
			}
		}
	}
	c.loadExits()
	if !c.viewFile.Whole() && (c.inDoubt() || c.index.Get(viewFileTable.key()) != nil) {
		for _, p := range c.cfg.Processes.Running() {
			c.setFlags(c.viewerOf(p), viewfile.Unsure)
		}
	}
	c.moveViewsFromIndex()
	c.reviewViewers()
	c.viewFile.Sync()
	c.exitFile.Sync()
	c.index.Put(viewFileTable.key(), present)
}

func (c *Core) viewHomes() viewfile.Homes {
	return viewfile.Homes{State: c.cfg.Disk, Outside: c.cfg.Outside}
}

// viewsInDoubt reports whether the index may be behind the views.
func (c *Core) viewsInDoubt() bool { return c.inDoubt() || c.viewFile.Outdated() }

// survives reports whether the process that started then is still running, and gives it a viewer.
func (c *Core) survives(process uint32, started uint64) bool {
	p := Process(process)
	v := c.viewers[p]
	if v == nil {
		v = c.addViewer(p)
	}
	return v.alive && v.started == started
}

func (c *Core) recallView(v *viewer, k viewKey, w *view) {
	var e *file
	if f := c.folderWithID(k.folder); f != nil {
		e = c.get(key{f, k.file})
	}
	if v.files[k], w.doubted = w, w.doubted || c.viewsInDoubt() || !e.exists(); w.doubted || nameHash(e.folder, e.Place) != w.name {
		v.names[w.name], c.survivors[v] = k.file, struct{}{}
	} else if v.names[w.name] == 0 {
		v.names[w.name] = k.file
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
		if w := v.of(o.key()); w != nil && !w.stale && (!w.doubted || w.leadsTo(c.queued[o.key()])) {
			w.sent = wire.ID(o.Op.Id)
			c.storeSent(v, o.key().viewed(), w)
		}
	}
}

// leadsTo reports whether a file's queue goes on from a view, and the view knows of no save beyond it.
func (w *view) leadsTo(queue []*op) bool {
	return bytes.Equal(w.revision[:], queue[0].Op.Parent) &&
		(w.sent == wire.ID{} || slices.ContainsFunc(queue, func(o *op) bool { return bytes.Equal(w.sent[:], o.Op.Id) }))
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
		if gone := v.exits.byFile[e.viewed()]; gone != nil && gone.from != nameHash(e.folder, e.Place) {
			continue // It is a backup, which later saves may follow: see passExits.
		}
		if w := v.of(e.key); w.parent() != nil && (bytes.Equal(w.sent[:], save) || bytes.Equal(w.revision[:], save)) {
			c.setView(v, e.key, nil)
		}
	}
}

// advanceViews moves fresh views on to a save that has left its entry's queue. It or a later
// one may go into a conflict copy, which its editor must continue even if the index is lost.
// They also pass a touch or a move that a save among the rest follows.
func (c *Core) advanceViews(o *op, rest []*op) {
	k, saves := o.key(), func(o *op) bool { return o.Op.Verb == wire.Op_CREATE || o.Op.Verb == wire.Op_WRITE }
	// Most new files are written once, and are spared this.
	once := o.Op.Verb == wire.Op_CREATE && o.outcome.GetFile() == k.id && len(rest) == 0
	if once || o.Op.Verb == wire.Op_DELETE || !saves(o) && !slices.ContainsFunc(rest, saves) {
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
		if w := v.of(e.key); w != nil && w.doubted && !w.isOf(revision) {
			c.setView(v, e.key, w.revision[:])
		}
	}
}

// suspect runs before a process opens, saves, moves or deletes a file. If that is from elsewhere, it makes a process stale that is
// unsure, or has read only a namesake. One whose new file lost its name in a race continues the conflict copy that it became.
func (c *Core) suspect(p Process, e *file) {
	v := c.viewers[p]
	if v != nil && v.of(e.key) == nil && e.Saved.GetForeign() && (v.flags&viewfile.Unsure != 0 || c.readNamesake(v, e)) && c.liveViewer(p) != nil {
		c.setView(v, e.key, noRevision)
	}
	// An old index may show another's revision that never arrives anew. The servers know whether the view had its content.
	if w := v.of(e.key); w != nil && w.doubted && !w.stale && e.Saved.GetForeign() && !bytes.Equal(w.revision[:], e.Agreed.GetParent()) {
		c.setView(v, e.key, w.revision[:])
	}
	if bytes.Equal(v.of(e.key).parent(), noRevision) {
		own := c.get(key{e.folder, v.names[nameHash(e.folder, whereabouts(e))]})
		if own.exists() && isConflict(own.Entry) && own.ConflictOf == e.id && own.Agreed != nil && !own.Saved.GetForeign() {
			c.setView(v, e.key, own.Agreed.Parent)
		}
	}
}
