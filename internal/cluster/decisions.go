package cluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"vouch/internal/backup"
	"vouch/internal/clock"
	"vouch/internal/decisions"
	"vouch/internal/wire"
)

// A decision is in force at once, whatever becomes of its copies: a revocation cannot wait for a backup's disk.
// It is reported as done only once it is in its administrator's directory and beside the backups, or with a warning.

const (
	keepingPatience = 30 * time.Second
	mountPatience   = 10 * time.Second // It leaves a command time for its next step.
	keepingPause    = 250 * time.Millisecond
)

func (a *Admin) copyIn(home string) decisions.Copy {
	return decisions.Copy{Home: home, Cluster: a.Dialer.Credentials.Cluster()}
}

func (a *Admin) decisionLog(ctx context.Context) decisions.Log {
	return func(request *wire.DecisionsRequest) (*wire.Decisions, error) {
		ctx, cancel := context.WithTimeout(ctx, keepingPatience)
		defer cancel()
		return a.Meta.Decisions(ctx, request)
	}
}

// update first hands back what a copy has and the cluster has lost, since afterwards nothing shows that.
func (a *Admin) update(ctx context.Context, home string, update func(decisions.Copy, decisions.Log) (uint64, error)) (uint64, error) {
	kept := a.copyIn(home)
	if kept.Outruns(a.decisionLog(ctx)) {
		all, _ := kept.Read() // Repeat reports a damaged page.
		if err := a.repeatAccess(ctx, all, a.author(), func(line string) { a.Warn("The servers have gone back. " + line) }); err != nil {
			return 0, err
		}
	}
	return update(kept, a.decisionLog(ctx))
}

// HandBack does as a device does when it connects: if the copies within reach show that the servers have gone back,
// it takes away again the access that they have forgotten about, which raises the alarm.
// It comes before a change, which a lost decision would otherwise outrank.
func (a *Admin) HandBack(ctx context.Context) {
	if len(a.unkept) > 0 { // A batch is under way, and has looked.
		return
	}
	keeping, err := a.Meta.Keeping(ctx, &wire.Keeping{})
	if err != nil {
		return
	}
	unlessHung(ctx, wire.KeepingTime, func() (_ struct{}) {
		for _, home := range slices.Insert(keeping.Directories, 0, []byte(a.Dir)) {
			if !a.copyIn(string(home)).Outruns(a.decisionLog(ctx)) {
				continue
			} else if _, err := a.update(ctx, string(home), decisions.Copy.Extend); err != nil {
				a.Warn(fmt.Sprintf("%s has decisions that the servers had lost, and is not up to date: %v", home, err))
			}
		}
		return
	})
}

// unlessHung is the way to the backups' directories, whose mount may hang. It leaves such work behind.
func unlessHung[T any](ctx context.Context, patience time.Duration, work func() T) (result T, ended bool) {
	done := make(chan T, 1)
	go func() { done <- work() }()
	select {
	case result = <-done:
		return result, true
	case <-ctx.Done():
	case <-time.After(patience):
	}
	return result, false
}

// author is this administrator's name where devices' names go.
func (a *Admin) author() string { return a.Dialer.Credentials.Peer().Name + wire.AdministratorSuffix }

// ordered is audited for what a restore must repeat. do may add to the order what it finds out.
func (a *Admin) ordered(ctx context.Context, order *wire.Order, do func() (outcome string, _ error)) error {
	return a.audited(ctx, order.Action, func() (string, error) {
		outcome, err := do()
		if err != nil {
			return "", err
		} else if err := a.logOrder(ctx, order); err != nil {
			return "", fmt.Errorf("it was done, but a restore would not repeat it: %w", err)
		}
		return outcome, nil
	})
}

func (a *Admin) logOrder(ctx context.Context, order *wire.Order) error {
	history, err := a.history(ctx, order.Folder.Id)
	if err != nil {
		return err
	} else if order.End, order.Forks, order.Recalled = history.Head, history.Forks, min(history.Recalled, order.Through); order.Id == nil {
		order.Id = randomID()
	}
	if err = a.Meta.LogOrder(ctx, order); err == nil {
		a.keepDecisions(ctx)
	}
	return err
}

// keepDecisions follows each decision. It does not wait for ever on a mount that hangs.
func (a *Admin) keepDecisions(ctx context.Context) {
	if a.unkept == nil {
		a.copyDecisions(ctx)
	}
	select {
	case a.unkept <- struct{}{}:
	default:
	}
}

// KeepInBatches is for a service that decides many things a second, and would write a file for each.
// Its changes then return at once, and are copied within seconds, or by stop.
func (a *Admin) KeepInBatches(ctx context.Context) (stop func()) {
	const pause = wire.KeepingTime / 3
	a.unkept = make(chan struct{}, 1)
	running, cancel := context.WithCancel(ctx)
	var keeper sync.WaitGroup
	keeper.Go(func() {
		for running.Err() == nil || len(a.unkept) > 0 {
			select {
			case <-a.unkept:
				a.copyDecisions(context.WithoutCancel(ctx))
				clock.Sleep(running, pause)
			case <-running.Done():
			}
		}
	})
	return func() { cancel(); keeper.Wait() }
}

func (a *Admin) copyDecisions(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, keepingPatience)
	defer cancel()
	if _, err := a.update(ctx, a.Dir, decisions.Copy.Extend); err != nil {
		a.Warn(fmt.Sprintf("This administrator's directory has no copy of the latest decisions: %v", err))
	}
	if err, ended := unlessHung(ctx, mountPatience, func() error { return a.awaitKept(ctx) }); err != nil || !ended {
		err = cmp.Or(err, errors.New("their disk does not answer"))
		a.Warn(fmt.Sprintf("The latest decisions are in force, but not yet beside the backups (%v). Run 'vouch admin decisions keep' where those are, or 'decisions clear' if they are put away.", err))
	}
}

// awaitKept writes to the backups' directories that this machine can reach, and otherwise waits for one that can.
func (a *Admin) awaitKept(ctx context.Context) error {
	keeping, err := a.Meta.Keeping(ctx, &wire.Keeping{})
	if err != nil || keeping.UnkeptNs == nil {
		return err
	}
	unreached := errors.New("more have been made since")
	for _, dir := range keeping.Directories {
		if err := a.KeepBeside(ctx, string(dir), decisions.Copy.Extend); err != nil {
			unreached = err
		}
	}
	for {
		if keeping, err = a.Meta.Keeping(ctx, &wire.Keeping{}); err != nil || keeping.UnkeptNs == nil || keeping.Cleared || len(a.unkept) > 0 {
			return err
		} else if time.Duration(*keeping.UnkeptNs) >= wire.KeepingTime || !clock.Sleep(ctx, keepingPause) {
			return unreached
		}
	}
}

// ClearUnkept ends the alarm about decisions that have not reached the backups, until those are next written.
func (a *Admin) ClearUnkept(ctx context.Context) error {
	if _, err := a.update(ctx, a.Dir, decisions.Copy.Mend); err != nil {
		return err
	}
	return a.audited(ctx, "leave decisions out of the backups until those are next written", func() (string, error) {
		_, err := a.Meta.Keeping(ctx, &wire.Keeping{Cleared: true})
		return "", err
	})
}

// KeepBeside brings the copy in a directory of this cluster's backups up to date, and tells the cluster.
func (a *Admin) KeepBeside(ctx context.Context, dir string, update func(decisions.Copy, decisions.Log) (uint64, error)) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	archive, err := backup.Peek(dir)
	if err != nil {
		return fmt.Errorf("%s cannot be read as a directory of backups from here", dir)
	}
	m, err := archive.Manifest(0)
	if err != nil {
		return err
	} else if !bytes.Equal(m.Cluster, a.Dialer.Credentials.Cluster()) {
		return fmt.Errorf("the backups in %s are of another cluster", dir)
	}
	through, err := a.update(ctx, dir, update)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, keepingPatience)
	defer cancel()
	_, err = a.Meta.Keeping(ctx, &wire.Keeping{Directories: [][]byte{[]byte(dir)}, Through: through, BackupNs: m.Began.UnixNano()})
	return err
}

// FollowDecisions copies each one beside the backups as it is made, until ctx ends. Only its first try is fatal.
func (a *Admin) FollowDecisions(ctx context.Context, dir string) error {
	var last *wire.DecisionsRequest // What found nothing more.
	extend := func(c decisions.Copy, log decisions.Log) (uint64, error) {
		return c.Extend(func(request *wire.DecisionsRequest) (*wire.Decisions, error) {
			last = request
			return log(request)
		})
	}
	err := a.KeepBeside(ctx, dir, extend)
	if err != nil {
		return err
	}
	for clock.Sleep(ctx, keepingPause) {
		if page, _ := a.Meta.Decisions(ctx, last); err == nil && (page == nil || len(page.All) == 0 && page.Last == last.After) {
			continue
		}
		before := err
		if err = a.KeepBeside(ctx, dir, extend); err != nil && before == nil && ctx.Err() == nil {
			a.Warn(fmt.Sprintf("Decisions cannot be copied: %v", err))
		}
	}
	return nil
}
