package lazy

import (
	"errors"
	"io/fs"
	"os"
	"sync/atomic"

	"vouch/internal/disk"
)

// Directories is a disk that makes some directories once it has room for
// them. Until then they list as empty, and making a file fails as on any full disk.
type Directories struct {
	disk.FS
	Names []string
	made  atomic.Bool
	First func() error // If set, it must succeed before any file is made.
}

func (d *Directories) make() error {
	if d.made.Load() {
		return nil
	}
	for _, name := range d.Names {
		if _, err := d.Lstat(name); err == nil {
			continue
		}
		if err := d.Mkdir(name, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	if d.First != nil {
		if err := d.First(); err != nil {
			return err
		}
	}
	err := d.SyncDir(".")
	d.made.Store(err == nil)
	return err
}

func (d *Directories) OpenFile(name string, flag int, mode fs.FileMode) (disk.File, error) {
	if flag&os.O_CREATE != 0 {
		if err := d.make(); err != nil {
			return nil, err
		}
	}
	return d.FS.OpenFile(name, flag, mode)
}

func (d *Directories) ReadDir(name string) ([]fs.DirEntry, error) {
	return listOrMake(d, d.FS.ReadDir, name)
}

func (d *Directories) List(name string) ([]disk.Entry, error) {
	return listOrMake(d, d.FS.List, name)
}

func listOrMake[T any](d *Directories, list func(string) ([]T, error), name string) ([]T, error) {
	unmade := d.make() != nil
	entries, err := list(name)
	if unmade && errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return entries, err
}
