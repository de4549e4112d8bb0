package files

import (
	"bytes"
	"context"
	"slices"

	"vouch/internal/device/outbox"
	"vouch/internal/wire"
)

// withdrawResent takes back the ops that were queued for a history which is now lost as well.
// Their files stand as they did before that, so the next plan is made from the work itself.
func (c *Core) withdrawResent(f *folder) error {
	ctx, cancel := context.WithTimeout(c.ctx, catchUpPatience)
	defer cancel()
	if err := c.await(ctx, func() bool {
		return !slices.ContainsFunc(f.queue.Front(), func(o *op) bool { return o.Resent != nil && o.State == outbox.Sent })
	}); err != nil {
		return err
	}
	defer c.unlock()
	for _, last := range slices.Clone(f.queue.Ops) {
		k, was := last.key(), last.Resent
		if !was.GetIsLast() || k.id != last.Op.File || last.State == outbox.Failing || bytes.Equal(c.peek(k).GetRemote().GetId(), last.Op.Id) {
			continue
		}
		e := c.get(k)
		if e == nil {
			e = c.add(k, last.Op.Kind)
		}
		if e.Remote = was.Revision; e.Remote != nil {
			c.rebase(e, last.Op.Id, e.Remote.Id)
			c.fillGaps(k, e.Remote)
		} else {
			e.Remote = &wire.Revision{Id: last.Op.Id, File: k.id, Kind: e.Kind, Place: last.Op.Place, Deleted: true}
		}
		c.index.Put(workTable.in(f, k.id), was.Work)
		for _, o := range slices.Clone(c.queued[k]) {
			if o.Resent != nil {
				c.drop(o)
			}
		}
	}
	f.queue.Compact(len(f.queue.Ops))
	return nil
}
