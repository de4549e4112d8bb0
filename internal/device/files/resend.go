package files

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/rules/resend"
	"vouch/internal/device/sync/losthistory"
	"vouch/internal/wire"
)

// noteIdleDeletion records one from a lost history that found no file in this one. Another backup may have the file.
func (c *Core) noteIdleDeletion(o *op) {
	if o.Op.Verb == wire.Op_DELETE && o.Outcome.Result == wire.Outcome_MERGED && (o.Op.Crossed || o.Position <= o.folder.lostUpTo) {
		c.restores.SetWork(o.key().shared(), c.workOn(o.key()).Deleting(o.Op, o.Outcome.Seq, c.now()).Encode())
	}
}

// isResending reports work from before a restore that may not be acknowledged again yet.
func (f *folder) isResending() bool {
	return f.Member && f.queue.Held || !f.waitsForPerson() && len(f.queue.Ops) > 0 && f.queue.Ops[0].Position <= f.resent
}

// retryRefusal has the ops that replace a refused one count as that work. They are queued as the transaction ends.
func (c *Core) retryRefusal(e *file) {
	f := e.folder
	e.Refused, f.resent = "", math.MaxUint64
	c.afterwards(func() {
		c.locked(func() {
			f.resent = c.lastPosition
			c.announceChange()
		})
	})
}

// queueFirst puts lost work ahead of what was done on top of it.
func (c *Core) queueFirst(f *folder, across *losthistory.Crossing, plan resend.Plan) {
	for id, parent := range plan.Parents {
		e := c.get(key{f, id})
		c.rebase(e, e.Remote.Id, parent.Id)
		if slices.ContainsFunc(c.queued[e.key], (*op).replacesContent) {
			e.AssumeContent(parent.Content)
		}
	}
	f.queue.Compact(len(f.queue.Ops))
	later := f.queue.Ops
	f.queue.Ops = nil
	for _, o := range later {
		delete(c.queued, o.key())
		delete(c.deletions, spotOf(f, o.Op.Place)) // Earlier work does not refill its name.
	}
	for _, step := range plan.Steps {
		c.queueStep(f, across, step)
	}
	for _, o := range later {
		c.changeOp(o, func() { c.requeue(o, across) })
		c.noteRefill(o)
	}
	if f.resent = c.lastPosition; len(plan.Steps) > 0 {
		c.cfg.Logger.Warn("the servers went back to an earlier state, so this device's work since is sent again", "folder", f.Name, "changes", len(plan.Steps))
	}
}

// requeue moves an op to the end of the queue.
func (c *Core) requeue(o *op, across *losthistory.Crossing) {
	f := o.folder
	c.index.Delete(queueTable.in(f, o.Position))
	o.Position = c.nextTurn()
	o.pushed, f.queue.Ops, c.queued[o.key()] = o.Position, append(f.queue.Ops, o), append(c.queued[o.key()], o)
	o.Op = across.Carried(o.Op)
}

// rebase has all that followed an entry's lost revision follow another.
func (c *Core) rebase(e *file, lost, parent []byte) {
	for _, o := range c.queued[e.key] {
		if bytes.Equal(o.Op.Parent, lost) {
			c.changeOp(o, func() { o.Op.Parent, o.Op.ShownAsCopy = parent, o.Op.ShownAsCopy && o.Entry != o.Op.File }) // Its file need not be made anew.
		}
	}
	if bytes.Equal(e.Agreed.GetParent(), lost) {
		e.Agreed = &entry.Agreed{Parent: parent, Place: e.Agreed.Place}
	}
	c.bypass(e, &wire.Op{Id: lost, Parent: parent})
}

func (c *Core) queueStep(f *folder, across *losthistory.Crossing, step resend.Step) {
	queued, e := &entry.Queued{Op: step.Op, Entry: step.Op.File, From: step.From, Resent: new(entry.Resent)}, c.get(key{f, step.Op.File})
	if step.IsLast {
		queued.Resent = &entry.Resent{IsLast: true, Revision: step.Lost, Work: c.workOn(key{f, queued.Entry}).Encode()}
	}
	if step.Op.Kind == wire.Kind_FILE && (step.Op.Verb == wire.Op_CREATE || step.Op.Verb == wire.Op_WRITE) {
		queued.Blocks = entry.ChangedBlocks(step.Base, step.Op.Content)
		queued.Bytes = &entry.Stored{Body: e.Saved.Body, Partial: e.Saved.Partial, Version: e.Saved.Version}
	}
	k, versionControl := key{f, queued.Entry}, step.Op.VersionControl
	if c.push(f, queued, 0); step.Op.Moved && step.Op.Verb == wire.Op_DELETE && c.moves().Resume(k.shared()) {
		c.queued[k][len(c.queued[k])-1].State = outbox.Parked
	}
	if step.Op.Lost = c.workOn(k).In(across.Lost); step.TimeNs != 0 { // It keeps its time, by which rewinds and the brake go.
		step.Op.SavedNs, step.Op.ContactNs = min(c.now(), c.now()-cmp.Or(c.cfg.Contact(), c.now())+step.TimeNs), 0
	}
	if step.Op.Verb == wire.Op_DELETE {
		if step.Op.SavedAfter, step.Op.Crossed = 0, true; !step.Half {
			step.Op.SavedAfter = across.SeenBy(step.Op)
		}
	}
	// That took the mark of a later change, which gets it back. The brake is to judge this op as it did the first time.
	versionControl, step.Op.VersionControl = step.Op.VersionControl, versionControl
	if c.storeOp(c.queued[k][len(c.queued[k])-1]); e != nil {
		e.ByVersionControl = e.ByVersionControl || versionControl
		if step.Op.Verb == wire.Op_CREATE {
			e.Remote = nil
		} else if step.Op.Verb == wire.Op_WRITE && e.Alive() {
			e.AssumeContent(step.Base)
		}
		c.save(e)
	}
}
