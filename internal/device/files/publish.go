package files

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"vouch/internal/device/programs/intent"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/plan"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/device/rules/timings"
	"vouch/internal/wire"
)

// publish queues the ops that an entry's local changes call for. Unless forced,
// it first gives a multi-step save the time to finish, and the change keeps its turn meanwhile.
func (c *Core) publish(e *file, force bool) {
	if waits := c.tryToPublish(e, force); !waits {
		c.setTurn(e, 0)
	} else if e.Turn == 0 {
		c.setTurn(e, c.nextTurn())
		if !e.onlySetsAttributes() {
			e.folder.queue.Bar(e.Turn)
		}
	}
	c.moves().Changed(e.view())
}

func (e *file) onlySetsAttributes() bool {
	verbs, _ := plan.Outgoing(e.Entry)
	return len(verbs) == 1 && verbs[0] == wire.Op_SET_ATTRIBUTES
}

// tryToPublish reports whether a change is left that will go by itself. One that waits for a person does not count.
func (c *Core) tryToPublish(e *file, force bool) (waits bool) {
	if e == c.staging {
		return false
	}
	if c.dropBeginning(e); intent.IsPrivate(e.Unsent.GetParent()) {
		c.divert(e)
	}
	if !c.reviewDatabase(e) {
		return false
	}
	verbs, wait := plan.Outgoing(e.Entry)
	if len(verbs) == 0 {
		c.reviewSharing(e)
		delete(c.due, e.key)
		return false
	}
	if verbs[0] == wire.Op_DELETE && !force {
		if kept, keepsTurn := c.keptForBytes(e); kept {
			delete(c.due, e.key)
			return keepsTurn
		}
	}
	moves := verbs[0] == wire.Op_MOVE
	if e.Place != nil && (e.Agreed == nil || moves) {
		c.publish(c.parent(e), true)
	}
	if e.Agreed == nil {
		if c.reviewSharing(e); e.Ignored {
			if delete(c.due, e.key); e.Alive() && len(c.queued[e.key]) == 0 {
				c.rejoin(e)
			}
			return c.rules.Delays(e.shared())
		}
		if c.intent.HasUniqueName(e.view()) || !e.isDir() && sharing.Stem(string(e.Place.Name)) != "" {
			wait = max(wait, timings.Temporary)
		}
	}
	if mayWait := !c.postponed.IsOverdue(e.view()); !force && (mayWait && c.awaitsItsJob(e) || c.copySettles(e) || mayWait && wait > 0 && !c.hasSettled(e.key, wait)) {
		return true
	}
	delete(c.due, e.key)
	c.intent.EndWait(e.view())
	if moves && c.leavesSync(e, e.Place) {
		c.detach(e)
		return e.Turn != 0 // Its deletion may wait.
	}
	if e.justFreed && verbs[0] == wire.Op_CREATE && c.publishStaged(e) {
		return false
	}
	for _, verb := range verbs {
		c.enqueue(e, verb)
	}
	if verbs[0] == wire.Op_CREATE && e.isDir() {
		if slices.ContainsFunc(c.children(e.key), func(child *file) bool { return !child.onList }) {
			for _, child := range c.asSaved(e)[1:] {
				c.revisit(child)
			}
		}
	}
	return false
}

// detach deletes a file or a tree for everyone else, and keeps it here.
func (c *Core) detach(e *file) {
	children := c.children(e.key)
	c.leaveToLinks(e)
	twin := c.split(e)
	if twin.Ignored = true; twin.Saved != nil {
		twin.Saved.WasShared = true
	}
	c.reviewOwed(twin)
	c.watchNames(twin)
	for _, child := range children {
		child.Place = placeIn(twin.id, string(child.Place.Name))
		c.save(child)
	}
	for _, child := range children { // Only now: publishing one may publish another, which must not lead back to e.
		c.publish(child, true)
	}
	c.unqueueSaves(e)
	c.publish(e, c.owedFrom(e) == nil)
}

// rejoin deals with an ignored entry that the servers turn out to have, as when a power
// cut undid the rename after which it was sent. Their file must arrive all the same.
func (c *Core) rejoin(e *file) {
	if e.isDir() { // What is in it on the servers names this id.
		e.Agreed = &entry.Agreed{Parent: e.Remote.Id, Place: e.Place}
	} else {
		c.split(e).Ignored = true
		e.Saved, e.Earlier = nil, nil
	}
	e.Unsent, e.AttributesUnsent, e.Ignored = nil, false, false
	c.save(e)
}

// amend puts an entry's attributes in its last op, if that can still take them.
func (c *Core) amend(e *file) bool {
	ops := c.queued[e.key]
	if len(ops) == 0 {
		return false
	}
	o := ops[len(ops)-1]
	if o.saved.IsZero() || !bytes.Equal(o.Op.Id, e.Agreed.GetParent()) || !o.MayBeAmended() || !c.mend(o) {
		return false
	}
	c.changeOp(o, func() {
		o.Op.Attributes, o.Op.Doubt, e.AttributesUnsent = e.Saved.GetAttributes(), cmp.Or(e.Saved.GetDoubt(), o.Op.Doubt), false
		c.stampOp(o)
	})
	c.save(e)
	return true
}

func (c *Core) enqueue(e *file, verb wire.Op_Verb) {
	if verb == wire.Op_SET_ATTRIBUTES && c.amend(e) {
		return
	} else if verb == wire.Op_CREATE {
		verb = c.enqueuePostponed(e)
	}
	c.intent.Queueing(e.view(), verb)
	request := &wire.Op{Id: c.newOpID(), Verb: verb, File: e.id, Parent: e.Agreed.GetParent(), Kind: e.Kind, Place: e.Place}
	queued := &entry.Queued{Op: request, Entry: e.id}
	if e.Remote == nil && e.Agreed != nil { // The save that it follows may have left before it was shown as a copy.
		request.ApartFrom = e.ConflictOf
	}
	switch verb {
	case wire.Op_DELETE:
		// A directory goes only once all that was in it has gone or moved.
		for _, id := range slices.Sorted(maps.Values(e.folder.vacated[e.id])) {
			c.publish(c.get(key{e.folder, id}), true)
		}
		if request.Place, queued.From = e.Agreed.Place, e.Agreed.Place; bytes.Equal(request.Parent, noRevision) {
			c.notify(c.path(e), undoneDeletion)
		} else if e.StillNeeded {
			request.Parent = noRevision
			c.notify(c.pathAt(e.folder, request.Place), intent.DeletionUndone)
		} else if c.wasCutInMidSave(e) {
			request.Parent = noRevision // As if the cut had taken the whole save, and not only its new file.
		}
	case wire.Op_MOVE:
		queued.From = e.Agreed.Place
	case wire.Op_SET_ATTRIBUTES:
		request.Attributes, request.Doubt, e.AttributesUnsent = e.Saved.GetAttributes(), e.Saved.GetDoubt(), false
	case wire.Op_CREATE, wire.Op_WRITE:
		request.Id, request.Attributes, request.Content = e.Unsent.Op, e.Saved.Attributes, e.Saved.Content
		request.Resumed, request.Doubt, request.Moved = e.Saved.Resumed, e.Saved.Doubt, c.moves().IsCopy(e.shared(), verb)
		if e.Unsent.Parent != nil {
			request.Parent = e.Unsent.Parent
		}
		if verb == wire.Op_WRITE && e.Intended != nil {
			request.Place = e.Intended // If the file that it lost to has been deleted since, it comes back there.
		}
		if e.Kind == wire.Kind_FILE {
			queued.Blocks = e.Unsent.Blocks
			queued.Bytes = &entry.Stored{Body: e.Saved.Body, Partial: e.Saved.Partial, Version: e.Saved.Version}
		}
		e.Unsent, e.AttributesUnsent, e.Intended = nil, false, nil
	}
	// Beside its copy, a file follows neither an edit that goes into that, nor a touch of the winner.
	if !e.isBesideCopy() || bytes.Equal(request.Parent, besideCopy) && verb != wire.Op_SET_ATTRIBUTES {
		e.Agreed = &entry.Agreed{Parent: request.Id, Place: e.Place}
	}
	if verb == wire.Op_DELETE {
		e.Agreed, e.Landed = nil, 0
	}
	c.push(e.folder, queued, e.Turn)
	c.save(e)
}
