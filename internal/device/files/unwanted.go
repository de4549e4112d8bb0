package files

import (
	"cmp"
	"slices"
	"time"

	"vouch/internal/device/entry"
	"vouch/internal/device/outbox"
	"vouch/internal/wire"
)

// roomPatience is how long a save still waits for room once its file has been deleted.
const roomPatience = time.Minute

// giveUpUnwanted sets aside the saves that a folder has no room for, if their file has been
// deleted since. Only its history would gain by them, and every later change would wait for that.
func (c *Core) giveUpUnwanted(f *folder) {
	if !c.connected.Load() || !f.queue.Deferral.Resting() || f.Rebuilding {
		return
	}
	ops := c.unwanted(f)
	if ops == nil || time.Duration(c.now()-ops[len(ops)-1].Op.SavedNs).Abs() < roomPatience || slices.ContainsFunc(ops, (*op).isUnderWay) {
		return
	}
	aside := &entry.Aside{Path: c.pathOfOp(f.firstToNeedRoom()), Reason: noRoomReason + ", and it was deleted"}
	for _, o := range ops {
		if o.needsRoom() {
			o.State = outbox.Failing
			c.addErrand(&errand{Aside: aside, version: c.bytesOf(o), then: func() { c.unwind(o) }})
		}
	}
}

// unwanted returns the ops of the first file that waits for room, if it has been deleted and what it held lives on nowhere.
func (c *Core) unwanted(f *folder) []*op {
	if !f.queue.Deferral.ShortOfRoom() {
		return nil
	}
	if first := f.firstToNeedRoom(); first != nil && c.isDeleted(c.successor(first)) {
		return c.queued[first.key()]
	}
	return nil
}

func (c *Core) isDeleted(o *op) bool {
	ops := c.queued[o.key()]
	return ops[len(ops)-1].Op.Verb == wire.Op_DELETE
}

// successor returns the op that carries on a deleted file's last save under another name, as after a save by rename, or else o.
func (c *Core) successor(o *op) *op {
	if !c.isDeleted(o) {
		return o
	}
	var held *wire.Content
	for _, own := range c.queued[o.key()] {
		held = cmp.Or(own.Op.Content, held)
	}
	for _, later := range o.folder.queue.Ops[o.folder.opsUpTo(o.Position):] {
		if later.State != outbox.Gone && later.Op.Content != nil && entry.SameContent(later.Op.Content, held) && !c.isDeleted(later) {
			return later
		}
	}
	return o
}

func (f *folder) firstToNeedRoom() *op {
	if i := slices.IndexFunc(f.queue.Ops, (*op).needsRoom); i >= 0 {
		return f.queue.Ops[i]
	}
	return nil
}

func (o *op) needsRoom() bool {
	return o.State != outbox.Answered && o.State != outbox.Gone && len(o.Blocks) > 0
}

func (o *op) isUnderWay() bool {
	return o.State == outbox.Sent || o.State == outbox.Uploading || o.State == outbox.Unhashed || o.State == outbox.Failing
}
