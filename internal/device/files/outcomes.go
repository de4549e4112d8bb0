package files

import (
	"bytes"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/order"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/rules/plan"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/verdict"
	"vouch/internal/device/upkeep/setaside"
	"vouch/internal/wire"
)

// finishAnswered retires the ops whose effects the remote tree now holds. From
// then on their entries simply follow that tree, which undoes a change that lost
// a race, and brings in a conflict copy like any other new file.
func (c *Core) finishAnswered(f *folder) {
	for _, o := range f.queue.Front() {
		if !o.IsInLog() {
			continue
		}
		if earlier := c.queued[o.key()][0]; earlier != o && earlier.State == outbox.Answered {
			continue
		}
		c.noteLockedOut(o)
		e := c.get(o.key())
		c.noteIdleDeletion(o)
		c.keepDroppedMark(o)
		if o.Op.Verb == wire.Op_MOVE && o.Outcome.Reason == wire.WasDeleted {
			c.sendMoved(e, o)
		}
		switch {
		case o.Outcome.Result == wire.Outcome_REFUSED:
			c.refused(o, e)
			continue
		case e == nil || e.Agreed == nil:
		case e.Remote == nil && o.Outcome.File != e.id:
			e.Landed = o.Outcome.File
		case e.Remote != nil && !e.isDir():
			// A conflict copy that has been given another name here keeps it without a gap. Any other follows its original.
			isMoved := e.Landed != 0 || c.requests(e).LeaveName()
			if e.Landed = 0; isMoved && o.Outcome.File != e.id && !e.Agreed.Place.EqualVT(e.Remote.Place) {
				e.Landed = o.Outcome.File
			}
		}
		c.moves().Acknowledged(o.view())
		c.drop(o)
		if e != nil && o.Outcome.File != e.id {
			c.continueInCopy(e, o)
		} else if e != nil {
			c.noteWin(e, o)
		}
		// A directory cannot wait for its queue: the survivor's children need its place.
		if e != nil && e.isDir() && e.Landed != 0 && e.Place != nil {
			c.merge(e)
		}
	}
	f.queue.Compact(len(f.queue.Front()))
	c.moves().EndKept(f.shared())
	c.hashIfNext(f)
}

func (o *op) request() *wire.Op { return o.Op }

// continueInCopy shows the saves that follow a lost one in its conflict copy, so that their file can show the winner.
// Otherwise each next save would build on them, and a file that is saved more often than the queue drains would never catch up.
func (c *Core) continueInCopy(e *file, lost *op) {
	ops, copied := c.queued[e.key], c.get(key{e.folder, lost.Outcome.File})
	if copied == nil || !copied.Alive() || copied.Remote.Device != c.cfg.Device || copied.Agreed != nil || copied.Place != nil || len(c.queued[copied.key]) > 0 ||
		!order.Continue(lost.Op, ops, (*op).request) || !c.couldShowWinner(e) || !c.isFree(e.folder, copied.Remote.Place) {
		return
	}
	c.showSavesAs(e, copied, copied.Remote.Place)
	c.caughtUp(copied)
}

// couldShowWinner reports whether only its queued ops keep a file from other content. Two names may not stand for one file.
func (c *Core) couldShowWinner(e *file) bool {
	return e.Kind == wire.Kind_FILE && !c.isOffline(e.folder) && !e.folder.Rebuilding && !c.intent.IsFinishing(e.shared()) &&
		e.Saved != nil && !e.Saved.Coming && e.exists() && e.Remote.GetPlace().EqualVT(e.Place) &&
		plan.Incoming(e.Entry, plan.Facts{InUse: c.inUse(e)}) == plan.Replace
}

func (c *Core) isFree(f *folder, place *wire.Place) bool {
	return c.get(key{f, place.Directory}).exists() && c.at(f, place) == nil && c.leaver(f, place) == nil
}

// reassign gives all of an entry's queued ops to another, after its own.
func (c *Core) reassign(ops []*op, to key) {
	c.moves().Pass(ops[0].key().shared(), to.id)
	delete(c.queued, ops[0].key())
	c.queued[to] = append(c.queued[to], ops...)
	for _, o := range ops {
		if c.changeOp(o, func() { o.Entry = to.id }); o.State == outbox.Parked {
			c.outbox.Offer(o) // It has lost a race, and only its entry would have released it.
		}
	}
}

func (c *Core) refused(o *op, e *file) {
	reason := "the servers refused it: " + o.Outcome.Reason
	switch {
	case o.Outcome.Reason == wire.WasPurged && (o.Outcome.File == o.Entry || e != nil && e.Remote == nil && e.Continues != 0 && o.Outcome.File == e.Continues):
		if e != nil {
			c.dropPurged(e)
		}
	case e != nil && e.Remote == nil && e.Place != nil && e.Saved != nil:
		// It stays here, whole, until it is changed or accepted.
		e.Agreed, e.Refused = nil, reason
		e.Unsent = &entry.Unsent{Op: c.newOpID(), Blocks: entry.ChangedBlocks(nil, e.Saved.Content)}
		if o.Outcome.Reason == wire.NoSuchDirectory && (c.createAnew(c.parent(e)) || o.Position <= o.folder.lostUpTo) { // That may be back by now.
			c.retryRefusal(e)
		}
	case o.Bytes != nil:
		c.giveUp(o, reason)
		return
	default:
		c.notify(c.pathAt(o.folder, o.Op.Place), "a change was undone because "+reason)
	}
	c.drop(o)
}

// giveUp keeps the remains of a save that cannot be committed, and then forgets it.
func (c *Core) giveUp(o *op, reason string) {
	o.State = outbox.Failing
	path := c.pathAt(o.folder, o.Op.Place)
	judged := verdict.OfFound(verdict.Found{Unsaved: true})
	job := &setaside.Errand{Aside: &entry.Aside{Path: path, Reason: string(judged) + ": " + reason}, Version: c.bytesOf(o)}
	if o.saved.IsZero() && content.Unhashed(o.Op.Content) { // A stale index may lack the hashes under which it was sent.
		job.UnlessSent = &wire.HistoryRequest{Folder: o.folder.Id, Revision: o.Op.Id}
	}
	job.Then = func() {
		if r := job.SentAs; r != nil { // It stays queued until the log brings that, which would otherwise pass for a colleague's.
			o.State, o.Outcome = outbox.Answered, &wire.Outcome{Op: r.Id, File: r.File, Revision: r.Id, Seq: r.Seq}
			c.finishAnswered(o.folder)
			c.outbox.Sendable.Raise()
			return
		}
		if c.noteIncident(path, judged); job.Version == nil {
			c.notify(path, "a save was lost before it could be sent. Check the file, and save it again if need be")
		}
		c.offerResave(o)
		c.unwind(o)
	}
	c.errands.Add(job)
}

// offerResave has a lost op's content sent after all, if it has been saved again. That made no op, as it seemed to change nothing.
func (c *Core) offerResave(lost *op) {
	e, ops := c.get(lost.key()), c.queued[lost.key()]
	if !e.exists() || e.Agreed == nil || e.Unsent != nil || e.Saved == nil || e.Saved.Partial || lost.Outcome != nil ||
		!entry.SameContent(e.Saved.Content, lost.Op.Content) || slices.ContainsFunc(ops[slices.Index(ops, lost)+1:], func(o *op) bool { return o.Bytes != nil }) {
		return
	}
	sameCopy := e.Saved.Version == lost.Bytes.GetVersion() && (e.Saved.Version != 0 || e.Saved.Body == lost.Bytes.GetBody())
	if !sameCopy && (lost.tracked != nil || lost.Bytes.GetBody() != 0) {
		e.Unsent = &entry.Unsent{Op: c.newOpID(), Blocks: entry.ChangedBlocks(nil, e.Saved.Content)}
	}
}

// unwind takes an op that was never committed out of its file's chain.
func (c *Core) unwind(lost *op) {
	id, parent := lost.Op.Id, lost.Op.Parent
	for _, o := range slices.Clone(c.queued[lost.key()]) {
		if !bytes.Equal(o.Op.Parent, id) {
			continue
		}
		switch {
		case parent != nil:
			c.changeOp(o, func() { o.Op.Parent = parent })
		case o.Op.Verb == wire.Op_WRITE:
			c.changeOp(o, func() { o.Op.Verb, o.Op.Parent = wire.Op_CREATE, nil })
		default:
			id = o.Op.Id
			c.drop(o)
			continue
		}
		break
	}
	c.drop(lost)
	lost.folder.queue.Compact(len(lost.folder.queue.Ops))
	c.hashIfNext(lost.folder)
	e := c.get(lost.key())
	if e != nil {
		defer c.bypass(e, lost.Op)
	}
	if e == nil || !bytes.Equal(e.Agreed.GetParent(), id) {
		return
	}
	if e.Agreed.Parent = parent; parent != nil {
		return
	}
	// The servers have never heard of the file.
	e.Agreed = nil
	switch {
	case e.Unsent != nil:
	case e.Draft != nil:
		e.Saved = nil
	default:
		c.withdraw(e)
	}
}

// bypass has whatever of an entry would follow a lost op follow that op's parent.
// The servers would take a parent that they never heard of for a race.
func (c *Core) bypass(e *file, lost *wire.Op) {
	for _, earlier := range e.Earlier {
		if bytes.Equal(earlier.Parent, lost.Id) {
			earlier.Parent = lost.Parent
		}
	}
	stale := lost.Parent
	if bytes.Equal(stale, e.Agreed.GetParent()) {
		stale = nil
	}
	if bytes.Equal(e.Unsent.GetParent(), lost.Id) {
		e.Unsent.Parent = stale
	}
	if n := c.byEntry[e.key]; n != nil && n.work != nil && bytes.Equal(n.work.Parent, lost.Id) {
		n.work.Parent = stale
		c.saveWork(n)
	}
	c.save(e)
}
