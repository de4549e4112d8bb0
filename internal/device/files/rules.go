package files

import (
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/store/content"
	"vouch/internal/device/sync/ignorefiles"
	"vouch/internal/device/sync/outputs"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

const lateTable table = 'E' // folder, whether it was accepted, file: it had left before a rule matched it

// forRules is the core as a rulebook.Core.
type forRules struct{ view }

func (c *Core) newRules() *ignorefiles.Book {
	return ignorefiles.New(forRules{view{c}}, c.index, ignorefiles.Tables{
		Rules: tree.Table(rulesTable), Nested: tree.Table(nestedTable), Former: tree.Table(formerTable), Unshared: tree.Table(unsharedTable), Late: tree.Table(lateTable),
	}, c.cfg.Stopwatch)
}

// Ignored lists what stays on this device at or under a path. A directory stands for all that is in it.
func (c *Core) Ignored(path string) ([]report.Ignored, error) { return c.rules.Ignored(path) }

func (c *Core) resumeRules(f *folder) {
	f.wasAway = true
	for _, id := range c.lastParts(oddNameTable.in(f)) { // Earlier releases listed a subdirectory's rules there, and never read them.
		if place := c.peek(key{f, id}).GetPlace(); ignorefiles.IsFileAt(place) {
			c.rules.Add(f.shared().Key(place.Directory))
		}
	}
	c.rules.Resume(f.shared())
}

func (v forRules) AwaitsRevision(shared *tree.Folder, place *wire.Place) bool {
	c, f := v.c, ownFolder(shared)
	k := key{f, c.claims[spotOf(f, place)]}
	if k.id == 0 {
		k.id = ignorefiles.SavedAt(v, shared, place).ID
	}
	_, coming := c.incoming[k]
	return c.namesUnknown(f) || coming && len(c.queued[k]) == 0 && !c.excused(k)
}

func (v forRules) AwaitedOp(f *tree.Folder, place *wire.Place) uint64 {
	k := f.Key(v.c.claims[spotOf(ownFolder(f), place)])
	for left := len(v.c.incoming); left >= 0 && k.ID != 0; left, k.ID = left-1, v.c.incoming[ownKey(k)].blocker {
		if v.IsQueued(k) {
			return v.LastOp(k).Position
		}
	}
	return 0
}

func (v forRules) IsHeldUp(f *tree.Folder, position uint64) bool {
	return ownFolder(f).queue.Waiting.Blocks(position)
}

func (v forRules) Quarantine(o tree.Op, path, reason string) {
	v.c.quarantineStored(ownFolder(o.Folder), v.c.bytesOf(o.Owner.(*op)), o.Save(), &entry.Aside{Path: path, Reason: reason})
}

func (v forRules) DraftOf(k tree.Key) (*content.Draft, uint64) {
	if n := v.c.byEntry[ownKey(k)]; n != nil && n.work != nil {
		return n.work.draft, n.work.Changes
	}
	return nil, 0
}

func (v view) IsCompanion(k tree.Key) bool { return v.c.isCompanion(v.file(k)) }

func (v forRules) LeaveOnlyDeletion(k tree.Key) {
	ops := slices.Clone(v.c.queued[ownKey(k)])
	deletion := ops[len(ops)-1]
	for _, o := range ops[:len(ops)-1] {
		if !o.IsUntried() {
			v.c.changeOp(deletion, func() { deletion.Op.Parent = o.Op.Id })
		}
		v.c.drop(o)
	}
	v.c.uncompacted[deletion.folder] = max(v.c.uncompacted[deletion.folder], deletion.Position)
}

func (v forRules) GiveUpTurn(k tree.Key) {
	v.c.setTurn(v.file(k), 0)
	v.c.postponed.GiveUpTurns(v.Get(k))
	v.c.wakeBlocked(ownKey(k))
}

func (v forRules) HasUniqueName(e tree.File) bool { return v.c.intent.HasUniqueName(e) }

func (v forRules) ComesOfPrivate(e tree.File, hasNamesake bool) bool {
	return v.c.intent.ComesOfPrivate(e, hasNamesake)
}

func isRulesFile(place *wire.Place) bool {
	return ignorefiles.IsFileAt(place) || outputs.IsFileAt(place)
}
