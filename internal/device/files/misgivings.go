package files

import (
	"context"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/habits"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/rules/settle"
	"vouch/internal/doubt"
	"vouch/internal/wire"
)

// This file takes the evidence that marks a save, since it cannot decide or comes too late to hold it.

// keepMisgivings runs in the last transaction before a draft can come back from a crash as a save.
func (c *Core) keepMisgivings(n *node, reasons []string) {
	had := n.work.Misgivings
	if n.work.Misgivings = reasons; len(reasons)+len(had) > 0 {
		c.saveWork(n)
		c.afterwards(func() { _ = c.index.Sync() }) // A failure is no evidence against the save.
	}
}

// noteLateJournal takes any file, which may be the journal of a database that has left without it.
func (c *Core) noteLateJournal(journal *file) {
	if owner := c.own(c.journals.LeftWithout(journal.view())); owner != nil && c.intent.MayBeCopied(owner.inode()) {
		c.markDoubt(owner, held.LeftItsJournal)
	}
}

// dropOwnStump runs before a program removes a name, and its result afterwards. What it has only just closed there may be a stump,
// unless that was an edit: a tool that cleans up after a failure has neither read its output nor saved it before, nor used several handles.
// A new file and its deletion keep their turn until the program's fate tells. Any other stays as it was in history.
func (c *Core) dropOwnStump(p Process, directory Node, name string) (afterwards func()) {
	c.mu.Lock()
	defer c.unlock()
	for _, h := range c.awaited {
		if h.Opener != p {
			continue
		}
		if e, _ := c.child(directory, name); e == nil || !c.intent.MayBeOwnStump(&h.Handle, e.view()) {
			continue
		} else if e.Agreed == nil && h.turn != 0 && !settle.IsTemporary(name) && !habits.DeletesWhenDone.Of(h.Use.Writer(finished.ID(p))) {
			k, watch := e.key, c.cfg.Processes.Watch(p)
			k.folder.queue.Waiting.Hold(h.turn)
			return func() { c.sendUnlessStump(k, h.turn, watch) }
		}
		h.DropStump()
	}
	return func() {}
}

func (c *Core) sendUnlessStump(k key, turn uint64, writer Watch) {
	c.mu.Lock()
	defer c.unlock()
	if e := c.get(k); e != nil && !e.exists() {
		c.publish(e, true) // Or the next file of its name would be its next save, and leave it showing meanwhile.
	}
	creation := func() *op {
		if ops := c.queued[k]; len(ops) > 0 && ops[0].Op.Verb == wire.Op_CREATE && ops[0].IsUntried() {
			return ops[0]
		}
		return nil
	}
	var own *wire.Doubt
	if o := creation(); o != nil { // The mark stands only if the client stops first.
		own = o.Op.Doubt
		c.changeOp(o, func() { o.Op.Doubt = doubt.With(own, held.Deleted.Reason) })
	}
	c.spawn(func() {
		isStump := finished.WasCleaningUp(context.WithoutCancel(c.ctx), writer)
		c.locked(func() {
			if o := creation(); o != nil && isStump && c.get(k) == nil {
				c.dropAll(k)
			} else if o != nil {
				c.changeOp(o, func() { o.Op.Doubt = own })
			}
			c.releaseTurn(k.folder, turn)
		})
	})
}
