package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"vouch/internal/decisions"
	"vouch/internal/wire"
)

// Repeat makes again the decisions that the cluster has lost, and tells of each. It reads the copies in some directories,
// in this administrator's, and beside the backups. The orders named in waived stay undone. It may itself be repeated.
func (a *Admin) Repeat(ctx context.Context, homes, waived []string, tell func(string)) error {
	all, logged, unread, err := a.gatherDecisions(ctx, homes)
	if err != nil {
		return err
	}
	orders, isLogged := decisions.Orders(all), func(d *wire.Decision) bool { return logged[d.TimeNs] }
	for _, name := range waived {
		if err := a.checkWaiver(ctx, orders, name, isLogged); err != nil {
			return err
		}
	}
	if err := a.repeatAccess(ctx, all, "", tell); err != nil {
		return err
	}
	failures := errors.Join(a.repeatWipes(ctx, all), a.endQuotasOfDeleted(ctx))
	a.keepDecisions(ctx)
	unsettled := map[uint64]bool{} // Folders in which an order has just failed, or been left out.
	for i, o := range orders {
		var err error
		switch {
		case o.IsWaived():
		case slices.Contains(waived, o.Name()):
			tell("Leaving out " + o.About())
			unsettled[o.Folder.Id] = true
			err = a.ordered(ctx, &wire.Order{Id: o.Id, Folder: o.Folder, Action: "leave out " + o.About(), Waived: true}, func() (string, error) { return "", nil })
		default:
			r := repetition{Admin: a, first: o, tell: tell, unsettled: unsettled, earlier: orders[:i], later: orders[i+1:]}
			err = r.run(ctx, isLogged)
		}
		if err != nil {
			unsettled[o.Folder.Id], failures = true, errors.Join(failures, fmt.Errorf("%s: %w", o.About(), err))
		}
		if ctx.Err() != nil {
			return cmp.Or(failures, ctx.Err())
		}
	}
	if a.owesRepeat(ctx) { // An order that has failed is named, and is not for the recovery to mend.
		failures = errors.Join(failures, a.Meta.Record(ctx, &wire.AuditNote{Action: "finish the recovery", Repeated: true}))
	}
	if failures == nil && errors.Is(unread, decisions.ErrDamaged) {
		return fmt.Errorf("%w; %w", unread, errOnlyUnread)
	}
	return errors.Join(unread, failures)
}

var errOnlyUnread = errors.New("the other decisions are repeated: give another copy to 'vouch admin decisions repeat', or redo by hand any that are missing")

// gatherDecisions also returns the times of those that the cluster has, and the failures of copies.
func (a *Admin) gatherDecisions(ctx context.Context, homes []string) (all []*wire.Decision, logged map[int64]bool, failures, err error) {
	logged = map[int64]bool{}
	if _, err := a.decisionLog(ctx).Each(nil, func(page *wire.Decisions) error {
		for _, d := range page.All {
			all, logged[d.TimeNs] = append(all, d), true
		}
		return nil
	}); err != nil {
		return nil, nil, nil, err
	}
	keeping, err := a.Meta.Keeping(ctx, &wire.Keeping{})
	if err != nil {
		return nil, nil, nil, err
	}
	for _, dir := range keeping.Directories {
		type reading struct {
			all []*wire.Decision
			err error
		}
		kept, ended := unlessHung(ctx, mountPatience, func() (r reading) {
			r.all, r.err = a.copyIn(string(dir)).Read()
			return r
		})
		if errors.Is(kept.err, decisions.ErrDamaged) && !slices.Contains(homes, string(dir)) { // Any other failure may mean that it is another machine's.
			failures = errors.Join(failures, kept.err)
		}
		if all = append(all, kept.all...); !ended {
			a.Warn(fmt.Sprintf("%s does not answer. Once it does, run 'vouch admin decisions repeat' on it.", dir))
		}
	}
	for _, home := range append(homes, a.Dir) {
		kept, err := a.copyIn(home).Read()
		all, failures = append(all, kept...), errors.Join(failures, err)
	}
	return all, logged, failures, nil
}

var errActed = errors.New("this cluster has already acted")

// checkWaiver fails unless the cluster is still as it was before an order.
func (a *Admin) checkWaiver(ctx context.Context, orders []*decisions.Order, name string, isLogged func(*wire.Decision) bool) error {
	i := slices.IndexFunc(orders, func(o *decisions.Order) bool { return o.Name() == name })
	if i < 0 {
		return fmt.Errorf("there is no order %q, so nothing was repeated: see 'vouch admin decisions list'", name)
	}
	o := orders[i]
	history, err := a.history(ctx, o.Folder.Id)
	acted := slices.ContainsFunc(history.Undoings, o.Undoing().EqualVT)
	for _, d := range o.Records { // A backup's control group is later than its shards, and may have logged what they lack.
		if err == nil && !acted && isLogged(d) {
			acted, err = history.Has(d.Order)
		}
	}
	if err == nil && !o.IsWaived() && acted {
		return fmt.Errorf("%w on %s, so it cannot be left out. Restore a backup from before it onto empty servers, with --except", errActed, o.About())
	}
	return err
}

func (a *Admin) repeatAccess(ctx context.Context, all []*wire.Decision, keeper string, tell func(string)) error {
	if err := a.repeatRestrictions(ctx, all, keeper, tell); err != nil {
		return err
	}
	return errors.Join(a.repeatSignIn(ctx, all), a.repeatSharing(ctx, all), a.repeatRemovals(ctx, all, tell))
}

// repeatRestrictions sends the latest first, so that nothing which was lifted or taken back holds for a moment.
// A rollback that this shows raises the alarm in the name of keeper, if there is one.
func (a *Admin) repeatRestrictions(ctx context.Context, all []*wire.Decision, keeper string, tell func(string)) error {
	count := 0
	for _, part := range slices.Backward(slices.Collect(slices.Chunk(decisions.Restrictions(all), wire.MaxChangeItems))) {
		lost, err := a.Meta.Restrict(ctx, part, keeper)
		if err != nil {
			return err
		}
		count += len(lost)
	}
	if keeper != "" && len(all) > 0 {
		if err := a.Meta.TellLost(ctx, all[len(all)-1].TimeNs, keeper); err != nil {
			return err
		}
	}
	if count > 0 {
		tell(fmt.Sprintf("Repeated decisions on devices and members: %d. 'vouch admin audit' shows them.", count))
	}
	return nil
}

func (a *Admin) history(ctx context.Context, folder uint64) (decisions.History, error) {
	page, err := a.Meta.Snapshot(ctx, &wire.SnapshotRequest{Folder: folder})
	return decisions.History{Head: page.GetCursor(), Expired: page.GetExpired(), Forks: page.GetForks(), Undoings: page.GetUndoings(), Recalled: page.GetRecalled(), TimeOf: func(seq uint64) (int64, error) {
		reply, err := a.Meta.History(ctx, &wire.HistoryRequest{Folder: folder, AfterSeq: seq - 1, WithPurged: true})
		if len(reply.GetRevisions()) == 0 {
			return 0, cmp.Or(err, errors.New("the folder's history has changed meanwhile"))
		}
		return reply.Revisions[0].TimeNs, nil
	}}, err
}
