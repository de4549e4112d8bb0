package files

import (
	"maps"
	"slices"
	"strings"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/resend"
	"vouch/internal/device/store/content"
	"vouch/internal/device/sync/losthistory"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// forRestores is the core as a restores.Core.
type forRestores struct{ view }

func (c *Core) newRestores() *losthistory.Keeper {
	return losthistory.New(losthistory.Config{
		Core: forRestores{view{c}}, Remote: c.cfg.Remote, Index: c.index, Store: c.store,
		Tables: losthistory.Tables{Work: tree.Table(workTable), Abandoned: tree.Table(abandonedTable), Gap: tree.Table(gapTable), Restore: tree.Table(restoreTable)},
		Device: c.cfg.Device, EnrolledNs: c.cfg.EnrolledNs, Clock: c.cfg.Clock, Contact: c.cfg.Contact, Listing: c.listing, Progress: c.rebuilder.NoteProgress,
	})
}

func (c *Core) workOn(k key) resend.Work { return c.restores.WorkOn(k.shared()) }

func (v view) NamesUnknown(f *tree.Folder) bool              { return v.c.namesUnknown(ownFolder(f)) }
func (v forRestores) IsMoving(k tree.Key) bool               { return v.c.isMoving(v.file(k), nil) }
func (v view) IsHeld(f *tree.Folder) bool                    { return ownFolder(f).queue.Held }
func (v forRestores) Carry(k tree.Key, by *wire.FirstCommit) { v.c.moveIfCarried(v.file(k), by) }
func (v forRestores) Withdraw(o tree.Op)                     { v.c.drop(ownOp(o)) }
func (v forRestores) NoteLogged(o tree.Op)                   { ownOp(o).logged = true }
func (v forRestores) QueueNow()                              { v.c.publishDue(true) }

func (v forRestores) Claimant(f *tree.Folder, place *wire.Place) uint64 {
	return v.c.claims[spotOf(ownFolder(f), place)]
}

func (v forRestores) OpenCopy(k tree.Key, saved *entry.Stored) (*content.Version, bool, error) {
	version, err := v.c.openStored(v.file(k), saved)
	return version, !saved.Fresh && v.file(k).Draft == nil && v.c.bodies.Sharers(saved.Body) == 0, err
}

func (v forRestores) QuarantineLater(k tree.Key, saved *entry.Stored, reason string) error {
	version, err := v.c.openStored(v.file(k), saved)
	v.c.quarantineStored(ownFolder(k.Folder), version, saved, &entry.Aside{Path: v.c.path(v.file(k)), Reason: reason})
	return err
}

func (v forRestores) SetHeld(f *tree.Folder, held bool) {
	queue := ownFolder(f).queue
	if queue.Held && !held {
		v.c.outbox.Sendable.Raise()
		v.c.outbox.Uploadable.Raise()
		v.WantUpkeep()
		v.Announce()
	}
	queue.Held = held
}

func (v forRestores) Replace(f *tree.Folder, revision *wire.Revision) {
	v.c.rules.KeepLost(v.Get(f.Key(revision.File)))
	v.c.takeRemote(ownFolder(f), revision)
}

func (v forRestores) Follow(o tree.Op, head *wire.Revision) {
	v.c.changeOp(ownOp(o), func() { o.Op.Parent, v.file(o.Key()).Remote = head.Id, head })
}

func (v forRestores) SendFirst(across *losthistory.Crossing, plan resend.Plan, worked []*resend.File) {
	v.c.noteFollowers(ownFolder(across.Folder), worked, plan)
	v.c.queueFirst(ownFolder(across.Folder), across, plan)
}

func (v forRestores) GiveUpBody(k tree.Key, body uint64) {
	c, e := v.c, v.file(k)
	if e == nil || e.Saved.GetFresh() {
		return
	}
	for _, stored := range e.Copies() {
		if stored.Body == body {
			stored.Body, stored.Record, stored.Version, stored.Partial = uint64(c.store.NewID()), nil, 0, true
		}
	}
	c.save(e)
}

// retryRefused runs once a folder follows another history. An op that left before then may have named a directory that was lost.
func (c *Core) retryRefused(f *folder) {
	for _, k := range slices.Collect(maps.Keys(c.refusals)) {
		if e := c.get(k); k.folder == f && e != nil {
			c.retryRefusal(e)
			c.save(e)
		}
	}
}

// createAnew takes a directory that the servers say they never had. It reports whether they are now to get it.
func (c *Core) createAnew(directory *file) bool {
	queued := len(c.queued[directory.key]) > 0
	if (directory.Remote.GetDeleted() || strings.HasSuffix(directory.Refused, wire.WasUndone)) && !queued {
		directory.Remote, directory.Agreed, directory.Unsent, directory.Refused = nil, nil, &entry.Unsent{Op: c.newOpID()}, ""
		c.save(directory)
	}
	return !directory.isRoot() && directory.Remote == nil && directory.Refused == "" && (directory.Agreed == nil || queued)
}
