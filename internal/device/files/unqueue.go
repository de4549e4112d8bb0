package files

import (
	"slices"

	"vouch/internal/device/entry"
	"vouch/internal/device/outbox"
	"vouch/internal/device/settle"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A file that is queued but has never left does not sync yet, so a new rule still stops it, and so does a move to an ignored place.

// unqueue takes some new entries back, and keeps them here. If the servers turn out to have one, rejoin deals with it.
func (c *Core) unqueue(f *folder, matched map[uint64]bool, matches func(tree.Op) bool) {
	named := map[uint64]int{} // A directory stays while other ops name it.
	for _, o := range f.queue.Ops {
		if o.State != outbox.Gone {
			named[o.Op.Place.GetDirectory()]++
		}
	}
	isOut := func(o *op) bool {
		return o.State == outbox.Sent || o.State == outbox.Answered || o.State == outbox.Failing
	}
	for _, kinds := range [][]wire.Kind{{wire.Kind_FILE, wire.Kind_SYMLINK}, {wire.Kind_DIRECTORY}} {
		for _, first := range slices.Backward(f.queue.Ops) {
			if !matched[first.Entry] || !slices.Contains(kinds, first.Op.Kind) || named[first.Entry] > 0 {
				continue
			}
			ops, e := slices.Clone(c.queued[first.key()]), c.get(first.key())
			if len(ops) == 0 || ops[0] != first || slices.ContainsFunc(ops, isOut) || e != nil && e.Remote != nil {
				continue
			}
			if e.exists() {
				c.postponed.TakeBack(view{c}.OpsOf(e.shared()), matches)
			}
			for _, o := range ops {
				named[o.Op.Place.GetDirectory()]--
				c.drop(o)
			}
			if e != nil {
				last := ops[len(ops)-1]
				e.Ignored = last.Op.Place.EqualVT(e.Place) && matches(last.view())
				c.makeNew(e)
				c.watchNames(e)
			}
		}
	}
	f.queue.Compact(len(f.queue.Ops))
	c.hashIfNext(f)
}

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
