package files

import (
	"slices"

	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/rounds"

	"vouch/internal/device/store/content"
)

// The ops of a save that has stand-ins for hashes wait, until package rounds has found those.

// hashIfNext spares a save that has come to the head of its queue the wait for the next retry.
func (c *Core) hashIfNext(f *folder) {
	if len(f.queue.Ops) > 0 && f.queue.Ops[0].State == outbox.Unhashed && !f.queue.Ops[0].hurried {
		f.queue.Ops[0].hurried = true
		c.rounds.Hurry()
	}
}

func (v forRounds) SavesAhead(t *rounds.Tracked) bool {
	return slices.ContainsFunc(v.c.all, func(f *folder) bool {
		ahead := f.queue.Ops
		if own := slices.IndexFunc(f.queue.Ops, func(o *op) bool { return o.tracked == t }); own >= 0 {
			ahead = f.queue.Ops[:own]
		} else if !slices.ContainsFunc(t.Holders, func(k tree.Key) bool { return k.Folder == f.shared() }) {
			return false
		}
		return slices.ContainsFunc(ahead, func(o *op) bool { return o.Bytes != nil && o.State != outbox.Answered })
	})
}

func (v forRounds) SendHashed(t *rounds.Tracked) {
	c, manifest := v.c, t.Version.Manifest()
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
		c.finishAnswered(f)
	}
}

func (c *Core) reportUnhashed(s *report.Status) {
	if c.rounds.Unhashed() == 0 {
		return
	}
	for k, ops := range c.queued {
		if i := slices.IndexFunc(ops, func(o *op) bool { return o.State == outbox.Unhashed }); i >= 0 {
			s.Add(c.pathAt(k.folder, ops[i].Op.Place), "the save is finished, but cannot be sent yet: %v", ops[i].tracked.Unhashed())
		}
	}
}
