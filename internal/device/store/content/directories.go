package content

import (
	"errors"
	"io/fs"
	"os"
	"sync/atomic"

	"vouch/internal/disk"
)

// withDirectories is a disk that makes the store's directories once it has room for
// them. Until then they list as empty, and making a file fails as on any full disk.
type withDirectories struct {
	disk.FS
	made  atomic.Bool
	first func() error // If set, it must succeed before any file is made.
}

func (d *withDirectories) make() error {
	if d.made.Load() {
		return nil
	}
	for _, name := range [...]string{bodiesDir, draftsDir} {
		if _, err := d.Lstat(name); err == nil {
			continue
		}
		if err := d.Mkdir(name, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	if d.first != nil {
		if err := d.first(); err != nil {
			return err
		}
	}
	err := d.SyncDir(".")
	d.made.Store(err == nil)
	return err
}

func (d *withDirectories) OpenFile(name string, flag int, mode fs.FileMode) (disk.File, error) {
	if flag&os.O_CREATE != 0 {
		if err := d.make(); err != nil {
			return nil, err
		}
	}
	return d.FS.OpenFile(name, flag, mode)
}

func (d *withDirectories) ReadDir(name string) ([]fs.DirEntry, error) {
	return listOrMake(d, d.FS.ReadDir, name)
}

func (d *withDirectories) List(name string) ([]disk.Entry, error) {
	return listOrMake(d, d.FS.List, name)
}

func listOrMake[T any](d *withDirectories, list func(string) ([]T, error), name string) ([]T, error) {
	unmade := d.make() != nil
	entries, err := list(name)
	if unmade && errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return entries, err
}
