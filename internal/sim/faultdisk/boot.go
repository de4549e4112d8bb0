package faultdisk

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"vouch/internal/disk"
)

// boot is one program's view of a Disk.
type boot struct {
	*Disk
	openMu sync.Mutex
	open   map[*file]struct{}
}

// mayCreate marks an open whose file could go before its turn comes.
const mayCreate = Lookups << 1

// do runs one call on names, unless the program is dead or the call is to fail.
func (b *boot) do(call Call, name string, act func() error) error {
	return b.doOrFail(call, name, func() error {
		if err := b.takeDescriptors(name, 0); err != nil {
			return err
		}
		if call&(Changes|mayCreate) == 0 {
			b.namesMu.RLock()
			defer b.namesMu.RUnlock()
		} else {
			b.namesMu.Lock()
			defer b.namesMu.Unlock()
		}
		return act()
	}, func() error { return nil })
}

// takeDescriptors fails unless there are enough to reach name, and some more.
func (b *boot) takeDescriptors(name string, more int) error {
	if path.Dir(name) != "." {
		more++
	}
	if b.limit == 0 || more == 0 || len(b.open)+more <= b.limit {
		return nil
	}
	b.injected++
	return pathError(name, syscall.EMFILE)
}

// doOrFail also runs what an injected failure leaves behind.
func (b *boot) doOrFail(call Call, name string, act, failed func() error) error {
	if call == Syncs && b.SyncDelay > 0 {
		time.Sleep(b.SyncDelay)
	}
	if b.mu.RLock(); b.current == b && !b.isArmed() {
		defer b.mu.RUnlock()
		if call&Changes != 0 {
			b.ops.Add(1)
		}
		return act()
	}
	b.mu.RUnlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.current != b {
		return pathError(name, syscall.EIO)
	}
	err := b.failure(call, name)
	if err != nil {
		err = errors.Join(pathError(name, err), failed())
	} else {
		err = act()
	}
	if call&Changes != 0 {
		if ops := int(b.ops.Add(1)); ops == b.cutAt {
			b.cutPower()
		} else if ops == b.killAt {
			b.kill()
		}
		if b.current != b {
			return pathError(name, syscall.EIO)
		}
	}
	return err
}

func ask[T any](b *boot, call Call, name string, question func() (T, error)) (answer T, err error) {
	err = b.do(call, name, func() (err error) {
		answer, err = question()
		return err
	})
	return answer, err
}

func pathError(name string, err error) error { return &fs.PathError{Op: "disk", Path: name, Err: err} }

func (b *boot) OpenFile(name string, flag int, perm fs.FileMode) (disk.File, error) {
	call := Lookups
	if flag&os.O_TRUNC != 0 {
		call = Writes
	}
	if flag&os.O_CREATE != 0 && !exists(b.base, name) {
		call = Creates
	} else if flag&os.O_CREATE != 0 {
		call |= mayCreate
	}
	return ask(b, call, name, func() (disk.File, error) {
		if err := b.takeDescriptors(name, 1); err != nil {
			return nil, err
		}
		created := flag&os.O_CREATE != 0 && !exists(b.base, name)
		// Taking a write back needs the old bytes, so writers must be able to read.
		baseFlag := flag &^ (os.O_TRUNC | os.O_SYNC)
		if flag&os.O_WRONLY != 0 {
			baseFlag = baseFlag&^os.O_WRONLY | os.O_RDWR
		}
		h, err := openHandle(b.base, name, baseFlag, perm)
		if err != nil {
			return nil, err
		}
		if b.bad[h.inode] != nil && (created || flag&os.O_TRUNC != 0) {
			delete(b.bad, h.inode)
		}
		if created {
			err = b.names.created(name)
		} else if flag&os.O_TRUNC != 0 {
			err = b.cache.truncate(h, 0)
		}
		if err != nil {
			h.release()
			return nil, err
		}
		f := &file{boot: b, name: name, handle: h}
		b.openMu.Lock()
		defer b.openMu.Unlock()
		b.open[f] = struct{}{}
		return f, nil
	})
}

func exists(fsys disk.FS, name string) bool {
	_, err := fsys.Lstat(name)
	return err == nil
}

func (b *boot) create(name string, act func() error) error {
	return b.do(Creates, name, func() error {
		if err := act(); err != nil {
			return err
		}
		return b.names.created(name)
	})
}

func (b *boot) Mkdir(name string, perm fs.FileMode) error {
	return b.create(name, func() error { return b.base.Mkdir(name, perm) })
}

func (b *boot) Symlink(target, name string) error {
	return b.create(name, func() error { return b.base.Symlink(target, name) })
}

func (b *boot) Link(oldName, newName string) error {
	return b.create(newName, func() error { return b.base.Link(oldName, newName) })
}

func (b *boot) Rename(oldName, newName string) error {
	return b.do(Renames, newName, func() error { return b.names.rename(oldName, newName) })
}

func (b *boot) Remove(name string) error {
	return b.do(Removes, name, func() error { return b.names.remove(name) })
}

func (b *boot) Readlink(name string) (string, error) {
	return ask(b, Lookups, name, func() (string, error) { return b.base.Readlink(name) })
}

func (b *boot) Lstat(name string) (fs.FileInfo, error) {
	return ask(b, Lookups, name, func() (fs.FileInfo, error) { return b.names.visible(b.base.Lstat(name)) })
}

func (b *boot) ReadDir(name string) ([]fs.DirEntry, error) {
	return ask(b, Lookups, name, func() ([]fs.DirEntry, error) {
		entries, err := visibleEntries(b.base, name)
		for i, e := range entries {
			entries[i] = entry{e, b, name}
		}
		return entries, err
	})
}

func (b *boot) List(name string) ([]disk.Entry, error) {
	return ask(b, Lookups, name, func() ([]disk.Entry, error) {
		entries, err := b.base.List(name)
		return slices.DeleteFunc(entries, func(e disk.Entry) bool { return e.Name == atticName && path.Clean(name) == "." }), err
	})
}

// entry asks the boot, not the wrapped FS, for its FileInfo.
type entry struct {
	fs.DirEntry
	boot *boot
	dir  string
}

func (e entry) Info() (fs.FileInfo, error) { return e.boot.Lstat(path.Join(e.dir, e.Name())) }

func visibleEntries(fsys disk.FS, dir string) ([]fs.DirEntry, error) {
	entries, err := fsys.ReadDir(dir)
	return slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return path.Join(dir, e.Name()) == atticName }), err
}

func (b *boot) SyncDir(name string) error {
	return b.do(Syncs, name, func() error { return b.names.syncDir(name) })
}

func (b *boot) SyncAll() error {
	return b.doOrFail(Syncs, ".", b.settle, func() error { b.cache.strandAll(); return nil })
}

// Space waits for no change of names, as on a real disk.
func (b *boot) Space() (space disk.Space, err error) {
	err = b.doOrFail(0, ".", func() (err error) {
		space, err = b.base.Space()
		if slices.ContainsFunc(b.failures, func(f *Failure) bool { return f.Err == syscall.ENOSPC && f.Skip == 0 }) {
			space.Free = 0
		}
		return err
	}, func() error { return nil })
	return space, err
}

func (b *boot) Path(name string) string { return b.base.Path(name) }

// file is a file that one boot has open.
type file struct {
	boot   *boot
	name   string
	handle *handle
	closed atomic.Bool
}

func (f *file) release() {
	if !f.closed.Swap(true) {
		f.boot.openMu.Lock()
		delete(f.boot.open, f)
		f.boot.openMu.Unlock()
		f.handle.release()
	}
}

func (f *file) do(call Call, act func() error) error {
	return f.doOrFail(call, act, func() error { return nil })
}

func (f *file) doOrFail(call Call, act, failed func() error) error {
	whileOpen := func(step func() error) func() error {
		return func() error {
			if f.closed.Load() {
				return pathError(f.name, syscall.EBADF)
			}
			return step()
		}
	}
	return f.boot.doOrFail(call, f.name, whileOpen(act), whileOpen(failed))
}

func (f *file) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.do(Reads, func() (err error) {
		if n, err = f.handle.ReadAt(p, offset); f.boot.bad.any(f.handle.inode, offset, offset+int64(n)) {
			n, err = 0, pathError(f.name, syscall.EIO)
			clear(p)
		}
		for _, wire := range f.boot.tripwires[f.handle.inode] {
			wire.pass(p[:n], offset)
		}
		return err
	})
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	write := func(length int) (err error) {
		n, err = f.boot.cache.write(f.handle, p[:length], offset)
		f.boot.bad.replace(f.handle.inode, offset, offset+int64(n))
		return err
	}
	err = f.doOrFail(Writes,
		func() error { return write(len(p)) },
		func() error { return write(f.boot.rand.IntN(max(len(p), 1)) / SectorSize * SectorSize) })
	return n, err
}

func (f *file) Truncate(size int64) error {
	return f.do(Writes, func() error {
		f.boot.bad.cut(f.handle.inode, size)
		return f.boot.cache.truncate(f.handle, size)
	})
}

func (f *file) PunchHole(offset, length int64) error {
	return f.do(Writes, func() error {
		f.boot.bad.replace(f.handle.inode, offset, offset+length)
		return f.boot.cache.punchHole(f.handle, offset, length)
	})
}

func (f *file) Sync() error {
	return f.doOrFail(Syncs,
		func() error { f.boot.cache.sync(f.handle.inode); return nil },
		func() error { f.boot.cache.strand(f.handle.inode); return nil })
}

// Reserve does nothing, as on a disk that copies on write.
func (*file) Reserve(_, _ int64) error { return nil }

func (f *file) WriteOut(_, _ int64) error { return f.do(0, func() error { return nil }) }

func (f *file) DropCache() error {
	return f.do(0, func() error { return f.boot.cache.drop(f.handle.inode) })
}

func (f *file) Stat() (info fs.FileInfo, err error) {
	err = f.do(0, func() (err error) {
		f.boot.namesMu.RLock()
		defer f.boot.namesMu.RUnlock()
		info, err = f.boot.names.visible(f.handle.Stat())
		return err
	})
	return info, err
}

func (f *file) Chmod(perm fs.FileMode) error {
	return f.do(Writes, func() error { return f.handle.Chmod(perm) })
}

func (f *file) SetModTime(t time.Time) error {
	return f.do(Writes, func() error { return f.handle.SetModTime(t) })
}

func (f *file) Close() error {
	return f.do(0, func() error {
		f.release()
		return nil
	})
}
