package store

import (
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fusedFS keeps a failed write from Pebble, which would end the process. The
// first failure blows the fuse: from then on every change is dropped and said
// to have worked, so the disk is left as a power cut would leave it, and Pebble
// can be closed. The store acknowledges nothing once the fuse has blown.
type fusedFS struct {
	vfs.FS
	blown func() bool
	blow  func(error)
}

func (f *fusedFS) change(do func() error) error {
	if !f.blown() {
		if err := do(); err != nil {
			f.blow(err)
		}
	}
	return nil
}

func (f *fusedFS) open(do func() (vfs.File, error)) (vfs.File, error) {
	file := vfs.NewMemFile(nil)
	err := f.change(func() error {
		opened, err := do()
		if err == nil {
			file = opened
		}
		return err
	})
	return fusedFile{file, f}, err
}

func (f *fusedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.open(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *fusedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.open(func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

func (f *fusedFS) OpenDir(name string) (vfs.File, error) {
	return f.open(func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f *fusedFS) Link(oldName, newName string) error {
	if f.blown() {
		return nil
	}
	return f.FS.Link(oldName, newName) // Pebble copies the file if this fails.
}

func (f *fusedFS) Rename(oldName, newName string) error {
	return f.change(func() error { return f.FS.Rename(oldName, newName) })
}

func (f *fusedFS) Remove(name string) error {
	if f.blown() {
		return nil
	}
	return f.FS.Remove(name) // Pebble tolerates failure here.
}

func (f *fusedFS) MkdirAll(dir string, perm os.FileMode) error {
	return f.change(func() error { return f.FS.MkdirAll(dir, perm) })
}

// Lock does nothing: the Store holds the lock for longer than Pebble is open.
func (f *fusedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (f *fusedFS) Unwrap() vfs.FS { return f.FS }

type fusedFile struct {
	vfs.File
	fs *fusedFS
}

func (f fusedFile) Write(p []byte) (int, error) {
	return len(p), f.fs.change(func() error { _, err := f.File.Write(p); return err })
}

func (f fusedFile) Sync() error     { return f.fs.change(f.File.Sync) }
func (f fusedFile) SyncData() error { return f.fs.change(f.File.SyncData) }

func (f fusedFile) SyncTo(length int64) (full bool, err error) {
	err = f.fs.change(func() error { full, err = f.File.SyncTo(length); return err })
	return full, err
}

func (f fusedFile) Close() error {
	if err := f.File.Close(); err != nil {
		f.fs.blow(err)
	}
	return nil
}
