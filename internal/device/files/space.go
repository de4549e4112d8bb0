package files

import (
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/space"
	"vouch/internal/wire"
)

// forSpace is the core as a space.Core.
type forSpace struct{ view }

func (c *Core) newSpace() *space.Keeper {
	return space.New(space.Config{
		Core: forSpace{view{c}}, Disk: c.cfg.Disk, Index: c.index, Store: c.store, Clock: c.cfg.Clock, Budget: c.cfg.Budget, Downloads: c.cfg.Downloads, DropPartway: c.supply.DropPartway,
		Tables: space.Tables{Stored: tree.Table(storedTable), Cached: tree.Table(cachedTable), Starved: tree.Table(starvedTable), Evicted: tree.Table(evictedTable)},
	})
}

func (c *Core) spaceLoop() {
	c.quarantine.KeepSpare()
	c.space.Run(c.ctx)
}

func (v forSpace) Download(e tree.File)                { v.c.want(ownKey(e.Key), e.Saved.Content) }
func (v forSpace) ForgetFailure(k tree.Key)            { delete(v.c.stalled, ownKey(k)) }
func (v forSpace) IsSaving() bool                      { return v.c.rounds.Len() > 0 }
func (v forSpace) IsLockedHere(e tree.File) bool       { return v.c.locks.IsLockedHere(e) }
func (v forSpace) Settle(tidying bool) error           { return v.c.rounds.Run(tidying) }
func (v forSpace) ConfirmHistory(f *tree.Folder) error { return v.c.restores.Confirm(f) }

func (v forSpace) Downloading(shared tree.Key) space.Download {
	k := ownKey(shared)
	t, wanted := v.c.wanted[k]
	download := space.Download{Wanted: wanted, Failure: v.c.stalled[k]}
	if t != nil {
		download.Begun, download.Fetched = true, t.Fetched.Load()
	}
	return download
}

func (v forSpace) IsSending() bool {
	return len(v.c.due)+len(v.c.awaited) > 0 || slices.ContainsFunc(v.c.all, func(f *folder) bool { return len(f.queue.Ops) > 0 && f.queue.MaySend() })
}

func (v forSpace) IsOpen(k tree.Key) bool {
	n := v.c.byEntry[ownKey(k)]
	return n != nil && n.version != nil
}

func (v forSpace) NeedsBytes(shared tree.File) bool {
	e := v.file(shared.Key)
	return v.c.hasOtherNames(e) || isRulesFile(e.Place) || v.c.inUse(e)
}

// hasOtherNames is false for a file whose hard links have all gone again.
func (c *Core) hasOtherNames(e *file) bool {
	return e.Link != 0 && slices.ContainsFunc(c.lastParts(linkTable.in(e.folder, e.Link)), func(id uint64) bool { return id != e.id })
}

func (v forSpace) SetKeep(k tree.Key, keep entry.Keep) {
	e := v.file(k)
	e.Keep = keep
	v.c.save(e)
}

func (v forSpace) LeaveOnDemand(k tree.Key) {
	v.ForgetFailure(k)
	v.file(k).Saved.Coming = false
	v.c.save(v.file(k))
}

func (v forSpace) Lacking(folder uint64, blocks []wire.Hash) ([]wire.Hash, error) {
	return v.c.restores.Lacking(folder, blocks)
}

func (v forSpace) DropBytes(k tree.Key, bytes int64) {
	c, e := v.c, v.file(k)
	c.clearSpentJournals(e)
	old, n := e.Saved, c.byEntry[e.key]
	delete(c.damaged, e.key)
	delete(c.stalled, e.key)
	if n != nil {
		c.cfg.Kernel.InvalidateNode(n.id)
	}
	if n != nil && n.version != nil && old.Partial && c.bodies.Sharers(old.Body) == 0 {
		// A stream through a file larger than the disk must lose what it has read.
		version := n.version.Retain()
		c.afterwards(func() {
			defer version.Close()
			_ = version.Evict() // If it is refused, the next round picks something else.
		})
		return
	}
	if old.Partial && bytes == 0 {
		return
	}
	e.Saved, e.Link = c.absent(old.Attributes, old.Content), 0
	e.Saved.Coming = old.Coming
	e.Saved.CtimeNs, e.Saved.Foreign, e.Saved.BuiltOn, e.Saved.ArrivedNs = old.CtimeNs, old.Foreign, old.BuiltOn, old.ArrivedNs
	c.save(e)
}

func (v forSpace) IsOfPresentHistory(f *tree.Folder) bool { return v.c.restores.IsOfPresentHistory(f) }
