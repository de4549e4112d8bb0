package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"vouch/internal/clock"
	"vouch/internal/disk"
)

// A file is damaged once it has failed so many reads, this far apart.
const rereads, rereadPause = 30, time.Second

// Reread reads the closed database, and returns ErrDamaged if a file stays unreadable on a disk that takes writes.
// Anything less may be storage that several servers share, and those must not all set their data aside.
func (d *Disk) Reread(ctx context.Context) error {
	dir := d.path(databaseDir)
	var names []string
	err := d.insist(ctx, func() (err error) {
		names, err = d.fs.List(dir)
		return err
	})
	for i := 0; i < len(names) && err == nil; i++ {
		err = d.insist(ctx, func() error { return d.readWhole(ctx, d.fs.PathJoin(dir, names[i])) })
	}
	return err
}

// ReadsAgain reports whether a database was set aside as unreadable, and all of it can be read now.
func (d *Disk) ReadsAgain(ctx context.Context) bool {
	names, err := d.fs.List(d.path(unreadDir))
	for i := 0; i < len(names) && err == nil; i++ {
		err = d.readWhole(ctx, d.fs.PathJoin(d.path(unreadDir), names[i]))
	}
	return err == nil
}

// insist minds only what is unreadable. The next Open reports anything else.
func (d *Disk) insist(ctx context.Context, read func() error) error {
	for tries := 1; ctx.Err() == nil; tries++ {
		if err := read(); !disk.IsUnreadable(err) {
			return nil
		} else if failure := d.tryWrite(); failure != nil {
			return failure
		} else if tries == rereads {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		clock.Sleep(ctx, rereadPause)
	}
	return ctx.Err()
}

func (d *Disk) readWhole(ctx context.Context, path string) error {
	file, err := d.fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for buffer, at := make([]byte, 1<<20), int64(0); ctx.Err() == nil; at += int64(len(buffer)) {
		if _, err := file.ReadAt(buffer, at); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (d *Disk) tryWrite() error {
	file, err := d.fs.Create(d.fs.PathJoin(d.path(incomingDir), "probe"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, file.Sync(), file.Close())
}
