package files

import (
	"maps"
	"slices"
	"time"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/order"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/rules/plan"
	"vouch/internal/device/sync/losthistory"
	"vouch/internal/wire"
)

// arrival is an entry that is behind the remote tree.
type arrival struct {
	seq     uint64 // The oldest revision that it has not caught up with.
	since   time.Time
	blocker uint64 // The entry that is in its way, if any.
	byName  bool   // The blocker has the name that it needs.
	held    bool   // It waits for a writer or a person.
}

// follow brings an entry as near to the remote tree as it can get now.
func (c *Core) follow(e *file) {
	if e.isRoot() {
		return
	}
	if _, isBeaten := c.defeats[e.key]; isBeaten && !c.hasOwnChanges(e) {
		c.endDefeat(e.key) // It ends with the changes that lost, or it would count against the next.
	}
	if c.takeSteps(e); isComing(e) {
		c.want(e.key, e.Saved.Content)
	} else if _, isBehind := c.incoming[e.key]; isBehind && len(c.queued[e.key]) > 0 && len(c.defeats[e.key]) == 0 && c.requests(e).ShowBeneath(e.Entry) {
		c.cfg.Observer.Shown(e.folder.Id, e.Remote)
	}
	c.reviewFallback(e)
}

func (c *Core) takeSteps(e *file) {
	for {
		step := c.nextStep(e)
		behind, isBehind := c.incoming[e.key]
		if step == plan.Done {
			c.caughtUp(e)
			return
		}
		if isBehind || step != plan.AwaitServers {
			if !isBehind {
				behind = arrival{seq: e.Remote.GetSeq(), since: time.Now()}
			}
			c.incoming[e.key] = arrival{seq: behind.seq, since: behind.since, held: step == plan.AwaitWriter}
		}
		isBehindMarker := c.Connected() && e.folder.Member && behind.seq < e.folder.shownUpTo
		if !c.takesArrivals(e.folder) && (step != plan.GoBack || isBehindMarker) || !c.take(e, step) {
			return
		}
		c.save(e)
	}
}

func (c *Core) nextStep(e *file) plan.Step {
	queued := len(c.queued[e.key]) > 0
	moved := queued && e.Alive() && e.Place != nil && !e.Remote.Place.EqualVT(e.Place)
	onlyEdits := moved && order.OnlyEdit(c.queued[e.key], (*op).request)
	succeeds := e.Place == nil && c.handed[spotOf(e.folder, e.Remote.GetPlace())] != nil // It takes the name even offline.
	return plan.Incoming(e.Entry, plan.Facts{
		Queued: queued, OnlyEdits: onlyEdits, Offline: c.isOffline(e.folder) && !c.listing.IsQuiet(e.shared()) && !succeeds && !c.copying[e.key],
		InUse: e.Kind == wire.Kind_FILE && e.Agreed != nil && (!queued || onlyEdits) && !e.ShowsRemote() && c.inUse(e),
	})
}

func (c *Core) caughtUp(e *file) {
	if _, wasBehind := c.incoming[e.key]; !wasBehind {
		return
	}
	delete(c.incoming, e.key)
	delete(c.stalled, e.key)
	c.announceChange()
	if e.Remote.GetSeq() != 0 {
		e.folder.shownUpTo = max(e.folder.shownUpTo, e.Remote.Seq)
		c.cfg.Observer.Shown(e.folder.Id, e.Remote)
	}
}

// take takes one step, and reports whether it could.
func (c *Core) take(e *file, step plan.Step) bool {
	switch step {
	case plan.Merge:
		c.noteSynced(e.folder, e.Place)
		c.merge(e)
	case plan.Remove:
		if child := c.anyChild(e.key); child != nil {
			// It stays for the sake of what is only here. Saving that brings it back everywhere.
			c.block(e, child.id, false)
			return false
		}
		if leavers := e.folder.vacated[e.id]; len(leavers) > 0 { // A save may be about to put one back.
			c.block(e, slices.Min(slices.Collect(maps.Values(leavers))), false)
			return false
		}
		if c.intent.IsFinishing(e.shared()) || c.awaitsSnapshot(e) {
			return false
		}
		c.leaveToCopy(e)
		c.handOver(e)
		c.leaveCompanions(e)
		c.lingerIfLastChance(e)
		c.intent.SyncTakes(e.view())
		c.retireBytes(e)
		c.retireContent(e)
		c.noteSynced(e.folder, e.Place)
		c.withdraw(e)
	case plan.Move:
		if c.awaitsSnapshot(e) || !c.hasWay(e, e.Remote.Place) {
			return false
		}
		c.clearWay(e, e.Remote.Place)
		c.handOver(e)
		c.moveBySync(e, e.Remote.Place)
	case plan.Replace:
		return c.replace(e)
	case plan.AwaitServers:
		return c.giveWay(e)
	case plan.AwaitWriter:
		return c.stepAside(e)
	case plan.GoBack:
		c.goBack(e)
	case plan.Agree:
		c.agree(e, e.Remote)
	default:
		return false
	}
	return true
}

func (c *Core) moveBySync(e *file, place *wire.Place) {
	c.leaveCompanions(e)
	if e.Kind == wire.Kind_FILE && e.Saved != nil && e.Remote.GetConflictOf() == 0 {
		c.intent.CountAsTheirs(e.view())
	}
	c.intent.SyncTakes(e.view())
	order.NoteMoved(e.Entry)
	c.relocate(e, place)
	c.intent.SyncPut(e.view())
}

func (c *Core) agree(e *file, revision *wire.Revision) {
	if e.Saved.Attributes.GetMtimeNs() != revision.Attributes.GetMtimeNs() {
		c.takeTime(e, revision)
	}
	if !entry.SameAttributes(e.Saved.Attributes, revision.Attributes) {
		c.stamp(e)
		c.noteSynced(e.folder, e.Place)
		if n := c.byEntry[e.key]; n != nil {
			c.cfg.Kernel.InvalidateNode(n.id)
		}
	}
	e.Saved.Attributes, e.OnlyCopy = revision.Attributes, false
	e.Agreed = &entry.Agreed{Parent: revision.Id, Place: e.Place}
}

// relocate moves an entry here, as the servers already have.
func (c *Core) relocate(e *file, place *wire.Place) {
	if c.rules.NoteMove(e.view()); e.isDir() {
		c.keepPaths(e)
	}
	c.noteRelocated(e, e.Place, place)
	c.noteSynced(e.folder, e.Place)
	c.noteSynced(e.folder, place)
	if n := c.byEntry[e.key]; n != nil {
		c.intent.NoteFormerPath(n, e.Place, c.cfg.Kernel.Fence())
		c.noteLostName(n, e)
	}
	if e.Saved != nil {
		e.Saved.ArrivedNs = c.intent.Tick()
	}
	if e.Place = place; e.Agreed != nil {
		e.Agreed = &entry.Agreed{Parent: e.Agreed.Parent, Place: place}
	}
	c.save(e)
}

// replace shows remote content at once, so that revisions show in the order of the log whatever their sizes.
func (c *Core) replace(e *file) bool {
	if e.Place == nil && (c.awaitsOriginal(e) || c.awaitsRemoval(e) || !c.hasWay(e, e.Remote.Place)) || c.intent.IsFinishing(e.shared()) {
		return false
	} else if c.refollowings > 0 && e.LastWhole() != nil && c.awaitsSnapshot(e) { // It was heard earlier, and the servers may have gone back since.
		return false
	}
	c.leaveToCopy(e)
	stored := &entry.Stored{Content: e.Remote.Content}
	if e.Kind == wire.Kind_FILE {
		stored = c.absent(nil, e.Remote.Content)
		stored.Coming = !e.folder.Rebuilding && !c.onDemand(e)
	}
	c.intent.SyncTakes(e.view())
	c.install(e, stored)
	c.intent.SyncPut(e.view())
	return true
}

// leaveToCopy runs before a file stops showing a save that lost a race. Its conflict copy keeps the bytes, as the file
// would have had it won: the servers may have gone back since they were heard to have them.
func (c *Core) leaveToCopy(e *file) {
	if e.Kind != wire.Kind_FILE || e.Agreed == nil || e.Saved == nil || e.Saved.Foreign || e.Saved.Coming || e.folder.Rebuilding || len(c.queued[e.key]) > 0 {
		return
	}
	copied := c.get(key{e.folder, wire.CopyID(e.Agreed.Parent, 0)})
	if copied != nil && copied.Alive() && copied.Place == nil && !c.hasOwnChanges(copied) && copied.Kind == e.Kind &&
		entry.SameContent(copied.Remote.Content, e.Saved.Content) && c.isFree(e.folder, copied.Remote.Place) {
		c.passSaves(e, copied, copied.Remote.Place)
		c.save(copied)
	}
}

// awaitsOriginal keeps a conflict copy back while the save that became it is still
// shown under the original's name. Until then both names would stand for one file,
// and deleting the apparent duplicate would delete the only copy. Nor may it
// appear while a change to that name, which will follow the save, is on its way.
func (c *Core) awaitsOriginal(e *file) bool {
	original := c.get(key{e.folder, e.Remote.ConflictOf})
	if e.isDir() || original == nil {
		return false
	}
	sources := []*file{original}
	if place := original.Remote.GetPlace(); place != nil { // A save of a deleted file loses to whatever has its name now.
		sources = append(sources, c.at(e.folder, place), c.leaver(e.folder, place))
	}
	for _, source := range sources {
		if source != nil && source != e && source.Kind == wire.Kind_FILE && c.leadsInto(source, e.Remote) {
			c.block(e, source.id, false)
			return true
		}
	}
	return false
}

// awaitsRemoval keeps back a directory that this device made and has removed since. The servers may know it by another id than its ops do.
func (c *Core) awaitsRemoval(e *file) bool {
	if !e.isDir() || e.Remote.Device != c.cfg.Device {
		return false
	}
	for _, o := range e.folder.queue.Front() {
		if o.State != outbox.Gone && o.Op.Verb == wire.Op_DELETE && o.From.EqualVT(e.Remote.Place) {
			c.block(e, o.Entry, false)
			return true
		}
	}
	return false
}

// leadsInto reports whether a file's changes may be following a save into a conflict copy.
func (c *Core) leadsInto(e *file, copied *wire.Revision) bool {
	deleting := e.Place == nil && e.Agreed != nil ||
		slices.ContainsFunc(c.queued[e.key], func(o *op) bool { return o.Op.Verb == wire.Op_DELETE })
	shown := e.Remote != nil && e.Agreed != nil && e.Saved != nil &&
		entry.SameContent(e.Saved.Content, copied.Content) && !entry.SameContent(e.Saved.Content, e.Remote.Content)
	editing := e.Agreed != nil && (e.Unsent != nil || len(c.queued[e.key]) > 0)
	return shown || copied.Device == c.cfg.Device && (deleting || editing)
}

// absent describes content that reads will fetch.
func (c *Core) absent(attributes *wire.Attributes, content *wire.Content) *entry.Stored {
	return &entry.Stored{Attributes: attributes, Content: content, Body: uint64(c.store.NewID()), Partial: true}
}

// install shows the newest revision's content under a new inode.
func (c *Core) install(e *file, stored *entry.Stored) {
	revision, isFirst := e.Remote, c.listing.IsFirstSight(e.view())
	if e.Place == nil {
		c.clearWay(e, e.Remote.Place)
		if whole := c.handed[spotOf(e.folder, e.Remote.Place)]; whole != nil && stored.Coming {
			e.Earlier = []*entry.Stored{whole}
		}
		if e.Place = e.Remote.Place; e.Remote.Parent != nil || e.Remote.Device == c.cfg.Device {
			e.Inode = c.newID() // Its first inode may live on here under another name.
		}
		if e.folder.Rebuilding {
			e.Lineage = ^e.id
		} else if isFirst && e.Inode != 0 {
			e.Lineage = e.id
		}
	} else {
		c.clearJournals(e.folder, e.Place)
		if c.linger(e); !stored.Coming {
			c.retireBytes(e)
		}
		if c.retireContent(e); !e.Saved.GetComing() {
			e.Earlier = append(e.Earlier, e.keepForFallback()...) // Only now: saving an entry drops what it cannot need.
		}
	}
	if c.invalidate(e, e.Place); !stored.Coming { // A restart may undo that anyway, until it is opened or whole.
		c.noteSynced(e.folder, e.Place)
	}
	c.takeTime(e, revision)
	c.stamp(e)
	stored.Attributes = revision.Attributes
	origin := c.intent.Arriving(e.view(), stored)
	stored.Foreign, stored.BuiltOn, stored.ArrivedNs = origin.Foreign, origin.BuiltOn, c.listing.ArrivedNs(e.view(), origin.ArrivedNs)
	e.Saved, e.Agreed = stored, &entry.Agreed{Parent: revision.Id, Place: e.Place}
	if isFirst { // This index cannot say what the name had before, so the file never goes back to that.
		order.NoteOpened(e.Entry, stored)
	}
	c.save(e)
}

// retireBytes runs before sync lets go of the revision that an entry has whole.
func (c *Core) retireBytes(e *file) {
	if e.Kind == wire.Kind_FILE && e.LastWhole() != nil && !e.OnlyCopy {
		if e.LastWhole().Content.GetSize() > wire.MaxSmallBytes && len(c.incoming) > 1 {
			c.supply.Keep(e.view()) // The other downloads may want it.
		}
		c.keepIfTampered(e)
	}
}

// retireContent runs before sync replaces or removes what an entry shows.
func (c *Core) retireContent(e *file) {
	if e.Kind == wire.Kind_FILE && e.Saved != nil {
		c.dropPages(e)
		if e.OnlyCopy && !e.Saved.Partial {
			c.quarantineSaved(e, &entry.Aside{Path: c.path(e), Reason: losthistory.RescuedReason})
		}
	}
	e.OnlyCopy = false
	c.keepParted(e)
	c.retireNode(e)
}
