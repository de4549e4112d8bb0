package files

import (
	"bytes"
	"context"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/rules/resend"
	"vouch/internal/device/sync/ignorefiles"
	"vouch/internal/wire"
)

// noteFollowers has a new op remember how its file stood, where a plan has no step to do so.
func (c *Core) noteFollowers(f *folder, files []*resend.File, plan resend.Plan) {
	planned := map[uint64]bool{}
	for _, step := range plan.Steps {
		planned[step.Op.File] = true
	}
	for _, file := range files {
		k := key{f, file.ID}
		if ops := c.queued[k]; !planned[file.ID] && file.Last != nil && len(ops) > 0 && ops[0].Resent == nil && bytes.Equal(ops[0].Op.Parent, file.Last.Id) {
			c.changeOp(ops[0], func() { ops[0].Resent = &entry.Resent{Revision: file.Last, Work: c.workOn(k).Encode()} })
			if slices.ContainsFunc(ops, (*op).replacesContent) {
				c.restores.FillGaps(k.shared(), file.Last) // What replaces that content was built on it.
			}
		}
	}
}

func (o *op) replacesContent() bool { return o.savesContent() || o.Op.Verb == wire.Op_DELETE }

// withdrawResent takes back the ops that were queued for a history which is now lost as well.
// Their files stand as they did before that, so the next plan is made from the work itself.
func (c *Core) withdrawResent(f *folder) error {
	ctx, cancel := context.WithTimeout(c.ctx, ignorefiles.CatchUpPatience)
	defer cancel()
	if err := c.await(ctx, func() bool {
		return !slices.ContainsFunc(f.queue.Front(), func(o *op) bool { return o.Resent != nil && o.State == outbox.Sent })
	}); err != nil {
		return err
	}
	defer c.unlock()
	for _, last := range slices.Clone(f.queue.Ops) {
		k, was := last.key(), last.Resent
		if !was.GetIsLast() && was.GetRevision() == nil || k.id != last.Op.File || last.State == outbox.Failing || bytes.Equal(c.peek(k).GetRemote().GetId(), last.Op.Id) {
			continue
		}
		e := c.get(k)
		if e == nil {
			e = c.add(k, last.Op.Kind)
		}
		standIn := last.Op.Id // For the lost revision.
		if !last.SendsAgain() {
			c.changeOp(last, func() { standIn, last.Resent = last.Op.Parent, nil })
		}
		if e.Remote = was.Revision; e.Remote != nil {
			c.rebase(e, standIn, e.Remote.Id)
			c.restores.FillGaps(k.shared(), e.Remote)
		} else {
			e.Remote = &wire.Revision{Id: last.Op.Id, File: k.id, Kind: e.Kind, Place: last.Op.Place, Deleted: true}
		}
		c.restores.SetWork(k.shared(), was.Work)
		for _, o := range slices.Clone(c.queued[k]) {
			if o.SendsAgain() {
				c.drop(o)
			}
		}
	}
	f.queue.Compact(len(f.queue.Ops))
	return nil
}
