package files

import (
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/settle"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A file that is queued but has never left does not sync yet, so a new rule still stops it, and so does a move to an ignored place.

// Unqueue leaves it to rejoin if the servers turn out to have the entry.
func (v forRules) Unqueue(k tree.Key, matches func(tree.Op) bool) {
	c, e, last := v.c, v.file(k), v.LastOp(k)
	if e.exists() {
		c.postponed.TakeBack(v.OpsOf(k), matches)
	}
	if c.dropAll(ownKey(k)); e != nil {
		e.Ignored = last.Op.Place.EqualVT(e.Place) && matches(last)
		c.makeNew(e)
		c.watchNames(e)
	}
}

func (v forRules) Compact()            { v.c.compactQueues() }
func (v forRules) QueueNow(k tree.Key) { v.c.publish(v.file(k), true) }

// unqueueSaves drops the ops of a file that is about to be deleted for having become ignored, if none has left.
// The deletion still goes, since an earlier run may have sent them. It does nothing to a file that the servers lack.
func (c *Core) unqueueSaves(e *file) {
	if c.hasNeverLeft(e) {
		c.dropAll(e.key)
	}
}

func (c *Core) dropAll(k key) {
	ops := slices.Clone(c.queued[k])
	for _, o := range ops {
		c.drop(o)
	}
	c.uncompacted[k.folder] = max(c.uncompacted[k.folder], ops[len(ops)-1].Position)
}

func (c *Core) hasNeverLeft(e *file) bool {
	ops := c.queued[e.key]
	return len(ops) > 0 && ops[0].Op.Verb == wire.Op_CREATE && !e.isDir() && e.Remote == nil && !e.Saved.GetPartial() && !e.folder.Rebuilding &&
		!slices.ContainsFunc(ops, func(o *op) bool { return !o.IsUntried() })
}

// isTakenBack reports such a file that has just been moved to an ignored place, and not as a backup. Whatever fills its name must not send it.
func (c *Core) isTakenBack(e *file) bool {
	return e.Place != nil && c.hasNeverLeft(e) && c.leavesSync(e, e.Place) && settle.OfMove(e.Agreed.Place, e.Place) != settle.Backup
}

// compactQueues runs once for each transaction, which may have moved a whole tree.
func (c *Core) compactQueues() {
	for f, last := range c.uncompacted {
		delete(c.uncompacted, f)
		f.queue.Compact(f.opsUpTo(last))
		c.hashIfNext(f)
	}
}

// makeNew has an entry judged as if it had never been queued.
func (c *Core) makeNew(e *file) {
	e.Agreed, e.AttributesUnsent = nil, false
	for _, earlier := range e.Earlier {
		earlier.Parent = nil
	}
	if e.Saved != nil {
		e.Unsent = &entry.Unsent{Op: c.newOpID(), Blocks: entry.ChangedBlocks(nil, e.Saved.Content)}
	}
	c.save(e)
}
