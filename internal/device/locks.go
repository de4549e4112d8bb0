package device

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"vouch/internal/device/front/socket"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/sync/locks"
	"vouch/internal/wire"
)

// The calls about locks that hold across devices.
const (
	CallLock   socket.Call[string, bool]          = "lock"   // True if nothing has that name.
	CallUnlock socket.Call[string, bool]          = "unlock" // False if it was not locked.
	CallLocks  socket.Call[socket.None, LockList] = "locks"
)

// partingPatience is how long a device that is stopping or pausing tries to give back its automatic locks.
const partingPatience = time.Second

// LockList is every folder's locks.
type LockList struct {
	Locks []report.Lock
	Stale string // Why the servers could not confirm it.
}

func (d *Device) serveLocks(mux socket.Mux) {
	query(d, mux, CallLock, func(ctx context.Context, path string, _ *socket.Stream) (bool, error) {
		err := d.Lock(ctx, path)
		subject, _ := d.core.LockSubject(path)
		return subject.ID == 0, err
	})
	query(d, mux, CallUnlock, func(ctx context.Context, path string, _ *socket.Stream) (bool, error) { return d.Unlock(ctx, path) })
	query(d, mux, CallLocks, func(ctx context.Context, _ socket.None, _ *socket.Stream) (list LockList, _ error) {
		if err := d.locks.CatchUp(ctx, d.folderIDs()...); err != nil {
			list.Stale = err.Error()
		}
		d.core.RevealLocks()
		list.Locks, _ = d.core.Locks()
		return list, nil
	})
}

func (d *Device) folderIDs() (ids []uint64) {
	for _, folder := range d.core.Subscriptions() {
		ids = append(ids, folder.Folder)
	}
	return ids
}

// Lock takes the lock of whatever has a path on the servers, and returns once its newest revision can be read here.
func (d *Device) Lock(ctx context.Context, path string) error {
	for {
		subject, isNew, err := d.lockShown(ctx, path)
		if err != nil {
			return err
		}
		// Taking it has brought the device up to date, which may have given the path to another file.
		if now, _ := d.core.LockSubject(path); now.Folder == subject.Folder && now.ID == subject.ID {
			return nil
		} else if isNew && !subject.ByName { // A lock by name is on that path whatever has come there.
			if _, err := d.locks.Release(ctx, subject); err != nil {
				return err
			}
		}
	}
}

// lockShown locks the file that has a path on this device, and reports whether it had no lock before.
func (d *Device) lockShown(ctx context.Context, path string) (_ locks.File, isNew bool, _ error) {
	if info, _ := d.core.Inspect(path); info.Shown.GetKind() == wire.Kind_SYMLINK {
		return locks.File{}, false, errors.New("it is a symbolic link, whose lock would keep nobody out of its target: lock that")
	}
	subject, err := d.core.LockSubject(path)
	if err == nil && !d.core.Standing(subject).Known { // It may be new.
		if err = d.locks.AwaitSent(ctx, subject); err == nil {
			subject, err = d.core.LockSubject(path)
		}
	}
	for err == nil && d.core.Standing(subject).Moving { // Until then another file can take the path, and its lock.
		if err = d.locks.AwaitMoved(ctx, subject); err == nil {
			subject, err = d.core.LockSubject(path)
		}
	}
	if err == nil && subject.ID == 0 {
		err = d.awaitDirectory(ctx, subject)
	}
	if err == nil {
		switch s := d.core.Standing(subject); {
		case s.Known, subject.ID == 0:
			isNew, err = s.Lock.GetDevice() != d.Name(), d.locks.Take(ctx, subject)
		case s.Exists:
			err = errOnlyHere
		}
	}
	return subject, isNew, err
}

var errOnlyHere = errors.New("it is only on this device, so it needs no lock")

// awaitDirectory returns once the servers have that of an absent name, under the path that it has here.
func (d *Device) awaitDirectory(ctx context.Context, absent locks.File) error {
	directory := locks.File{Folder: absent.Folder, ID: absent.Place.Directory}
	if directory.ID == wire.RootDirectory {
		return nil
	} else if err := cmp.Or(d.locks.AwaitSent(ctx, directory), d.locks.AwaitMoved(ctx, directory)); err != nil || d.core.Standing(directory).Known {
		return err
	}
	return errOnlyHere
}

// Unlock releases a lock once the file's saves are acknowledged, and reports whether there was one.
func (d *Device) Unlock(ctx context.Context, path string) (held bool, _ error) {
	subject, err := d.core.LockSubject(path)
	if err == nil {
		d.core.AskForStores(path)
		err = d.settleMount(ctx)
	}
	if err == nil {
		held, err = d.locks.Release(ctx, subject)
	}
	if err == nil && !held && subject.ID == 0 {
		err = syscall.ENOENT
	}
	return held, err
}

// checkUnlocked fails if another device holds a path's lock.
func (d *Device) checkUnlocked(path string) error {
	if subject, err := d.core.LockSubject(path); err == nil {
		if lock := d.core.Standing(subject).Lock; lock != nil && lock.Device != d.Name() {
			return fmt.Errorf("%s: %w", path, &locks.TakenError{Lock: lock})
		}
	}
	return nil
}

// settleLocks ends a wait. A failure means that the device has gone offline since, which undoes nothing that was waited for.
func (d *Device) settleLocks(ctx context.Context) {
	if d.locks.CatchUp(ctx, d.folderIDs()...) == nil {
		d.locks.ReleaseIdle(ctx)
	}
}

// releaseLingering runs before the device disconnects.
func (d *Device) releaseLingering() {
	ctx, cancel := context.WithTimeout(context.Background(), partingPatience)
	defer cancel()
	d.locks.ReleaseIdle(ctx)
}

func (d *Device) reportLocks(status *Status) {
	const listed = 1000
	list, problems := d.core.Locks()
	status.Locked, status.Locks = len(list), list[:min(len(list), listed)]
	status.Problems = slices.Concat(status.Problems, problems[:min(len(problems), listed)], d.locks.Problems())
}
