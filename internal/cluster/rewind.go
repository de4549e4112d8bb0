package cluster

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"vouch/internal/decisions"
	"vouch/internal/rewind"
	"vouch/internal/wire"
)

// PlanRewind works out every step of a rewind, and changes nothing. It notes in the request how far the log went.
func (a *Admin) PlanRewind(ctx context.Context, request *wire.RewindRequest) (list *rewind.List, err error) {
	if request.Through == 0 && request.Repeats == nil {
		if request.Through, err = a.Head(ctx, &wire.Folder{Id: request.Folder}); err != nil {
			return nil, err
		}
	}
	list = &rewind.List{}
	return list, rewind.Fetch(ctx, a.Meta.Rewind, request, list.Add, nil)
}

// Rewind commits a plan's changes under the administrator's name. The audit
// log gets what it is about, and how many files it leaves.
func (a *Admin) Rewind(ctx context.Context, folder *wire.Folder, request *wire.RewindRequest, list *rewind.List, about string) (rewind.Report, error) {
	order := &wire.Order{Folder: folder, Action: fmt.Sprintf("rewind %q %s", folder.Name, about), Through: request.Through, Rewind: request, Author: a.author()}
	return a.rewind(ctx, order, list, nil)
}

// rewind notes in the order each file that it leaves, by plan or by a setback.
func (a *Admin) rewind(ctx context.Context, order *wire.Order, list *rewind.List, first *decisions.Order) (report rewind.Report, err error) {
	spared := slices.Clone(order.Spared)
	for _, step := range list.Left {
		if step.Spared != 0 {
			spared = append(spared, step.Spared)
		}
	}
	err = a.ordered(ctx, order, func() (_ string, err error) {
		commit := func(ops []*wire.Op) ([]*wire.Outcome, error) {
			outcomes, err := a.recommit(ctx, order, ops, first)
			for i, outcome := range outcomes {
				if outcome.Result != wire.Outcome_APPLIED && outcome.Result != wire.Outcome_MERGED {
					spared = append(spared, ops[i].File)
				}
			}
			return outcomes, err
		}
		report, err = list.Apply(func(page rewind.Plan, _ bool) (rewind.Report, error) { return page.Apply(commit) }, nil)
		if err == nil && first == nil {
			_ = a.noteBeginning(ctx, order) // The time of its logging will do, and it must be logged.
		}
		slices.Sort(spared)
		order.Spared = slices.Compact(spared)
		return fmt.Sprintf(": %d of %d changes made as planned, %d left", report.Made, report.Planned, len(list.Left)), err
	})
	return report, err
}

// mostUnstamped keeps a commit within one command of its shard.
const mostUnstamped = 1 << 16

// recommit commits ops whose blocks the servers should already hold. As a
// gateway does, it first has two servers confirm and stamp each.
// Those of an order that is repeated have the author and the time that they first had, by which later rewinds know them.
func (a *Admin) recommit(ctx context.Context, order *wire.Order, ops []*wire.Op, first *decisions.Order) ([]*wire.Outcome, error) {
	folder := order.Folder.Id
	var hashes []wire.Hash
	for _, op := range ops {
		if first != nil { // A time of save would gain the commit's journey, but one before the last contact becomes exactly that.
			op.ContactNs = min(cmp.Or(first.BeganNs, first.TimeNs), time.Now().Add(-time.Second).UnixNano()) // The servers keep no time that is nearly now.
			op.SavedNs = op.ContactNs - int64(time.Minute)
		}
		hashes = append(hashes, wire.SplitHashes(op.Content.GetHashes())...)
	}
	byBytes := func(a, b wire.Hash) int { return bytes.Compare(a[:], b[:]) }
	slices.SortFunc(hashes, byBytes)
	hashes = slices.Compact(hashes)
	proof := a.Blocks.Prove(folder)
	for read := false; ; read = true {
		epoch, err := a.Meta.Epoch(ctx, wire.ShardOf(folder))
		if err != nil {
			return nil, err
		}
		cold, err := a.Blocks.Cold(ctx, folder, hashes[:min(len(hashes), mostUnstamped)]) // The shard checks that they are still retained.
		if err != nil {
			return nil, err
		}
		unsure := slices.DeleteFunc(slices.Clone(hashes), func(hash wire.Hash) bool {
			_, isCold := slices.BinarySearchFunc(cold, hash, byBytes)
			return isCold
		})
		if read { // Reading them all again could take until the next collection, and so for ever.
			if unsure, err = proof.Present(ctx, epoch, unsure); err != nil {
				return nil, err
			}
		}
		if missing, err := proof.Secure(ctx, epoch, unsure); err != nil {
			return nil, err
		} else if len(missing) > 0 && first != nil {
			return a.recommitWithout(ctx, order, ops, first, missing)
		} else if len(missing) > 0 {
			return nil, fmt.Errorf("%d blocks of the old revisions are no longer on the servers", len(missing))
		}
		commit := &wire.ShardCommit{Folder: folder, Device: cmp.Or(order.Author, a.author()), Ops: ops, Epoch: epoch, Unstamped: wire.JoinHashes(cold), SentNs: time.Now().UnixNano()}
		if err := proof.Describe(ctx, commit); err != nil {
			return nil, err
		}
		reply, err := a.Meta.Commit(ctx, commit)
		if !reply.GetReconfirm() {
			return reply.GetOutcomes(), err
		} else if _, err := proof.SentBack(ctx, epoch, reply); err != nil {
			return nil, err
		}
	}
}

// recommitWithout refuses the ops on files that need lost blocks, since one of those must not stop a restore.
func (a *Admin) recommitWithout(ctx context.Context, order *wire.Order, ops []*wire.Op, first *decisions.Order, missing []wire.Hash) (outcomes []*wire.Outcome, err error) {
	lost, left := map[wire.Hash]bool{}, map[uint64]bool{}
	for _, hash := range missing {
		lost[hash] = true
	}
	for _, op := range ops {
		left[op.File] = left[op.File] || slices.ContainsFunc(wire.SplitHashes(op.Content.GetHashes()), func(hash wire.Hash) bool { return lost[hash] })
	}
	if rest := slices.DeleteFunc(slices.Clone(ops), func(op *wire.Op) bool { return left[op.File] }); len(rest) > 0 {
		if outcomes, err = a.recommit(ctx, order, rest, first); err != nil {
			return nil, err
		}
	}
	for i, op := range ops {
		if left[op.File] {
			outcomes = slices.Insert(outcomes, i, &wire.Outcome{Result: wire.Outcome_REFUSED, Reason: "its old content is no longer on the servers"})
		}
	}
	return outcomes, nil
}

// noteBeginning finds the time of an order's first revision, if it made any.
func (a *Admin) noteBeginning(ctx context.Context, order *wire.Order) error {
	for after := order.Through; ; {
		page, err := a.Meta.History(ctx, &wire.HistoryRequest{Folder: order.Folder.Id, AfterSeq: after})
		for _, r := range page.GetRevisions() {
			if after = r.Seq; r.Device == order.Author {
				order.BeganNs = r.TimeNs
				return nil
			}
		}
		if !page.GetMore() {
			return err
		}
	}
}
