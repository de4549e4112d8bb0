package files

import (
	"bytes"
	"cmp"
	"slices"

	"vouch/internal/device/rules/order"
	"vouch/internal/device/rules/outbox"
)

// An entry with a queued op does not follow the remote tree. But what a stale index still
// queues was mostly committed long ago, and may have been replaced since. So each such op
// is put to the servers before its folder's names count as known, and one that they cannot
// answer yet does not keep a newer revision from being shown.

// askFirst has an op sent without its bytes. The servers either remember it or ask for them.
func (c *Core) askFirst(o *op) {
	if o.State != outbox.Unhashed {
		o.WithoutBytes()
	}
	if ops := c.queued[o.key()]; len(ops) > 1 {
		before := ops[len(ops)-2]
		o.replaces = cmp.Or(before.Op.Content, before.replaces)
	} else if known := c.peek(o.key()).GetRemote(); known != nil && (bytes.Equal(known.Id, o.Op.Parent) || !known.WroteContent()) {
		o.replaces = known.Content
	}
}

// askedAll reports whether the queue has been answered as far as it can be without an upload.
func (f *folder) askedAll() bool {
	// An op without bytes either was committed long ago or never will be, and that is soon known.
	undecided := func(o *op) bool {
		return o.tracked == nil && o.Bytes.GetBody() == 0 && (o.State == outbox.NeedsUpload || o.State == outbox.Uploading || o.State == outbox.Failing)
	}
	return !f.Writer || f.queue.Deferral.Last() != nil || f.queue.Idle() && !slices.ContainsFunc(f.queue.Ops, undecided)
}

// releaseOvertaken runs once the remote tree is current. It lets each file follow that tree if
// the tree has gone past its ops. They go on by themselves, as if another device had made them.
func (c *Core) releaseOvertaken(f *folder) {
	var queue []*op
	c.locked(func() { queue = slices.Clone(f.queue.Ops) })
	inChunks(c, queue, func(o *op) {
		e, ops := c.get(o.key()), c.queued[o.key()]
		if e == nil || len(ops) == 0 || ops[0] != o || !c.isOvertaken(e, ops) {
			return
		}
		c.reassign(ops, key{f, c.newID()})
		c.save(e)
	})
}

func (c *Core) isOvertaken(e *file, ops []*op) bool {
	if usedSinceStart := e.Draft != nil || !ops[len(ops)-1].saved.IsZero(); usedSinceStart || e.isDir() {
		return false
	}
	if id, claimed := c.claims[spotOf(e.folder, e.Place)]; claimed {
		if rival := c.get(key{e.folder, id}); !rival.Vacated() && len(c.queued[rival.key]) == 0 {
			return true
		}
	}
	if e.Remote == nil {
		return false
	}
	knewPlace := func(o *op) bool { return o.Op.Place.EqualVT(e.Remote.Place) || o.From.EqualVT(e.Remote.Place) }
	if lostName := e.Remote.ConflictOf != 0 && !slices.ContainsFunc(ops, knewPlace); lostName {
		return true
	}
	return !slices.ContainsFunc(ops, func(o *op) bool { return order.AccountsFor(o.Op, o.replaces, e.Remote) })
}
