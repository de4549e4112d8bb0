package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"vouch/internal/clock"
	"vouch/internal/decisions"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Why a repeated order keeps history.
const (
	keptRecalled = "Its history is kept. Before that order, a member had brought back or copied old content, or moved files to another folder, " +
		"and the servers have lost that. Run 'vouch admin folder drop-history' once those files are back."
	keptUnsettled = "Its history is kept, since an earlier order was not repeated in full, and what that brought back may be nowhere else. " +
		"Run 'vouch admin folder drop-history' once the files are as they should be."
	keptCurrent = "The latest history is kept, since it may be all that is left of copies that members made before that order. " +
		"Run 'vouch admin folder drop-history' once they have connected, and miss nothing."
)

// repetition carries out one order again, within the reach that it has in the folder's present history.
type repetition struct {
	*Admin
	first     *decisions.Order
	earlier   []*decisions.Order
	later     []*decisions.Order
	unsettled map[uint64]bool
	tell      func(string)
	silent    string // The block server that is no longer waited for.
}

// run does nothing unless the folder lacks the order.
func (r *repetition) run(ctx context.Context, isLogged func(*wire.Decision) bool) error {
	history, err := r.history(ctx, r.first.Folder.Id)
	if err != nil {
		return err
	}
	lacks, through, err := history.Lacks(r.first, isLogged)
	if !lacks {
		return err
	}
	r.tell("Repeating " + r.first.About())
	order := r.first.CloneVT()
	switch order.Through = through; {
	case len(order.Purges) > 0:
		return r.purgeAgain(ctx, order, history)
	case order.Rewind != nil:
		return r.rewindAgain(ctx, order)
	case !order.DropHistory:
		return errors.New("only a later release can repeat it")
	case order.Empty:
		if err := r.Meta.Undoing(ctx, r.first.Undoing()); err != nil {
			return err
		}
	}
	_, err = r.dropHistory(ctx, order, r)
	return err
}

// rewindAgain leaves no trace if the rewind cannot be planned.
func (r *repetition) rewindAgain(ctx context.Context, order *wire.Order) error {
	order.Rewind.Through, order.Rewind.Spared, order.Rewind.Repeats = order.Through, order.Spared, r.first.Undoing()
	if whose := order.Rewind.Device; strings.HasSuffix(whose, wire.AdministratorSuffix) && whose != r.author() && slices.ContainsFunc(r.earlier, func(o *decisions.Order) bool {
		return o.Folder.Id == order.Folder.Id && o.Undoing() != nil && o.Author == "" && !o.IsWaived() && o.TimeNs > order.Rewind.ToTimeNs
	}) {
		return fmt.Errorf("it took back what %s did, and an earlier order does not say who gave it. Leave it out with --except, and rewind by hand", whose)
	}
	if _, err := r.PlanRewind(ctx, order.Rewind); rpc.CodeOf(err) == rpc.NotFound {
		return fmt.Errorf("%w. Leave it out with --except", err)
	} else if err != nil {
		return err
	} else if err := r.Meta.Undoing(ctx, order.Rewind.Repeats); err != nil {
		return err
	}
	plan, err := r.PlanRewind(ctx, order.Rewind) // Only a plan from after the folder was told has all that authors have sent again.
	if err != nil {
		return err
	}
	report, err := r.rewind(ctx, order, plan, r.first)
	for _, step := range plan.Left {
		r.tell(fmt.Sprintf("%q is left: %s", step.Path, step.Left))
	}
	for _, setback := range report.Setbacks {
		r.tell(fmt.Sprintf("%q %s", setback.Path, setback.Why))
	}
	if len(order.Spared) > len(r.first.Spared) {
		r.unsettled[order.Folder.Id] = true
	}
	return err
}

// purgeAgain leaves a file that has later work, since a purge takes a file whole. The order then stays lacking.
func (r *repetition) purgeAgain(ctx context.Context, order *wire.Order, history decisions.History) error {
	shared, err := history.Shares(r.first.Order)
	if err != nil {
		return err
	}
	orphans, err := r.orphans(ctx)
	if err != nil {
		return err
	}
	for _, o := range orphans {
		if err := r.remake(ctx, o); err != nil {
			return fmt.Errorf("it would destroy all that is left of %q, which cannot be made again: %w. Leave it out with --except, copy the file, and purge it anew", o.Path, err)
		}
	}
	for _, purge := range order.Purges {
		purge.Repeated = true
	}
	return r.purge(ctx, order, func(ctx context.Context, command *wire.PurgeCommand) error {
		for ctx.Err() == nil { // A change that comes between the look and the purge leaves the file, so it is looked at again.
			head, err := r.Head(ctx, order.Folder)
			if err != nil {
				return err
			}
			chain, path, err := r.chain(ctx, order.Folder.Id, command.Purge.File)
			if err != nil || command.Through != nil && (len(chain) == 0 || head == *command.Through) {
				return err
			} else if r.first.HasLaterWork(chain, shared) {
				return fmt.Errorf("%q is not purged, since it has been saved again, and its history has what was purged. Copy out what should stay, and purge it anew", path)
			}
			command.Through = &head
			if err := r.Meta.Purge(ctx, command); err != nil {
				return err
			}
		}
		return ctx.Err()
	}, func() string { return "" })
}

// dropReach returns the position through which history may be dropped again, and tells of what it keeps.
func (r *repetition) dropReach(ctx context.Context, through uint64) (uint64, error) {
	folder := r.first.Folder.Id
	if orphans, err := r.orphans(ctx); err != nil {
		return 0, err
	} else if !r.first.MayDrop(through) || len(orphans) > 0 || r.first.MoreCopies {
		r.tell(keptRecalled)
		return 0, nil
	} else if r.unsettled[folder] || slices.ContainsFunc(r.earlier, func(o *decisions.Order) bool { return o.Unsettles(r.first) }) {
		r.tell(keptUnsettled)
		return 0, nil
	}
	beyond := decisions.Beyond{Through: through}
	if restore := r.Meta.Map().GetRestore(); time.Unix(0, r.first.TimeNs).UnixMicro() < int64(restore.GetNumber()) { // The order is of the lost cluster.
		beyond.SinceNs = restore.BeganNs
	}
	if err := r.eachRevision(ctx, &wire.HistoryRequest{Folder: folder}, func(revision *wire.Revision, _ []byte) { beyond.Add(revision) }); err != nil {
		return 0, err
	}
	through, whole := beyond.Reach(r.first.Seen(), func(hashes []wire.Hash) bool { return !r.areCollected(ctx, hashes) })
	if !whole {
		r.tell(keptCurrent)
	}
	return through, nil
}

// areCollected asks every server, and waits for those that are starting. It allows for one that stays silent, since a block that was acknowledged is on two.
func (r *repetition) areCollected(ctx context.Context, hashes []wire.Hash) bool {
	const patience, pause = 20 * time.Second, 200 * time.Millisecond
	hashes, err := r.Blocks.Marks(ctx, r.first.Folder.Id, hashes)
	if err != nil {
		return false
	}
	for some := range slices.Chunk(hashes, wire.MaxBlockBatch) {
		request := &wire.ProbeRequest{}
		for _, hash := range some {
			request.Keys = wire.BlockKey{Folder: r.first.Folder.Id, Hash: hash}.Append(request.Keys)
		}
		left, stored := slices.Clone(r.Blocks.Layout().Servers), false
		for began := time.Now(); ; {
			left = slices.DeleteFunc(left, func(server *wire.Server) bool {
				if server.Name == r.silent {
					return false
				}
				ctx, cancel := context.WithTimeout(ctx, patience/4)
				defer cancel()
				reply, err := r.Blocks.Probe(ctx, server, request)
				stored = stored || slices.ContainsFunc(reply.GetStates(), func(s wire.CopyState) bool { return s != wire.CopyState_ABSENT })
				return err == nil
			})
			if r.silent = ""; len(left) == 1 {
				r.silent = left[0].Name
			}
			if !stored && len(left) <= 1 {
				break
			} else if stored || time.Since(began) > patience || !clock.Sleep(ctx, pause) {
				return false
			}
		}
	}
	return true
}
