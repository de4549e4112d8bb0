package files

import (
	"bytes"
	"maps"
	"slices"
	"syscall"
	"time"

	"vouch/internal/device/programs/dbfiles"
	"vouch/internal/device/rules/database"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/fetch"
	"vouch/internal/device/rules/order"
	"vouch/internal/device/rules/plan"
	"vouch/internal/device/store/content"
	"vouch/internal/wire"
)

// A revision is shown before its bytes are here, and reads fetch what they need of it. Package order has the rule.

func isComing(e *file) bool { return e.exists() && e.Saved.GetComing() }

// Connected reports what SetConnected was last told.
func (c *Core) Connected() bool { return c.connected.Load() }

// isOffline reports whether a folder can take in no bytes for now. A rebuild takes every file to be on demand, and a first list shows every name.
func (c *Core) isOffline(f *folder) bool {
	return !f.Rebuilding && !f.Unlisted && (!c.connected.Load() || !f.Member || !c.takesArrivals(f))
}

// isOutOfOrder reports whether a folder, which may be nil, could show a change without an earlier one.
func (c *Core) isOutOfOrder(f *folder) bool {
	return c.refollowings > 0 || f != nil && f.placing.IsOn() || f != nil && f.Member && f.Taking != nil && c.connected.Load() && time.Since(c.rebuilder.LastProgress()) < rebuildPatience
}

// followAgain returns the job, to be run unlocked, of taking up all that is behind. Lookups wait until it is done.
func (c *Core) followAgain() (job func()) {
	keys := slices.Collect(maps.Keys(c.incoming))
	c.refollowings++
	return func() {
		inChunks(c, keys, func(k key) { c.revisit(c.get(k)) })
		c.locked(func() {
			c.refollowings--
			c.announceChange()
		})
	}
}

// besideCopy is the parent of a file that has gone back to a save whose conflict copy shows too. The servers never had it:
// by following that save, or an edit that continues it, what is done to one name would befall the other.
var besideCopy = bytes.Repeat([]byte{0xfe}, wire.IDSize)

func (e *file) isBesideCopy() bool { return bytes.Equal(e.Agreed.GetParent(), besideCopy) }

// endOfCopy returns the revision or op that holds, in that copy, what such a file shows.
// It is nil once someone has taken the copy for their own, by editing, moving or renaming it.
func (c *Core) endOfCopy(e *file) []byte {
	if !e.isBesideCopy() || e.Unsent != nil || e.Saved.GetForeign() {
		return nil
	}
	start, end := order.LastRun(c.queued[e.key], (*op).request)
	var copied *file
	switch {
	case bytes.Equal(start, noRevision): // Their copy has yet to be made.
		return end
	case end != nil:
		copied = c.copyEndingIn(e, start)
	default:
		if copied = c.copyShowing(e); copied != nil && entry.SameContent(copied.Saved.GetContent(), e.Saved.Content) {
			end = copied.Agreed.Parent
		} else if copied != nil {
			end = copied.Remote.Id
		}
	}
	if copied == nil || copied.Unsent != nil || copied.Draft != nil || !entry.HasConflictName(copied.Entry) || copied.Place.Directory != e.Remote.Place.Directory {
		return nil
	}
	return end
}

// parentForWriters returns what those who have a file open for writing would save it on top of. An open may still be on its way.
func (c *Core) parentForWriters(e *file) []byte {
	n, parent := c.byEntry[e.key], e.Agreed.GetParent()
	if n == nil || !e.isBesideCopy() {
		return parent
	}
	isUnread := func(h *handle) bool {
		return h.Writable() && c.intent.ParentInCopy(c.intent.Program(h.Opener), e.view()) == nil
	}
	if end := c.endOfCopy(e); end != nil && !slices.ContainsFunc(n.handles, isUnread) {
		return end
	}
	return besideCopy
}

// goBack shows an entry's last whole revision again, if it has one.
func (c *Core) goBack(e *file) {
	c.retireNode(e)
	whole := e.LastWhole()
	if whole == nil {
		c.withdraw(e)
		return
	}
	c.invalidate(e, e.Place)
	e.Saved, e.Earlier = whole, e.Earlier[:slices.Index(e.Earlier, whole)]
	if copied := c.copyShowing(e); copied != nil && (copied.LastWhole() != nil || c.nextStep(copied) != plan.GoBack) {
		whole.Parent = besideCopy
	}
	e.Agreed, whole.Parent = &entry.Agreed{Parent: whole.Parent, Place: e.Place}, nil
	c.takeFormerName(e)
}

// takeFormerName follows going back to an earlier revision. The next start would do the same, so the index need not record it.
func (c *Core) takeFormerName(e *file) {
	place := e.Saved.Place
	if e.Saved.Place = nil; place == nil || place.EqualVT(e.Place) || e.Agreed == nil {
		return
	} else if !c.isFree(e.folder, place) {
		place = c.freePlace(e.folder, lastWholeBeside(e.Place))
	}
	c.invalidate(e, place)
	e.Place, e.Agreed = place, &entry.Agreed{Parent: e.Agreed.Parent, Place: place}
}

func lastWholeBeside(place *wire.Place) *wire.Place {
	return placeIn(place.Directory, plan.Suffixed(string(place.Name), "last whole revision"))
}

// copyShowing returns the conflict copy of a file that holds, here or on the servers, what the file shows in the winner's stead, or nil.
func (c *Core) copyShowing(e *file) *file {
	if !e.Alive() || e.Saved == nil || entry.SameContent(e.Saved.Content, e.Remote.Content) {
		return nil
	}
	for _, id := range c.lastParts(conflictTable.in(e.folder)) {
		if copied := c.get(key{e.folder, id}); copied.exists() && copied.ConflictOf == e.id && copied.Agreed != nil &&
			(entry.SameContent(copied.Saved.GetContent(), e.Saved.Content) || copied.Alive() && !c.hasOwnChanges(copied) && entry.SameContent(copied.Remote.Content, e.Saved.Content)) {
			return copied
		}
	}
	return nil
}

// leaveOnDemand gives up the download of what an entry shows.
func (c *Core) leaveOnDemand(e *file) {
	c.retireBytes(e)
	e.Saved.Coming = false
	c.save(e)
}

// openShown is openBytes for a program's open. The core is unlocked meanwhile if the bytes are still coming.
func (c *Core) openShown(n *node) error {
	err := c.openBytes(n)
	if saved := c.savedOf(n); err == nil && saved.GetPartial() && n.openForUpdate() && c.Connected() && database.MayBeOne(saved.Content.GetSize()) {
		_ = c.fetchStart(n) // Without its header it is taken for a database.
	}
	if err != nil || n.work != nil || n.version == nil || !c.savedOf(n).GetComing() {
		return err
	}
	if c.savedOf(n).Content.GetSize() <= wire.BlockSize {
		c.awaitDownload(n)
	}
	shown := c.savedOf(n)
	if e := c.entryShowing(n); shown.GetComing() && e != nil && order.MayGoBack(e.Entry) {
		if err := c.fetchFirstBlock(n); err != nil {
			return err
		}
	}
	switch e := c.entryShowing(n); {
	case !shown.GetComing() || e == nil:
	case isComing(e):
		order.NoteOpened(e.Entry, shown)
		e.folder.shownUpTo = max(e.folder.shownUpTo, e.Remote.GetSeq())
		c.noteSynced(e.folder, e.Place)
		c.saveQuietly(e)
	case n.orphan != nil && c.isOffline(n.folder) && e.Alive() && !e.ShowsRemote():
		return syscall.ESTALE // It has gone back meanwhile.
	}
	return nil
}

// entryShowing returns the entry that shows a node, or did until sync replaced it, or nil.
func (c *Core) entryShowing(n *node) *file {
	if n.orphan != nil {
		return c.get(key{n.folder, n.orphan.entry})
	}
	return c.entryOf(n)
}

// awaitDownload has a small file fetched ahead of any backlog, and returns once that has ended either way.
func (c *Core) awaitDownload(n *node) {
	for hurried := false; c.ctx.Err() == nil && c.connected.Load() && isComing(c.entryOf(n)); {
		k := c.entryOf(n).key
		t, wanted := c.wanted[k]
		if !wanted || c.stalled[k] != nil {
			return
		}
		if t == nil && !hurried {
			hurried = true
			c.spawn(func() { c.download(fetch.Awaited(c.ctx), k, nil) })
		}
		changed := c.nextChange()
		c.unlock()
		select {
		case <-changed:
		case <-c.ctx.Done():
		}
		c.mu.Lock()
	}
}

func (c *Core) fetchStart(n *node) error {
	if n.version == nil {
		return nil
	}
	version := n.version.Retain()
	c.unlock()
	header, err := dbfiles.Header(c.ctx, version)
	version.Close()
	if c.mu.Lock(); err == nil {
		n.header = header
	}
	return err
}

// fetchFirstBlock keeps an open that can read nothing, or cannot be recorded, from costing the file its last whole revision.
func (c *Core) fetchFirstBlock(n *node) error {
	if n.version == nil {
		return nil
	}
	err := c.fetchStart(n)
	if e := c.entryOf(n); e != nil && !order.MayGoBack(e.Entry) {
		err = nil // It has come, or been opened, meanwhile.
	}
	if err == nil && !c.distrusted && !c.index.Flush() {
		err = errUnrecorded
		c.setHalted(true)
	}
	if err != nil {
		c.revisit(c.entryOf(n))
		if c.drain(); n.orphan != nil {
			return syscall.ESTALE // The kernel looks the name up again.
		}
	}
	return content.AsErrno(err)
}

// openStreamed lends a download what reads have fetched ahead of it.
func (c *Core) openStreamed(e *file) []*content.Version {
	if c.space.MayHaveParts(e.shared()) && c.store.BytesOnDisk(e.Saved.Body) > 0 {
		if version, err := c.openSaved(e); err == nil {
			return []*content.Version{version}
		}
	}
	return nil
}
