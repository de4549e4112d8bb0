package mount

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"vouch/internal/clock"
	"vouch/internal/device/front/dirlock"
	"vouch/internal/device/vfs"
)

func deviceOf(number uint64) dirlock.Device {
	return dirlock.Device{Major: unix.Major(number), Minor: unix.Minor(number)}
}

// inheritDirectoryLocks stands in for those who hold them on an earlier mount, and only then lets other programs in.
func (m *Mount) inheritDirectoryLocks(ctx context.Context) {
	defer close(m.loop.adapter.admitted)
	if m.Memory == "" {
		return
	}
	left, err := dirlock.Left(m.Memory, m.State, deviceOf(m.loop.locks.device))
	held := map[dirlock.Lock]int{}
	// Sync may move a directory out of the way of one walk.
	for tries := 2; tries > 0 && len(left) > 0; tries-- {
		core := m.loop.adapter.core
		root, _ := core.GetAttr(vfs.Root) // It cannot fail.
		failure := dirlock.Walk(core, vfs.Process(os.Getpid()), root, func(directory vfs.Attr) bool {
			left = slices.DeleteFunc(left, func(l dirlock.Lock) bool {
				if l.Inode != directory.Inode {
					return false
				}
				fd, failure := m.lockDirectory(directory, l.Exclusive)
				if err = errors.Join(err, failure); failure == nil {
					held[l] = fd
				}
				return failure == nil
			})
			return len(left) > 0
		})
		err = errors.Join(err, failure)
	}
	if err != nil {
		slog.Warn("locks on directories may not outlast a restart of this device", "error", err)
	}
	m.visitors.Go(func() { holdWhileHeld(ctx, held) })
}

func (m *Mount) lockDirectory(directory vfs.Attr, exclusive bool) (fd int, err error) {
	how := unix.LOCK_SH
	if exclusive {
		how = unix.LOCK_EX
	}
	var names []string
	if directory.Node != vfs.Root {
		names, _ = m.loop.adapter.core.WayTo(directory.Node)
	}
	if fd, err = openDirectory(m.Dir, names, directory.Inode, unix.O_RDONLY); err != nil {
		return -1, err
	} else if err := unix.Flock(fd, how|unix.LOCK_NB); err != nil {
		return -1, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

// holdWhileHeld closes each descriptor once the lock that it stands in for has ended.
func holdWhileHeld(ctx context.Context, held map[dirlock.Lock]int) {
	var mounts []dirlock.Device
	for l := range held {
		mounts = append(mounts, l.Device)
	}
	keepOnly := func(locks []dirlock.Lock) {
		maps.DeleteFunc(held, func(l dirlock.Lock, fd int) bool {
			if slices.Contains(locks, l) {
				return false
			}
			_ = unix.Close(fd)
			return true
		})
	}
	defer keepOnly(nil)
	for len(held) > 0 && clock.Sleep(ctx, holderPoll) {
		if locks, err := dirlock.HeldOn(mounts); err == nil {
			keepOnly(locks)
		}
	}
}

// awaitAdmission holds other programs at the root, whose attributes every path needs first.
// It reports whether the kernel may keep those, and so let them pass unasked.
func (a *adapter) awaitAdmission(thread uint32) bool {
	select {
	case <-a.admitted:
	default:
		if int(a.processes.Owner(thread)) == os.Getpid() {
			return false
		}
		<-a.admitted
	}
	return true
}
