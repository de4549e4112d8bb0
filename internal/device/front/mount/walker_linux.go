package mount

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"vouch/internal/device/vfs"
)

// walker looks up each directory that sync has moved. No notice can tell the kernel of a move, but a
// lookup that finds a directory under a new name moves it there, with the working directories and open files beneath.
type walker struct {
	dir  string
	core vfs.FileSystem
	wake chan struct{}

	mu    sync.Mutex
	moved []vfs.Node    // In order, so that each has left a name before the next is looked for there.
	idle  chan struct{} // Closed while there is nothing to do.
}

// walkPatience bounds the wait for it: a lookup may be waiting for the servers.
const walkPatience = time.Second

func newWalker(dir string, core vfs.FileSystem) *walker {
	w := &walker{dir: dir, core: core, wake: make(chan struct{}, 1), idle: make(chan struct{})}
	close(w.idle)
	return w
}

// visit follows the notices for a directory's old and new names.
func (w *walker) visit(directory vfs.Node) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.moved == nil {
		w.idle = make(chan struct{})
		w.wake <- struct{}{}
	}
	w.moved = append(w.moved, directory)
}

// await returns once the directories moved so far have been visited.
func (w *walker) await(ctx context.Context) {
	w.mu.Lock()
	idle := w.idle
	w.mu.Unlock()
	select {
	case <-idle:
	case <-ctx.Done():
	case <-time.After(walkPatience):
	}
}

func (w *walker) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.wake:
		}
		w.mu.Lock()
		moved, idle := w.moved, w.idle
		w.moved = nil
		w.mu.Unlock()
		w.reachAll(ctx, moved)
		close(idle)
	}
}

// reachAll tries a few times, since a path may change meanwhile. While the kernel
// finds a directory's old parent busy it answers ESTALE, and that may last.
func (w *walker) reachAll(ctx context.Context, moved []vfs.Node) {
	const tries = 20
	for try := 1; len(moved) > 0 && ctx.Err() == nil; try++ {
		tried := map[vfs.Node]bool{}
		moved = slices.DeleteFunc(moved, func(directory vfs.Node) bool {
			if tried[directory] {
				return true
			}
			tried[directory] = true
			err := w.reach(directory)
			if try == tries && errors.Is(err, unix.ESTALE) {
				w.visit(directory)
			}
			return err == nil || try == tries
		})
		if len(moved) > 0 {
			time.Sleep(time.Millisecond)
		}
	}
}

func (w *walker) reach(directory vfs.Node) error {
	names, inode := w.core.WayTo(directory)
	if names == nil {
		return nil
	}
	fd, err := openDirectory(w.dir, names, inode, unix.O_PATH)
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

// openDirectory follows no link, and fails unless it finds the inode. A directory's descriptor needs no request to close.
func openDirectory(root string, names []string, inode uint64, flags int) (int, error) {
	flags |= unix.O_DIRECTORY | unix.O_CLOEXEC
	fd, err := unix.Open(root, flags, 0)
	for i := 0; err == nil && i < len(names); i++ {
		parent := fd
		fd, err = unix.Openat(parent, names[i], flags|unix.O_NOFOLLOW, 0)
		_ = unix.Close(parent)
	}
	if err != nil {
		return -1, err
	}
	var stat unix.Stat_t
	if err = unix.Fstat(fd, &stat); err != nil || stat.Ino != inode {
		return -1, cmp.Or(err, unix.Close(fd), error(unix.ENOENT))
	}
	return fd, nil
}
