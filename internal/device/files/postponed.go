package files

import (
	"vouch/internal/device/programs/postponed"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// forPostponed is the core as a postponed.Core.
type forPostponed struct{ view }

func (c *Core) newPostponed() *postponed.Saves {
	return postponed.New(postponed.Config{
		Core: forPostponed{view{c}}, Index: c.index, Table: tree.Table(postponedTable),
		Rules: c.rules, Rounds: c.rounds, Bodies: c.bodies, Intent: c.intent, Stopwatch: c.cfg.Stopwatch,
	})
}

func (v forPostponed) HoldTurn(f *tree.Folder, turn uint64)    { ownFolder(f).queue.Waiting.Hold(turn) }
func (v forPostponed) ReleaseTurn(f *tree.Folder, turn uint64) { v.c.releaseTurn(ownFolder(f), turn) }

func (v forPostponed) Quarantine(f *tree.Folder, save *entry.Queued, reason string) {
	o := &op{Pending: outbox.Pending{Queued: save}, folder: ownFolder(f), tracked: v.c.rounds.Get(save.Bytes.Version)}
	forRules(v).Quarantine(o.view(), tree.PathAt(v, f, save.Op.Place), reason)
}

// keepUnsent runs before an entry's save is replaced, or loses the name that is listed for it.
func (c *Core) keepUnsent(e *file) { c.postponed.Keep(e.view(), e.listed, c.copies.Has(e.inode())) }

// enqueuePostponed queues the earlier saves of a file that is about to be created. It returns the verb of its last.
func (c *Core) enqueuePostponed(e *file) (verb wire.Op_Verb) {
	chain, turn := c.postponed.Take(e.view(), c.newOpID)
	for _, earlier := range chain {
		c.push(e.folder, earlier.Queued, earlier.Position)
		e.Agreed, verb = &entry.Agreed{Parent: earlier.Op.Id, Place: e.Place}, wire.Op_WRITE
	}
	c.setTurn(e, turn)
	return verb
}

// recallPostponed claims nothing for a stale index, so that the rebuild judges those saves.
func (c *Core) recallPostponed(r *recovery, f *folder) {
	c.postponed.Recall(f.shared(), func(id uint64, told *wire.Content) bool {
		return !r.stale && c.claimVersion(r, id, told) && !content.Differ(told, c.rounds.Get(id).Version.Manifest().Content)
	})
}
