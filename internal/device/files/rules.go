package files

import (
	"vouch/internal/device/content"
	"vouch/internal/device/report"
	"vouch/internal/device/rulebook"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

const lateTable table = 'E' // folder, whether it was accepted, file: it had left before a rule matched it

// forRules is the core as a rulebook.Core.
type forRules struct{ view }

func (c *Core) newRules() *rulebook.Book {
	return rulebook.New(forRules{view{c}}, c.index, rulebook.Tables{
		Rules: tree.Table(rulesTable), Nested: tree.Table(nestedTable), Former: tree.Table(formerTable), Unshared: tree.Table(unsharedTable), Late: tree.Table(lateTable),
	}, c.cfg.Stopwatch)
}

// Ignored lists what stays on this device at or under a path. A directory stands for all that is in it.
func (c *Core) Ignored(path string) ([]report.Ignored, error) { return c.rules.Ignored(path) }

func (c *Core) resumeRules(f *folder) {
	f.wasAway = true
	for _, id := range c.lastParts(oddNameTable.in(f)) { // Earlier releases listed a subdirectory's rules there, and never read them.
		if place := c.peek(key{f, id}).GetPlace(); rulebook.IsFileAt(place) {
			c.rules.Add(f.shared().Key(place.Directory))
		}
	}
	c.rules.Resume(f.shared())
}

func (v forRules) AwaitsRevision(shared *tree.Folder, place *wire.Place) bool {
	c, f := v.c, ownFolder(shared)
	k := key{f, c.claims[spotOf(f, place)]}
	if k.id == 0 {
		k.id = rulebook.SavedAt(v, shared, place).ID
	}
	_, coming := c.incoming[k]
	return c.namesUnknown(f) || coming && len(c.queued[k]) == 0 && !c.excused(k)
}

func (v forRules) DraftOf(k tree.Key) (*content.Draft, uint64) {
	if n := v.c.byEntry[ownKey(k)]; n != nil && n.work != nil {
		return n.work.draft, n.work.Changes
	}
	return nil, 0
}

func (v view) IsCompanion(k tree.Key) bool { return v.c.isCompanion(v.file(k)) }

func (v forRules) Unqueue(f *tree.Folder, ids map[uint64]bool, matches func(tree.Op) bool) {
	v.c.unqueue(ownFolder(f), ids, matches)
}

func (v forRules) GiveUpTurn(k tree.Key) {
	v.c.setTurn(v.file(k), 0)
	v.c.wakeBlocked(ownKey(k))
}

func (v forRules) HasUniqueName(e tree.File) bool { return v.c.intent.HasUniqueName(e) }

func (v forRules) ComesOfPrivate(e tree.File, hasNamesake bool) bool {
	return v.c.intent.ComesOfPrivate(e, hasNamesake)
}

func isRulesFile(place *wire.Place) bool { return rulebook.IsFileAt(place) }
