package locks

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/device/rules/report"
	"vouch/internal/wire"
)

const (
	tendInterval = 250 * time.Millisecond
	// retryInterval follows a failure. It can be long, since a connection wakes the keeper.
	retryInterval = 5 * time.Second
	// linger keeps an automatic lock between the steps of a save that opens its file more than once.
	linger           = time.Second
	maxLost          = 100
	parallelReleases = 16
)

// Hear takes news of a folder's locks. It does not wait for the network.
func (k *Keeper) Hear(folder uint64, news *wire.LockNews) {
	k.revise(folder, func(t *Table) []Change { return t.Hear(news) })
}

// Connected runs for each folder when the device is welcomed.
func (k *Keeper) Connected(folder uint64) {
	var stale bool
	k.inspect(folder, func(t *Table) {
		t.Doubt()
		stale = t.Stale()
	})
	k.mu.Lock()
	defer k.mu.Unlock()
	if stale || k.tended[folder] != nil {
		k.tend(folder)
	}
}

func (k *Keeper) revise(folder uint64, revise func(*Table) []Change) {
	var changes []Change
	var due bool
	k.files.ReviseLocks(folder, func(t *Table) []Change {
		wasStale := t.Stale()
		changes = revise(t)
		due = !wasStale && t.Stale() || slices.ContainsFunc(changes, func(c Change) bool { return k.mine(c.After) })
		return changes
	})
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, c := range changes {
		if c.Before.GetId() != c.After.GetId() {
			delete(k.current, subject{folder, c.Before.GetId()})
		}
		if k.mine(c.Before) && !k.mine(c.After) {
			k.noteEnded(folder, c.Before, changes)
		}
	}
	if due {
		k.tend(folder)
	}
}

// noteEnded remembers a lock that was taken from this device. The keeper is locked.
func (k *Keeper) noteEnded(folder uint64, lock *wire.Lock, changes []Change) {
	released := k.leaving[subject{folder, lock.Id}]
	delete(k.leaving, subject{folder, lock.Id})
	moved := func(c Change) bool { return k.mine(c.After) && (c.After.Id == lock.Id || c.After.File == lock.File) }
	if !released && !slices.ContainsFunc(changes, moved) {
		k.lost = append(k.lost[max(0, len(k.lost)+1-maxLost):], File{Folder: folder, ID: lock.File, Place: lock.Place})
	}
}

func (k *Keeper) noteUnlocked(f File, why error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.unlocked[subject{f.Folder, f.ID}] = why
	k.tend(f.Folder)
}

func (k *Keeper) forgetProblems(f File) {
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.unlocked, subject{f.Folder, f.ID})
	k.lost = slices.DeleteFunc(k.lost, func(lost File) bool { return lost.Folder == f.Folder && lost.ID == f.ID })
}

// Problems lists the files that should have a lock and do not.
func (k *Keeper) Problems() (problems []report.Problem) {
	k.mu.Lock()
	lost, unlocked := slices.Clone(k.lost), maps.Clone(k.unlocked)
	k.mu.Unlock()
	for _, f := range lost {
		if s := k.files.Standing(f); s.Exists && !k.mine(s.Lock) {
			problems = append(problems, report.Problem{Path: s.Path, Message: "this device's lock on it has ended: it lapsed, an administrator broke it, or the servers were restored. Run `vouch lock` again if you still need it"})
		}
	}
	for f, why := range unlocked {
		if s := k.files.Standing(File{Folder: f.folder, ID: f.id}); s.Open && s.Lock == nil {
			problems = append(problems, report.Problem{Path: s.Path, Message: "it is open for writing without its lock, so a save may become a conflict copy: " + why.Error()})
		}
	}
	return problems
}

// CatchUp brings the tables up to every change that was acknowledged before the call.
func (k *Keeper) CatchUp(ctx context.Context, folders ...uint64) error {
	summaries, err := k.servers.LockSummaries(ctx, folders)
	for _, folder := range folders {
		if err == nil {
			k.Hear(folder, &wire.LockNews{Summary: summaries[folder]})
			err = k.readIfStale(ctx, folder)
		}
	}
	return err
}

func (k *Keeper) readIfStale(ctx context.Context, folder uint64) error {
	end, err := k.turn(ctx, subject{folder: folder})
	if err != nil {
		return err
	}
	defer end()
	var stale bool
	if k.inspect(folder, func(t *Table) {
		if stale = t.Stale(); stale {
			t.BeginRead()
		}
	}); !stale {
		return nil
	}
	list, err := k.servers.Locks(ctx, &wire.LocksRequest{Folder: folder})
	k.revise(folder, func(t *Table) []Change { return t.EndRead(list) })
	return err
}

func (k *Keeper) inspect(folder uint64, look func(*Table)) {
	k.files.ReviseLocks(folder, func(t *Table) []Change {
		look(t)
		return nil
	})
}

// tend has a goroutine look at a folder now, and go on for as long as there is anything to do. The keeper is locked.
func (k *Keeper) tend(folder uint64) {
	wake := k.tended[folder]
	if wake == nil && k.ctx.Err() == nil {
		wake = make(chan struct{}, 1)
		k.tended[folder] = wake
		k.workers.Go(func() { k.lookAfter(folder, wake) })
	}
	select {
	case wake <- struct{}{}:
	default:
	}
}

func (k *Keeper) lookAfter(folder uint64, wake chan struct{}) {
	idleSince := map[uint64]time.Time{}
	for pause := tendInterval; ; {
		select {
		case <-k.ctx.Done():
			return
		case <-wake:
		case <-time.After(pause):
		}
		err := k.readIfStale(k.ctx, folder)
		remain := k.takeUnlocked(folder)
		remain = k.releaseIdle(k.ctx, folder, idleSince, linger) || remain
		k.inspect(folder, func(t *Table) { remain = remain || t.Stale() })
		if pause = tendInterval; err != nil || k.servers.Offline() != nil {
			pause = retryInterval
		}
		k.mu.Lock()
		if done := !remain && len(wake) == 0; done {
			delete(k.tended, folder)
			k.mu.Unlock()
			return
		}
		k.mu.Unlock()
	}
}

// takeUnlocked tries again for the files that are open without their lock, and reports whether any still is.
func (k *Keeper) takeUnlocked(folder uint64) (remain bool) {
	k.mu.Lock()
	subjects := slices.Collect(maps.Keys(k.unlocked))
	k.mu.Unlock()
	for _, s := range subjects {
		if s.folder != folder {
			continue
		}
		patience, cancel := context.WithTimeout(k.ctx, tendInterval)
		end, err := k.turn(patience, s)
		if cancel(); err != nil {
			remain = true
			continue
		}
		f := File{Folder: folder, ID: s.id}
		if standing := k.files.Standing(f); standing.Open && standing.Lock == nil {
			if err = errNotSent; standing.Known {
				_, err = k.take(k.ctx, f, true)
			}
		}
		k.mu.Lock()
		if _, taken := errors.AsType[*TakenError](err); err == nil || taken {
			delete(k.unlocked, s)
		} else {
			k.unlocked[s], remain = err, true
		}
		k.mu.Unlock()
		end()
	}
	return remain
}

// ReleaseIdle ends, without lingering, the automatic locks whose files are closed and acknowledged.
func (k *Keeper) ReleaseIdle(ctx context.Context) {
	k.mu.Lock()
	folders := slices.Collect(maps.Keys(k.tended))
	k.mu.Unlock()
	for _, folder := range folders {
		k.releaseIdle(ctx, folder, map[uint64]time.Time{}, 0)
	}
}

// releaseIdle reports whether any automatic lock may remain. idleSince is by the locks' ids.
func (k *Keeper) releaseIdle(ctx context.Context, folder uint64, idleSince map[uint64]time.Time, linger time.Duration) (remain bool) {
	var automatic []*wire.Lock
	k.inspect(folder, func(t *Table) {
		for lock := range t.All() {
			if k.mine(lock) {
				automatic = append(automatic, lock)
			}
		}
	})
	automatic = slices.DeleteFunc(automatic, func(lock *wire.Lock) bool { return !k.endsWhenIdle(folder, lock) })
	before := maps.Clone(idleSince)
	clear(idleSince)
	var releases errgroup.Group
	releases.SetLimit(parallelReleases)
	for _, lock := range automatic {
		f := File{Folder: folder, ID: lock.File, Place: lock.Place}
		if !k.files.Standing(f).idle() {
			continue
		}
		if idleSince[lock.Id] = cmp.Or(before[lock.Id], time.Now()); time.Since(idleSince[lock.Id]) >= linger {
			releases.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, askPatience) // An open may be waiting for the file's turn.
				defer cancel()
				return k.releaseIf(ctx, f, func(s Standing) bool { return s.idle() && s.Lock.Id == lock.Id && k.endsWhenIdle(folder, s.Lock) })
			})
		}
	}
	_ = releases.Wait() // One that failed is still there at the next look.
	return len(automatic) > 0
}
