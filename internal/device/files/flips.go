package files

import (
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/store/verdict"
	"vouch/internal/wire"
)

// An op may wait in memory for days. It carries a checksum from when it was stored, which is
// tested here as it leaves, and again by the gateway.

// takeSound returns the next commit, or nil if there is none or its ops had to be mended first.
func (c *Core) takeSound() *outbox.Commit[*op] {
	commit := c.outbox.Take(c.inlineContent)
	if commit == nil {
		return nil
	}
	for _, o := range commit.Ops {
		if o.Op.Altered() {
			c.outbox.PutBack(commit)
			c.mend(o)
			c.announceChange()
			return nil
		}
	}
	return commit
}

// mend reports whether an op is as it was stored, or could be made so. If not, it fares like one that the servers refused.
func (c *Core) mend(o *op) bool {
	if c.reloadIfAltered(o) {
		return true
	}
	c.noteFlip(c.pathAt(o.folder, o.Op.Place))
	o.State, o.Outcome = outbox.Answered, &wire.Outcome{Result: wire.Outcome_REFUSED, Reason: "it had changed in this device's memory"}
	c.finishAnswered(o.folder)
	return false
}

// reloadIfAltered reports false if neither an op nor the index's copy of it is sound.
func (c *Core) reloadIfAltered(o *op) bool {
	if !o.Op.Altered() {
		return true
	}
	stored := new(entry.Queued)
	if stored.UnmarshalVT(c.index.Get(queueTable.in(o.folder, o.Position))) != nil || stored.Op == nil || stored.Op.Altered() {
		return false
	}
	o.Op = stored.Op
	c.noteFlip(c.pathAt(o.folder, o.Op.Place))
	return true
}

// changeOp is the only way to change a queued op. A new sum would vouch for a flipped bit, so only a sound op gets one.
func (c *Core) changeOp(o *op, change func()) {
	sound := c.reloadIfAltered(o)
	if change(); sound {
		o.Op.Sum = o.Op.Checksum()
	}
	c.storeOp(o)
	o.folder.queue.Changed(o)
}

func (c *Core) noteFlip(path string) {
	c.noteIncident(path, verdict.Flip)
	c.notify(path, "a bit changed in this device's memory, and was caught before it could be sent. Have the memory tested")
}
