package files

import (
	"context"
	"maps"
	"slices"

	"vouch/internal/device/rules/deferral"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/store/content"
	"vouch/internal/device/sync/deferred"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/setaside"
	"vouch/internal/wire"
)

// forStopped is the core as a stopped.Core.
type forStopped struct{ view }

// Discarded is what became of a discard of braked work.
type Discarded = deferred.Discarded

func (c *Core) newStopped() (*deferred.Work, deferred.Commands) {
	return deferred.New(deferred.Config{
		Core: forStopped{view{c}}, Index: c.index, Quarantine: c.quarantine, Rules: c.rules, Clock: c.cfg.Clock, Logger: c.cfg.Logger,
		Tables: deferred.Tables{Deferral: tree.Table(deferralTable), Withdrawn: tree.Table(withdrawnTable), Unbraked: tree.Table(unbrakedTable)},
	})
}

func (v view) Deferral(f *tree.Folder) *deferral.State  { return &ownFolder(f).queue.Deferral }
func (v forStopped) BytesOf(o tree.Op) *content.Version { return v.c.bytesOf(ownOp(o)) }
func (v forStopped) AskAgain()                          { v.c.retryDeferred() }

func (v forStopped) IsCommitting(f *tree.Folder) bool {
	return slices.ContainsFunc(ownFolder(f).queue.Front(), func(o *op) bool { return o.State == outbox.Sent })
}

func (v forStopped) AwaitQueued(ctx context.Context) error {
	if err := v.c.AwaitWriters(ctx); err != nil {
		return err
	}
	return v.c.awaitSettling(ctx)
}

func (v forStopped) QueueNow(f *tree.Folder) {
	for _, k := range slices.Collect(maps.Keys(v.c.due)) {
		if e := v.c.get(k); e != nil && k.folder == ownFolder(f) {
			v.c.publish(e, true)
		}
	}
}

// TakeBack leaves each file with no parent until it has caught up with the servers, so a save on top of the discarded bytes is a conflict copy.
func (v forStopped) TakeBack(shared *tree.Folder, ops []tree.Op) (offered [][]byte) {
	c, f := v.c, ownFolder(shared)
	for _, o := range ops {
		c.drop(ownOp(o))
	}
	for _, o := range f.queue.Front() {
		if o.State == outbox.Gone {
			offered = append(offered, o.Op.Id)
		}
	}
	f.queue.Compact(len(f.queue.Ops))
	c.hashIfNext(f)
	for _, o := range ops {
		if e := v.file(o.Key()); e != nil && e.Agreed != nil {
			if e.Agreed = (&entry.Agreed{Parent: noRevision, Place: e.Agreed.Place}); e.Remote == nil {
				e.Remote = &wire.Revision{Id: noRevision, File: e.id, Kind: e.Kind, Place: e.Agreed.Place, Deleted: true}
			}
			c.save(e)
		}
	}
	return offered
}

func (v view) GiveUp(o tree.Op, aside *entry.Aside) {
	o.State = outbox.Failing
	v.c.errands.Add(&setaside.Errand{Aside: aside, Version: v.c.bytesOf(ownOp(o)), Then: func() { v.c.unwind(ownOp(o)) }})
}

func (c *Core) retryDeferred() {
	c.outbox.RetryDeferred()
	for _, f := range c.all {
		if f.queue.Deferral.Braked() {
			c.saveFolder(f)
		}
	}
}

// waitsForPerson reports a folder whose queue will not move by itself.
func (f *folder) waitsForPerson() bool { return !f.Writer || f.queue.Deferral.AwaitsApproval() }

func (f *folder) unsent() []*op {
	return slices.DeleteFunc(slices.Clone(f.queue.Ops), func(o *op) bool { return o.State == outbox.Answered || o.State == outbox.Gone })
}

// WaitOrStop is Wait for one who relies on it. If finished saves cannot leave until a person acts, it returns those.
func (c *Core) WaitOrStop(ctx context.Context) ([]report.Problem, error) {
	return c.UnlessStopped(ctx, func(ctx context.Context) (passedOver bool, err error) {
		err = c.wait(ctx, scope{covers: everyFolder.covers, stuck: func(f *folder) bool {
			passedOver = passedOver || f.waitsForPerson() && len(f.queue.Ops) > 0
			return f.waitsForPerson()
		}})
		return passedOver, err
	})
}
