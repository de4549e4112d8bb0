package cluster

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"vouch/internal/rewind"
	"vouch/internal/wire"
)

// PlanRewind works out every step of a rewind, and changes nothing. It notes in the request how far the log went.
func (a *Admin) PlanRewind(ctx context.Context, request *wire.RewindRequest) (steps rewind.Plan, err error) {
	if request.Through == 0 && request.Repeats == nil {
		if request.Through, err = a.Head(ctx, &wire.Folder{Id: request.Folder}); err != nil {
			return nil, err
		}
	}
	for {
		reply, err := a.Meta.Rewind(ctx, request)
		if err != nil {
			return nil, err
		}
		if steps = append(steps, reply.Steps...); len(reply.NextPage) == 0 {
			return steps, nil
		}
		request = request.CloneVT()
		request.Page = reply.NextPage
	}
}

// Rewind commits a plan's changes under the administrator's name. The audit
// log gets what it is about, and how many files it leaves.
func (a *Admin) Rewind(ctx context.Context, folder *wire.Folder, request *wire.RewindRequest, changes, left rewind.Plan, about string) (rewind.Report, error) {
	order := &wire.Order{Folder: folder, Action: fmt.Sprintf("rewind %q %s", folder.Name, about), Through: request.Through, Rewind: request}
	return a.rewind(ctx, order, changes, left, 0)
}

// rewind notes in the order each file that it leaves, by plan or by a setback.
func (a *Admin) rewind(ctx context.Context, order *wire.Order, changes, left rewind.Plan, givenNs int64) (report rewind.Report, err error) {
	spared := slices.Clone(order.Spared)
	for _, step := range left {
		if step.Spared != 0 {
			spared = append(spared, step.Spared)
		}
	}
	err = a.ordered(ctx, order, func() (_ string, err error) {
		report, err = changes.Apply(func(ops []*wire.Op) ([]*wire.Outcome, error) {
			outcomes, err := a.recommit(ctx, order.Folder.Id, ops, givenNs)
			for i, outcome := range outcomes {
				if outcome.Result != wire.Outcome_APPLIED && outcome.Result != wire.Outcome_MERGED {
					spared = append(spared, ops[i].File)
				}
			}
			return outcomes, err
		}, nil)
		slices.Sort(spared)
		order.Spared = slices.Compact(spared)
		return fmt.Sprintf(": %d of %d changes made as planned, %d left", report.Made, report.Planned, len(left)), err
	})
	return report, err
}

// recommit commits ops whose blocks the servers should already hold. As a
// gateway does, it first has two servers confirm and stamp each. Those of an order that is repeated have its time.
func (a *Admin) recommit(ctx context.Context, folder uint64, ops []*wire.Op, givenNs int64) ([]*wire.Outcome, error) {
	var hashes []wire.Hash
	for _, op := range ops {
		op.SavedNs = min(givenNs, time.Now().Add(-time.Second).UnixNano()) // The servers keep no time that is nearly now.
		hashes = append(hashes, wire.SplitHashes(op.Content.GetHashes())...)
	}
	slices.SortFunc(hashes, func(a, b wire.Hash) int { return bytes.Compare(a[:], b[:]) })
	hashes = slices.Compact(hashes)
	for read := false; ; read = true {
		epoch, err := a.Meta.Epoch(ctx, wire.ShardOf(folder))
		if err != nil {
			return nil, err
		}
		unsure := hashes
		if read { // Reading them all again could take until the next collection, and so for ever.
			if unsure, err = a.Blocks.Present(ctx, folder, epoch, hashes); err != nil {
				return nil, err
			}
		}
		if missing, err := a.Blocks.Secure(ctx, folder, epoch, unsure); err != nil {
			return nil, err
		} else if len(missing) > 0 {
			return nil, fmt.Errorf("%d blocks of the old revisions are no longer on the servers", len(missing))
		}
		reply, err := a.Meta.Commit(ctx, &wire.ShardCommit{Folder: folder, Device: a.Dialer.Credentials.Peer().Name + wire.AdministratorSuffix, Ops: ops, Epoch: epoch, SentNs: time.Now().UnixNano()})
		if !reply.GetReconfirm() {
			return reply.GetOutcomes(), err
		}
	}
}
