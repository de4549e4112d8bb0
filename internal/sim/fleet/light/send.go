package light

import (
	"context"
	"slices"
	"time"

	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/rules/settle"
	"vouch/internal/sim/check"
	"vouch/internal/wire"
)

// op is a save on its way to the servers.
type op struct {
	outbox.Pending
	local  *local
	bytes  *saved // Nil unless it writes.
	record *check.Save
}

// wait returns how long a real device would take the op for the first step of a longer save.
// Each save is a program of its own, as on a full device, so its job is over by then.
func (o *op) wait() time.Duration {
	switch {
	case o.Op.Verb == wire.Op_MOVE:
		return settle.Evidence{Step: settle.OfMove(o.From, o.Op.Place), Job: seen.Over}.Wait()
	case o.Op.Verb == wire.Op_DELETE, o.bytes != nil && o.Op.Content.GetSize() == 0:
		return settle.Evidence{Step: settle.Clear, Job: seen.Over}.Wait()
	}
	return 0
}

// follows reports whether the op builds on an earlier one's file or name.
func (o *op) follows(earlier *op) bool {
	return o.Entry == earlier.Entry || o.Op.Place.EqualVT(earlier.From)
}

// enqueue needs the device locked. An op that settles keeps its turn, and so holds back those after it.
func (d *Device) enqueue(m *membership, o *op) {
	d.endSettling(m, o.follows)
	m.lastPosition++
	o.Position = m.lastPosition
	if m.queue.Push(o); o.wait() > 0 {
		m.settling = append(m.settling, o)
		m.queue.Waiting.Hold(o.Position)
		time.AfterFunc(time.Until(settle.Deadline(time.Now(), o.wait())), func() {
			d.locked(func() { d.endSettling(m, func(other *op) bool { return other == o }) })
		})
	}
	if o.bytes != nil {
		o.Whole, o.Unique = len(o.bytes.edits) == 0, len(o.bytes.fresh) > 0
	}
	d.outbox.Offer(o)
}

func (d *Device) endSettling(m *membership, due func(*op) bool) {
	m.settling = slices.DeleteFunc(m.settling, func(o *op) bool {
		if !due(o) {
			return false
		}
		m.queue.Waiting.Release(o.Position)
		d.outbox.Sendable.Raise()
		return true
	})
}

// NextCommit implements syncer.Source.
func (d *Device) NextCommit(ctx context.Context) (request *wire.CommitRequest, err error) {
	for request == nil && err == nil {
		var commit *outbox.Commit[*op]
		if d.locked(func() { commit = d.outbox.Take(func(o *op) outbox.Content { return o.bytes }) }); commit == nil {
			err = d.outbox.Sendable.Await(ctx)
			continue
		}
		commit.ReadInline(ctx)
		d.locked(func() { request = d.outbox.Send(commit) })
	}
	return request, err
}

// FinishCommit implements syncer.Source.
func (d *Device) FinishCommit(request *wire.CommitRequest, reply *wire.CommitReply) {
	d.locked(func() {
		if d.outbox.Finish(request, reply) {
			d.fetchLater(d.finishAnswered(d.member(request.Folder), nil))
		}
	})
}

// finishAnswered records new outcomes, and retires the ops that the log holds. It adds to wanted the files that then need a download.
func (d *Device) finishAnswered(m *membership, wanted []*local) []*local {
	front := m.queue.Front()
	for _, o := range front {
		if _, unsaved := d.unsaved[o.record]; unsaved && o.State == outbox.Answered {
			delete(d.unsaved, o.record)
			d.Recorder.Saved(m.Number, answered(*o.record, o.Outcome, d.Recorder.Now()))
		}
		if o.IsInLog() {
			o.State = outbox.Gone
			wanted = d.retire(o, wanted)
		}
	}
	m.queue.Compact(len(front))
	return d.followNameless(m, wanted)
}

func answered(save check.Save, outcome *wire.Outcome, at check.Time) check.Save {
	save.Told, save.Result, save.Seq = at, outcome.Result, uint32(outcome.Seq)
	if outcome.Result == wire.Outcome_APPLIED || outcome.Result == wire.Outcome_CONFLICT_COPY {
		copy(save.Op[:], outcome.Revision)
	}
	return save
}

// NextUpload implements syncer.Source.
func (d *Device) NextUpload(ctx context.Context) (*outbox.Upload, error) {
	for {
		var o *op
		var upload *outbox.Upload
		if d.locked(func() { o, upload = d.outbox.TakeUpload(waitsItsTurn) }); upload != nil {
			upload.ID = o.Entry
			upload.Read = func(ctx context.Context, block outbox.Block) ([]byte, error) { return o.bytes.Block(ctx, block.Index) }
			upload.Finish = func(err error) { d.locked(func() { d.outbox.FinishUpload(o, err) }) }
			return upload, nil
		}
		if err := d.outbox.Uploadable.Await(ctx); err != nil {
			return nil, err
		}
	}
}

// Uncommitted implements syncer.Source.
func (d *Device) Uncommitted() (folders []outbox.Uncommitted) {
	d.locked(func() { folders = d.outbox.Uncommitted() })
	return folders
}

func waitsItsTurn(o *op) bool { return o.local.member.queue.WaitsItsTurn(o) }

// Defer implements syncer.Source.
func (d *Device) Defer(folder uint64, why *wire.Deferral) {
	d.locked(func() { d.member(folder).queue.Deferral.Deferred(why) })
}

// RetryDeferred implements syncer.Source.
func (d *Device) RetryDeferred() { d.locked(d.outbox.RetryDeferred) }
