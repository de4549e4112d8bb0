package files

import (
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
	if !c.connected.Load() || !f.queue.Deferral.ShortOfRoom() || !f.queue.Deferral.Resting() || f.Rebuilding {
		return
	}
	first := f.firstToNeedRoom()
	if first == nil {
		return
	}
	ops := c.queued[first.key()]
	last := ops[len(ops)-1]
	if last.Op.Verb != wire.Op_DELETE || time.Duration(c.now()-last.Op.SavedNs).Abs() < roomPatience || slices.ContainsFunc(ops, (*op).isUnderWay) {
		return
	}
	aside := &entry.Aside{Path: c.pathOfOp(first), Reason: noRoomReason + ", and it was deleted"}
	for _, o := range ops {
		if o.needsRoom() {
			o.State = outbox.Failing
			c.addErrand(&errand{Aside: aside, version: c.bytesOf(o), then: func() { c.unwind(o) }})
		}
	}
}

func (f *folder) firstToNeedRoom() *op {
	if i := slices.IndexFunc(f.queue.Ops, (*op).needsRoom); i >= 0 {
		return f.queue.Ops[i]
	}
	return nil
}

func (o *op) needsRoom() bool { return o.State != outbox.Answered && len(o.Blocks) > 0 }

func (o *op) isUnderWay() bool {
	return o.State == outbox.Sent || o.State == outbox.Uploading || o.State == outbox.Unhashed || o.State == outbox.Failing
}
