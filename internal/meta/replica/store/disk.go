package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A data directory may be a disk that holds other things, so all that is made or deleted there is named raft.*.
const (
	databaseDir = "raft"
	incomingDir = "raft.incoming" // Snapshots and large changes, on their way in.
	damagedDir  = "raft.damaged"  // A damaged database, until its replacement has caught up.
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
	parent, err := files.OpenDir(files.PathDir(dir))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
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

// SetAside makes the next Open start from nothing. The damaged database is kept
// for now, in case peers turn out to be worse off; the first such is the best.
func (d *Disk) SetAside() error {
	if _, err := d.fs.Stat(d.path(damagedDir)); err == nil {
		return d.fs.RemoveAll(d.path(databaseDir))
	}
	return d.fs.Rename(d.path(databaseDir), d.path(damagedDir))
}

// DropDamaged deletes what SetAside kept.
func (d *Disk) DropDamaged() error { return d.fs.RemoveAll(d.path(damagedDir)) }
