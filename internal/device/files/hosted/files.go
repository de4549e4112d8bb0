package hosted

import (
	"context"
	"io/fs"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"vouch/internal/device/sync/locks"
	"vouch/internal/device/vfs"
)

// file is one that the machine has open.
type file struct {
	node            vfs.Node
	made            place // Where, if this open made it.
	isAsked, synced atomic.Bool
	begin           func() error // Follows each edit, and acts on the first.
	mayBeRest       atomic.Bool  // Of a save whose beginning a crash took, unless it is emptied.
}

func (f *FileSystem) opened(p vfs.Process, h vfs.Handle, opened *file) {
	if p == machine {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.files[h] = opened
	}
}

func (f *FileSystem) file(h vfs.Handle) *file {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.files[h]
}

// Create implements vfs.Handles, as the next ones do.
func (f *FileSystem) Create(p vfs.Process, directory vfs.Node, name string, flags int, mode fs.FileMode) (attr vfs.Attr, h vfs.Handle, err error) {
	p, at := f.program(p), place{directory, name}
	err = f.change(func() (err error) {
		attr, h, err = f.Core.Create(p, directory, name, flags, mode)
		return err
	}, at)
	if err == nil {
		f.opened(p, h, &file{node: attr.Node, made: at, begin: func() error { return nil }})
		f.noteNew(at)
	}
	return attr, h, err
}

// OpenFile opens a file for the machine, if p serves that.
func (f *FileSystem) OpenFile(p vfs.Process, node vfs.Node, flags int) (vfs.Handle, error) {
	p, open := f.program(p), &file{node: node}
	open.mayBeRest.Store(flags&(os.O_WRONLY|os.O_RDWR) != 0 && flags&os.O_TRUNC == 0 && f.mayLackItsBeginning(node))
	h, err := f.Core.OpenFile(p, node, flags)
	if err == nil {
		open.begin = sync.OnceValue(func() error { return f.beginOverwrite(h, node) })
		f.opened(p, h, open)
	}
	return h, err
}

func (f *FileSystem) edited(h vfs.Handle, err error) error {
	if open := f.file(h); open != nil && err == nil {
		open.synced.Store(false)
		return open.begin()
	}
	return err
}

func (f *FileSystem) Write(ctx context.Context, p vfs.Process, h vfs.Handle, data []byte, offset int64) error {
	return f.edited(h, f.Core.Write(ctx, f.user(p, h), h, data, offset))
}

// Allocate is an edit like any other.
func (f *FileSystem) Allocate(ctx context.Context, p vfs.Process, h vfs.Handle, offset, length int64, keepSize, zero bool) error {
	return f.edited(h, f.Core.Allocate(ctx, f.user(p, h), h, offset, length, keepSize, zero))
}

// SetAttr is one if it changes the size.
func (f *FileSystem) SetAttr(ctx context.Context, p vfs.Process, node vfs.Node, change vfs.Change) (vfs.Attr, error) {
	attr, err := f.Core.SetAttr(ctx, f.user(p, change.Handle), node, change)
	if open := f.file(change.Handle); open != nil && err == nil && change.Size != nil && *change.Size == 0 {
		open.mayBeRest.Store(false)
	}
	return attr, f.edited(change.Handle, err)
}

// user goes by the opener, since a write can outlast its connection.
func (f *FileSystem) user(p vfs.Process, h vfs.Handle) vfs.Process {
	if f.file(h) != nil {
		return machine
	}
	return p
}

// Sync is the client's own.
func (f *FileSystem) Sync(h vfs.Handle) error {
	if open := f.file(h); open != nil {
		open.synced.Store(true)
	}
	return f.Core.Sync(h)
}

// Flush says whether the client asked for the close.
func (f *FileSystem) Flush(h vfs.Handle, closer vfs.Closer) error {
	if open := f.file(h); open != nil {
		f.uncover(h, open.isAsked.Load())
		if closer = (vfs.Closer{Process: machine, Status: untold}); open.isAsked.Load() && !open.mayBeRest.Load() {
			if closer.Asking = vfs.Asked; open.synced.Load() {
				closer.Asking = vfs.AskedAfterSync
			}
			f.noteNew(open.made)
		}
	}
	return f.Core.Flush(h, closer)
}

// Release forgets the file.
func (f *FileSystem) Release(h vfs.Handle) {
	if open := f.file(h); open != nil && !open.isAsked.Load() {
		_ = f.Flush(h, vfs.Closer{}) // A write may have come after the last one.
	}
	f.Core.Release(h)
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.files, h)
}

// Order implements vfs.Hosting.
func (f *FileSystem) Order(h vfs.Handle, order uint32) error {
	switch open := f.file(h); {
	case open != nil && order == OrderClose:
		open.isAsked.Store(true)
		return nil
	case open != nil && order == OrderLock:
		return f.lock(open.node)
	}
	return syscall.ENOTTY
}

// lock fails with ESTALE if that brings a newer revision than the one which is open.
func (f *FileSystem) lock(node vfs.Node) error {
	subject, err := f.subjectOf(node)
	if err != nil || !f.Standing(subject).Known {
		return err
	}
	opened, err := f.cfg.Lock(context.Background(), subject)
	if err != nil {
		return syscall.EACCES
	}
	defer opened()
	_, err = f.subjectOf(node)
	return err
}

func (f *FileSystem) subjectOf(node vfs.Node) (locks.File, error) {
	names, _ := f.WayTo(node)
	if names == nil {
		return locks.File{}, syscall.ESTALE
	}
	return f.LockSubject(strings.Join(names, "/"))
}
