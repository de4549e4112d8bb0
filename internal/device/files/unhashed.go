package files

import (
	"errors"
	"slices"

	"vouch/internal/device/outbox"
	"vouch/internal/device/report"

	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/rpc"
)

// A save that shares a block with bytes which cannot be read for now is sealed
// with stand-ins for hashes (content.Unhashed). Here it is a save like any other:
// it has its own op, and can be edited, renamed and deleted. Only sending and
// applying it wait, until the block has been repaired.

// hasher is the versions whose stand-ins may still be in an entry or an op.
type hasher struct {
	unhashed []*tracked // Oldest first.
	hashing  bool
	rehash   bool // Another pass follows this one at once.
}

// awaitHashes has a version hashed as soon as it can be.
func (c *Core) awaitHashes(t *tracked) {
	if t.unhashed == nil {
		t.unhashed, c.unhashed, c.retryNow = content.ErrUnhashed, append(c.unhashed, t), true
		c.attend.raise()
	}
}

func (c *Core) retryHashing() {
	if c.hashing || len(c.unhashed) == 0 {
		return
	}
	c.hashing = true
	waiting := slices.Clone(c.unhashed)
	c.spawn(func() {
		for _, t := range waiting {
			c.hash(t)
		}
		c.locked(func() {
			if c.hashing = false; c.rehash {
				c.rehash = false
				c.retryHashing()
			}
		})
	})
}

// hashIfNext spares a save that has come to the head of its queue the wait for the next retry.
func (c *Core) hashIfNext(f *folder) {
	if len(f.queue.Ops) > 0 && f.queue.Ops[0].State == outbox.Unhashed && !f.queue.Ops[0].hurried {
		f.queue.Ops[0].hurried, c.rehash = true, c.hashing
		c.retryHashing()
	}
}

func (c *Core) hash(t *tracked) {
	var version *content.Version
	var absenceIsFinal bool
	c.locked(func() {
		if t.retired {
			c.forgetUnhashed(t)
		} else if c.connected.Load() || errors.Is(t.unhashed, content.ErrUnhashed) { // Offline, one try reports the damage.
			version, absenceIsFinal = t.version.Retain(), !c.savesAhead(t)
		}
	})
	if version == nil {
		return
	}
	defer version.Close()
	err := version.Hash(c.ctx, func(err error) bool {
		return absenceIsFinal && content.MayBeDamage(err) && (errors.Is(err, content.ErrDamaged) || rpc.CodeOf(err) == rpc.NotFound)
	})
	c.locked(func() {
		if t.unhashed = err; err == nil {
			c.noteHashes(t)
		}
	})
}

// savesAhead reports whether an earlier save may yet give the servers the block that a version stands on.
func (c *Core) savesAhead(t *tracked) bool {
	return slices.ContainsFunc(c.all, func(f *folder) bool {
		ahead := f.queue.Ops
		if own := slices.IndexFunc(f.queue.Ops, func(o *op) bool { return o.tracked == t }); own >= 0 {
			ahead = f.queue.Ops[:own]
		} else if !slices.ContainsFunc(t.holders, func(k key) bool { return k.folder == f }) {
			return false
		}
		return slices.ContainsFunc(ahead, func(o *op) bool { return o.Bytes != nil && o.State != outbox.Answered })
	})
}

// noteHashes replaces the stand-ins. A save that turned out to be lost then fails its upload, like any other.
func (c *Core) noteHashes(t *tracked) {
	manifest := t.version.Manifest()
	c.forgetUnhashed(t)
	c.editHolders(t, func(stored *entry.Stored) { stored.Content, stored.Record = manifest.Content, manifest.Record })
	for _, f := range c.all {
		for _, o := range f.queue.Ops {
			if o.tracked != t || o.State != outbox.Unhashed {
				continue
			}
			if content.Unhashed(o.Op.Content) || content.Differ(o.Op.Content, manifest.Content) {
				c.changeOp(o, func() { o.Op.Content = manifest.Content })
				c.vacancies++ // If a power cut brought the stand-ins back, the op would seem never to have been sent.
			}
			c.outbox.Offer(o)
		}
	}
	c.unsettled.raise()
}

func (c *Core) forgetUnhashed(t *tracked) {
	t.unhashed, c.unhashed = nil, slices.DeleteFunc(c.unhashed, func(other *tracked) bool { return other == t })
	c.announceChange()
}

func (c *Core) reportUnhashed(s *report.Status) {
	if len(c.unhashed) == 0 {
		return
	}
	for k, ops := range c.queued {
		if i := slices.IndexFunc(ops, func(o *op) bool { return o.State == outbox.Unhashed }); i >= 0 {
			s.Add(c.pathAt(k.folder, ops[i].Op.Place), "the save is finished, but cannot be sent yet: %v", ops[i].tracked.unhashed)
		}
	}
}
