package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A data directory may be a disk that holds other things, so all that is made or deleted there is named raft.*.
const (
	databaseDir = "raft"
	incomingDir = "raft.incoming" // Snapshots and large changes, on their way in.
	damagedDir  = "raft.damaged"  // A damaged database, until its replacement has caught up.
	unreadDir   = "raft.unread"   // Likewise one that the disk would not read, which may yet be taken back.
	asidePrefix = "raft.aside-"   // One that may hold what no other does. Only a person deletes it.
)

// Disk is a data directory, locked against other processes.
type Disk struct {
	fs   vfs.FS
	dir  string
	lock io.Closer
}

// databaseFile matches Pebble's files, and what a new disk that is mounted there holds.
var databaseFile = regexp.MustCompile(`^(lost\+found|(MANIFEST|OPTIONS)-\d+|marker\..+|.+\.dbtmp|\d{6,}\.(log|sst))$`)

// Lock takes a data directory, creating it if need be.
func Lock(files vfs.FS, dir string) (*Disk, error) {
	if err := makeDirDurably(files, dir); err != nil {
		return nil, err
	}
	database := files.PathJoin(dir, databaseDir)
	if names, _ := files.List(database); len(names) > 0 && !slices.ContainsFunc(names, databaseFile.MatchString) { // Open reports a failure.
		return nil, fmt.Errorf("%w: %s holds other things than a database; move it, or choose another data directory", ErrForeign, database)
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
	return syncDir(files, files.PathDir(dir))
}

func syncDir(files vfs.FS, path string) error {
	dir, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Close releases the directory.
func (d *Disk) Close() error { return d.lock.Close() }

func (d *Disk) path(name string) string { return d.fs.PathJoin(d.dir, name) }

// prepare empties the incoming directory, and keeps other users out of the database, which Pebble would not.
func (d *Disk) prepare() error {
	err := errors.Join(d.fs.RemoveAll(d.path(incomingDir)), d.fs.MkdirAll(d.path(incomingDir), 0o700), makeDirDurably(d.fs, d.path(databaseDir)))
	if info, _ := d.fs.Stat(d.path(databaseDir)); err == nil && d.fs == vfs.Default && info != nil && info.Mode()&0o007 != 0 {
		err = os.Chmod(d.path(databaseDir), 0o700)
	}
	return err
}

// SetAside makes the next Open start from nothing. The database is kept
// for now, in case peers turn out to be worse off; the first such is the best.
func (d *Disk) SetAside(cause error) error {
	to := damagedDir
	if errors.Is(cause, ErrUnreadable) {
		to = unreadDir
	}
	if _, err := d.fs.Stat(d.path(to)); err == nil {
		return d.fs.RemoveAll(d.path(databaseDir))
	}
	return d.fs.Rename(d.path(databaseDir), d.path(to))
}

// TakeBack puts the database that could not be read in place of its replacement. To the restart gate it is an old disk.
func (d *Disk) TakeBack() error {
	if _, err := d.fs.Stat(d.path(unreadDir)); err != nil {
		return err
	} else if err := d.fs.Rename(d.path(databaseDir), d.fs.PathJoin(d.path(incomingDir), databaseDir)); err != nil {
		return err
	} else if err := d.fs.Rename(d.path(unreadDir), d.path(databaseDir)); err != nil {
		return err
	}
	return syncDir(d.fs, d.dir)
}

// DropDamaged deletes what SetAside kept, if its bytes were wrong.
func (d *Disk) DropDamaged() error { return d.fs.RemoveAll(d.path(damagedDir)) }

// DropReplaced deletes all that SetAside kept. No part of a database is left where TakeBack would find it.
func (d *Disk) DropReplaced() error {
	if err := d.DropDamaged(); err != nil {
		return err
	} else if _, err := d.fs.Stat(d.path(unreadDir)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err := errors.Join(d.fs.Rename(d.path(unreadDir), d.path(damagedDir)), syncDir(d.fs, d.dir)); err != nil {
		return err
	}
	return d.DropDamaged()
}

// KeepReplaced leaves to a person all that SetAside kept.
func (d *Disk) KeepReplaced() (failures error) {
	for _, name := range []string{damagedDir, unreadDir} {
		if _, err := d.fs.Stat(d.path(name)); !errors.Is(err, fs.ErrNotExist) {
			dir := d.newAside()
			failures = errors.Join(failures, makeDirDurably(d.fs, dir), d.fs.Rename(d.path(name), d.fs.PathJoin(dir, databaseDir)), syncDir(d.fs, d.dir))
		}
	}
	return failures
}

func (d *Disk) newAside() string {
	return d.path(asidePrefix + time.Now().UTC().Format("20060102T150405.000000000"))
}
