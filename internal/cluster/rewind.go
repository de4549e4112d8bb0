package cluster

import (
	"context"
	"fmt"

	"vouch/internal/wire"
)

// PlanRewind works out every step of a rewind, and changes nothing.
func (a *Admin) PlanRewind(ctx context.Context, request *wire.RewindRequest) (steps []*wire.RewindStep, _ error) {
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

// Rewind commits a plan under the administrator's name. Repeating it is
// harmless. It returns how many ops a newer change overtook, which are kept as
// conflict copies or left alone.
func (a *Admin) Rewind(ctx context.Context, folder *wire.Folder, steps []*wire.RewindStep, about string) (overtaken int, _ error) {
	if err := a.Meta.Note(ctx, fmt.Sprintf("rewind %q %s: %d changes", folder.Name, about, len(steps))); err != nil {
		return 0, err
	}
	for len(steps) > 0 {
		var ops []*wire.Op
		ops, steps = wire.NextCommit(steps)
		outcomes, err := a.recommit(ctx, folder.Id, ops)
		if err != nil {
			return overtaken, err
		}
		for _, outcome := range outcomes {
			if outcome.Result != wire.Outcome_APPLIED && outcome.Result != wire.Outcome_MERGED {
				overtaken++
			}
		}
	}
	return overtaken, nil
}

// recommit commits ops whose blocks the servers should already hold. As a
// gateway does, it first has two servers confirm and stamp each.
func (a *Admin) recommit(ctx context.Context, folder uint64, ops []*wire.Op) ([]*wire.Outcome, error) {
	var hashes []wire.Hash
	for _, op := range ops {
		hashes = append(hashes, wire.SplitHashes(op.Content.GetHashes())...)
	}
	for {
		epoch, err := a.Meta.Epoch(ctx, wire.ShardOf(folder))
		if err != nil {
			return nil, err
		}
		if missing, err := a.Blocks.Secure(ctx, folder, epoch, hashes); err != nil {
			return nil, err
		} else if len(missing) > 0 {
			return nil, fmt.Errorf("%d blocks of the old revisions are no longer on the servers", len(missing))
		}
		reply, err := a.Meta.Commit(ctx, &wire.ShardCommit{Folder: folder, Device: a.Dialer.Credentials.Peer().Name, Ops: ops, Epoch: epoch})
		if !reply.GetReconfirm() {
			return reply.GetOutcomes(), err
		}
	}
}
