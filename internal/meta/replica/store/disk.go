package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is a data directory, locked against other processes. It holds:
//
//	raft/      the database
//	incoming/  snapshots being received
//	damaged/   a damaged database, until its replacement has caught up
type Disk struct {
	fs   vfs.FS
	dir  string
	lock io.Closer
}

// Lock takes a data directory, creating it if need be.
func Lock(files vfs.FS, dir string) (*Disk, error) {
	if err := makeDirDurably(files, dir); err != nil {
		return nil, err
	}
	lock, err := files.Lock(files.PathJoin(dir, "raft.lock"))
	if err != nil {
		return nil, fmt.Errorf("lock %s (is another server using it?): %w", dir, err)
	}
	return &Disk{files, dir, lock}, nil
}

func makeDirDurably(files vfs.FS, dir string) error {
	if _, err := files.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := errors.Join(makeDirDurably(files, files.PathDir(dir)), files.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	parent, err := files.OpenDir(files.PathDir(dir))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

// Close releases the directory.
func (d *Disk) Close() error { return d.lock.Close() }

func (d *Disk) path(name string) string { return d.fs.PathJoin(d.dir, name) }

// SetAside makes the next Open start from nothing. The damaged database is kept
// for now, in case peers turn out to be worse off; the first such is the best.
func (d *Disk) SetAside() error {
	if _, err := d.fs.Stat(d.path("damaged")); err == nil {
		return d.fs.RemoveAll(d.path("raft"))
	}
	return d.fs.Rename(d.path("raft"), d.path("damaged"))
}

// DropDamaged deletes what SetAside kept.
func (d *Disk) DropDamaged() error { return d.fs.RemoveAll(d.path("damaged")) }
