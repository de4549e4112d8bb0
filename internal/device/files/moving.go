package files

import (
	"slices"

	"vouch/internal/device/entry"
	"vouch/internal/device/moving"
	"vouch/internal/device/outbox"
	"vouch/internal/device/report"
	"vouch/internal/wire"
)

// A file is not deleted for others while its copy is on its way to another folder. The deletion waits
// without a turn, so that its own folder goes on. Only if its name is needed is it queued, and parked there.

const movingTable table = 'V' // folder, file → the id of its copy's folder, then the copy's, or zero once that has arrived

// moves is what a folder knows of the files that may have been moved into it.
type moves struct {
	saves   moving.Saves
	waiters map[uint64][]key // The deletions that wait for each, in other folders.
}

// wakeOnCopy has an entry revisited at the next change to a copy.
func wakeOnCopy(e *file, of key) {
	if of.folder.waiters == nil {
		of.folder.waiters = map[uint64][]key{}
	}
	if waiters := of.folder.waiters[of.id]; len(waiters) == 0 || waiters[len(waiters)-1] != e.key {
		of.folder.waiters[of.id] = append(waiters, e.key)
	}
}

// noteCopy hears of each entry that may have something to send.
func (c *Core) noteCopy(e *file) {
	saves := &e.folder.saves
	if len(c.all) < 2 || e.Place == nil || e.Unsent == nil && e.Draft == nil && len(c.queued[e.key]) == 0 {
		return
	}
	if len(e.folder.queue.Ops) == 0 {
		saves.Age(c.cfg.Stopwatch())
	}
	if original := c.crossedFrom(e); original != nil {
		saves.Note(original.id, e.id)
	} else if content := e.Saved.GetContent(); content.SizeVT() > 0 {
		saves.Note(moving.Sum(content), e.id)
	}
}

// copyOf takes an entry that has lost its name. The key is zero if it has no copy.
func (c *Core) copyOf(e *file) key {
	if len(c.all) < 2 {
		return key{}
	}
	if value := c.index.Get(movingTable.in(e.folder, e.id)); value != nil {
		return key{c.folderWithID(lastPart(value[:8])), lastPart(value)}
	}
	marks := []uint64{e.id}
	if content := e.Saved.GetContent(); content.SizeVT() > 0 {
		marks = append(marks, moving.Sum(content))
	}
	for _, mark := range marks {
		for _, f := range c.all {
			if k := (key{f, f.saves.Find(mark)}); f != e.folder && k.id != 0 && c.get(k).exists() && c.fateOf(k, e) != moving.Lost {
				c.rememberCopy(e, k)
				return k
			}
		}
	}
	return key{}
}

func (c *Core) rememberCopy(original *file, k key) {
	if c.fateOf(k, original) == moving.Arrived {
		k.id = 0
	}
	c.index.Put(movingTable.in(original.folder, original.id), append(encodeCount(k.folder.Id), encodeCount(k.id)...))
}

func (c *Core) fateOf(k key, original *file) moving.Fate {
	if k.folder == nil {
		return moving.Unwanted
	} else if k.id == 0 {
		return moving.Arrived
	}
	facts := moving.Copy{Queued: slices.ContainsFunc(c.queued[k], func(o *op) bool { return o.Op.Verb == wire.Op_CREATE || o.Op.Verb == wire.Op_WRITE })}
	if e := c.get(k); e.exists() {
		if e.Alive() && !e.isDir() && entry.SameContent(e.Remote.Content, original.Saved.GetContent()) {
			return moving.Arrived
		}
		facts.Unsent, facts.RuledOut = e.Unsent != nil || e.Draft != nil, c.isIgnoredNow(e)
		facts.Queued = facts.Queued || e.Unsent != nil && e.Turn != 0
		facts.Landed = e.Alive() && (e.isDir() || e.Remote.Device == c.cfg.Device)
	}
	return moving.Judge(facts)
}

// awaitedCopy returns the copy for which an entry's deletion waits, or nil.
func (c *Core) awaitedCopy(e *file) *file {
	if k := c.copyOf(e); c.fateOf(k, e).Waits() {
		return c.get(k)
	}
	return nil
}

// isMovingAway reports a file that a rename has taken to another folder, so that what takes its name must not replace it yet.
func (c *Core) isMovingAway(e *file) bool {
	row := movingTable.in(e.folder, e.id)
	if c.index.Get(row) == nil {
		return false
	}
	copied := c.awaitedCopy(e)
	is := copied != nil && !e.isDir() && copied.folder.saves.Find(e.id) != 0
	if !is {
		c.index.Delete(row)
	}
	return is
}

// forgetCopy runs when an entry may be about to go though it is not lost: a program moves or removes it, or it merges.
func (c *Core) forgetCopy(e *file) {
	for _, k := range e.folder.waiters[e.id] {
		c.index.Delete(movingTable.in(k.folder, k.id))
	}
}

// parks reports whether a queued op stays until unpark has seen it.
func (c *Core) parks(o *op) bool {
	return o.Op.Verb == wire.Op_DELETE && c.index.Get(movingTable.in(o.folder, o.Entry)) != nil && c.get(o.key()) != nil
}

// reviewMove follows each change to an entry, which may be either end of a move.
func (c *Core) reviewMove(e *file) {
	if c.noteCopy(e); e.Landed != 0 {
		c.forgetCopy(e)
	}
	for _, k := range e.folder.waiters[e.id] {
		waiter := c.get(k)
		if c.revisit(waiter); waiter != nil && waiter.Place == nil && c.index.Get(movingTable.in(k.folder, k.id)) != nil && c.copyOf(waiter) == e.key {
			c.rememberCopy(waiter, e.key)
		}
	}
	delete(e.folder.waiters, e.id)
	c.unpark(e)
}

// unpark lets a parked deletion go, unless the copy is leaving. It waits only for an earlier op, or two folders could wait for each other.
func (c *Core) unpark(e *file) {
	ops := c.queued[e.key]
	if len(ops) == 0 || ops[len(ops)-1].State != outbox.Parked {
		return
	}
	o, k := ops[len(ops)-1], c.copyOf(e)
	fate := c.fateOf(k, e)
	if fate == moving.Leaving && e.Alive() && (len(c.queued[k]) == 0 || c.queued[k][0].Position < o.Position) {
		wakeOnCopy(e, k)
		return
	}
	c.index.Delete(movingTable.in(e.folder, e.id))
	c.changeOp(o, func() {
		if o.Op.Moved = fate == moving.Arrived; fate == moving.Lost && !e.isDir() {
			o.Op.Parent = noRevision
			c.notify(c.pathOfOp(o), "it was moved to another folder, but its copy there was discarded or lost, so it has come back")
		}
	})
	c.outbox.Offer(o)
}

// eachMove visits the deletions that wait for a copy, and says whether that needs a person.
func (c *Core) eachMove(f *folder, visit func(original, copied *file, isStuck bool) bool) {
	prefix := movingTable.in(f)
	for row := range c.index.From(prefix, prefix) {
		if e := c.get(key{f, lastPart(row)}); e != nil {
			if copied := c.awaitedCopy(e); copied != nil && !visit(e, copied, c.fateOf(copied.key, e) == moving.Stuck || copied.folder.waitsForPerson() || copied.folder.queue.Deferral.Resting()) {
				return
			}
		}
	}
}

func (c *Core) hasMovesUnderWay(f *folder) (has bool) {
	c.eachMove(f, func(_, _ *file, isStuck bool) bool {
		has = !isStuck
		return isStuck
	})
	return has
}

func (c *Core) reportMoves(s *report.Status, f *folder) {
	count := 0
	c.eachMove(f, func(original, copied *file, isStuck bool) bool {
		if count++; isStuck {
			s.AddUnsynced(c.path(original), "others keep it until its copy, %s, has been sent", c.path(copied))
		}
		return count < maxUnshared
	})
}
