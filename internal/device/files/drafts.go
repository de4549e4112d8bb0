package files

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"vouch/internal/device/programs/intent"
	"vouch/internal/device/rules/database"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/store/content"
	"vouch/internal/wire"
)

// work is a node's draft.
type work struct {
	intent.Draft
	draft    *content.Draft
	baseSize int64 // Changes below this alter saved bytes.
	// lacksJournal is the copy of a database that was in mid-transaction.
	lacksJournal bool
	// rewound is a draft as a crash left it. It may have gone further, and been sent under its op id.
	rewound          bool
	hasSetAttributes bool
}

// edit is one change to a file's bytes.
type edit struct {
	offset, end int64  // It leaves everything below offset alone.
	data        []byte // If it is a write.
	empties     bool
	apply       func(ctx context.Context, d *content.Draft) error
}

func (e edit) evidence() intent.Edit {
	return intent.Edit{Offset: e.offset, End: e.end, Data: e.data, Empties: e.empties}
}

// change records an edit, then makes it.
func (c *Core) change(ctx context.Context, p Process, n *node, h *handle, change edit) error {
	tooLarge := change.end > wire.MaxFileSize || change.end < 0
	switch {
	case change.offset < 0:
		return syscall.EINVAL
	case tooLarge && change.data == nil: // Refusing a size loses nothing; refusing a write spoils the save.
		return syscall.EFBIG
	}
	var w *work
	err := c.withRoom(func() (err error) {
		n.writing.RLock()
		defer n.writing.RUnlock()
		if c.mu.Lock(); n.work == nil && n.version != nil && !change.empties {
			n.version.AwaitBody(c.unlocked)
		}
		if err = c.keepSaves(h, change); err != nil {
			w = n.work
		} else {
			patch := c.beginStalePatch(ctx, h, p, change)
			if w, err = c.workFor(n, p, h, change); patch != nil && w != nil {
				w.Mix(patch)
			}
		}
		c.unlock()
		switch {
		case err != nil:
			return err
		case tooLarge:
			return syscall.EFBIG
		}
		return change.apply(ctx, w.draft)
	})
	if err != nil {
		c.locked(func() {
			if c.noteFailure(n, h, w, change, err); w == nil && p == 0 {
				c.noteLostStores(n, err)
			}
		})
	}
	return content.AsErrno(err)
}

// withRoom tries once more, on a full disk, after freeing what has been deleted. The core is not locked.
func (c *Core) withRoom(try func() error) error {
	err := try()
	if !errors.Is(err, syscall.ENOSPC) || c.awaitSettling(c.ctx) != nil {
		return err
	}
	for range 2 { // The first round may free the last thing that needs a body.
		_ = c.rounds.Run(true) // Even one that fails frees what it can.
	}
	return try()
}

// noteFailure spoils the save that an edit belonged to. w is nil if no draft could be started.
func (c *Core) noteFailure(n *node, h *handle, w *work, change edit, err error) {
	if w == nil {
		h.FailEdit(err)
	} else {
		w.FailEdit(change.evidence(), err)
	}
	c.cfg.Kernel.InvalidateNode(n.id) // The kernel put the bytes in its cache before it asked.
}

// noteLostStores runs when mapped pages could not even begin a draft. No call of their program fails, and there is nothing to set aside.
func (c *Core) noteLostStores(n *node, err error) {
	if e := c.entryOf(n); e != nil {
		c.rebuilder.NoteLost(c.path(e), "what a program stored in it through a mapping is lost, because a write failed: "+err.Error())
	}
}

// isSupersededBy reports whether an edit begins a whole new save in place of one that is held.
func (n *node) isSupersededBy(change edit) bool {
	return change.empties && n.work.Held != "" && !n.beingWritten()
}

// workFor returns the draft that an edit goes to, with the edit already noted.
func (c *Core) workFor(n *node, p Process, h *handle, change edit) (*work, error) {
	record := n.work == nil || n.isSupersededBy(change)
	if record {
		c.endCopy(c.entryOf(n))
		if err := c.startDraft(n, change.empties); err != nil {
			return nil, err
		}
	}
	c.adoptParted(n, h)
	w := n.work
	note := func(flag *bool, value bool) {
		record = record || *flag != value
		*flag = value
	}
	switch {
	case change.empties:
		note(&w.Truncated, w.Truncated || w.baseSize > 0)
		w.baseSize = 0
		h.DismissOtherWriters()
	case change.offset < w.baseSize:
		note(&w.InPlace, true)
	}
	note(&w.Closed, false)
	record, w.Turn = record || w.Turn != 0, 0
	if w.Held != "" && !n.beingWritten() {
		w.Sittings, record = w.Sittings+1, true
	}
	record = c.renewOp(w) || record
	record = c.intent.Edit(p, &h.Handle, change.evidence(), func(e held.Edit) held.Edit { return c.askJournals(p, h, change, e) }) || record
	c.noteChange(w)
	if record {
		c.saveWork(n)
	}
	return w, nil
}

func (c *Core) noteChange(w *work) {
	w.Changes++
	w.Survey = nil
	w.Ctime = c.now()
	w.Attributes = &wire.Attributes{Mode: w.Attributes.GetMode(), MtimeNs: w.Ctime, Xattrs: w.Attributes.GetXattrs()}
}

// renewOp runs before anything is made of a draft, which the servers must not take for a replay.
func (c *Core) renewOp(w *work) (renewed bool) {
	if renewed, w.rewound = w.rewound, false; renewed {
		w.Op = c.newOpID()
	}
	return renewed
}

func (n *node) beingWritten() bool {
	return slices.ContainsFunc(n.handles, func(h *handle) bool { return h.Wrote })
}

func (n *node) openForWriting() bool { return slices.ContainsFunc(n.handles, (*handle).Writable) }

func (c *Core) startDraft(n *node, blank bool) error {
	if err := c.openBytes(n); err != nil {
		return err
	}
	saved, attributes := c.savedOf(n), c.attributesOf(n)
	name := content.Name{Folder: n.folder.Id, Path: c.pathAt(n.folder, n.orphan.where())}
	if e := c.entryOf(n); e != nil {
		name = c.nameOf(e)
	}
	var draft *content.Draft
	var err error
	switch {
	case blank:
		c.afterwards(c.store.Flush)
		draft, err = c.store.CreateSoon(name)
	case n.version == nil:
		err = syscall.EIO
	default:
		draft, err = c.store.Edit(name, n.version)
	}
	if err != nil {
		return err
	}
	if n.work != nil {
		c.dropWork(n)
	}
	if n.orphan.where() != nil {
		c.takeNameBack(n)
	}
	replaced := n.orphan
	if replaced.where() != nil {
		c.adoptOrphan(n)
	}
	c.beginWork(n, draft, attributes)
	n.work.baseSize = int64(saved.GetContent().GetSize())
	if replaced.where() != nil && replaced.parent != nil {
		n.work.Parent = replaced.parent
	}
	return nil
}

func (c *Core) beginWork(n *node, draft *content.Draft, attributes *wire.Attributes) {
	record := held.Record{Draft: &entry.Draft{Id: uint64(draft.ID()), Attributes: attributes, Op: c.newOpID()}}
	if e := c.entryOf(n); e.exists() && e.Saved != nil {
		record.LogStart = ask(c, e.folder, e.Place, database.Directory.LogStart)
	}
	n.work = &work{Draft: intent.Draft{Record: record, Ctime: c.now()}, draft: draft}
	c.working[n] = struct{}{}
	c.rebuilder.NoteOrder()
}

// saveWork puts a draft's description in the index.
func (c *Core) saveWork(n *node) {
	for _, e := range c.entriesOf(n) {
		e.Draft = n.work.CloneVT()
		c.save(e)
	}
}

// endWork takes a node's draft away, and leaves its fate to the caller.
func (c *Core) endWork(n *node) *content.Draft {
	c.intent.EndDraft(n)
	draft, ctime := n.work.draft, n.work.Ctime
	n.work = nil
	delete(c.working, n)
	for _, h := range n.handles {
		h.Restart()
	}
	for _, e := range c.entriesOf(n) {
		e.Draft, e.ChangedNs = nil, ctime
		c.save(e)
	}
	c.announceChange()
	return draft
}
