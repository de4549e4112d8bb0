package database

import (
	"context"
	"maps"
	"slices"
)

// Checkpoint is the change that brings a database up to the last commit in its log. The log
// stays valid beside the result, and beside any part of it.
type Checkpoint struct {
	Size  int64
	Pages map[int64][]byte // By offset.
}

// Checkpoint returns nil unless SQLite wrote a hot log for a database, and left it with no writer to apply it.
// It does so when the last connection is read-only, or its program exits without closing it.
func (d Directory) Checkpoint(name string) *Checkpoint {
	database, log := d(name), d(name+writeAheadLog.suffix)
	if database == nil || log == nil || database.Writable || log.Writable || d.Journal(name) != Own {
		return nil
	}
	header, _ := database.start()
	commits, known := readCommits(log)
	if !usesLog(header) || !known || commits.pages == 0 {
		return nil
	}
	change := &Checkpoint{Size: commits.pages * commits.pageSize, Pages: map[int64][]byte{}}
	for page, offset := range commits.offsets {
		if page > commits.pages {
			continue
		}
		data := make([]byte, commits.pageSize)
		if n, _ := log.Bytes.ReadAt(data, offset); n < len(data) {
			return nil
		}
		change.Pages[(page-1)*commits.pageSize] = data
	}
	return change
}

// Target is where a checkpoint is written.
type Target interface {
	WriteAt(ctx context.Context, data []byte, offset int64) error
	Truncate(ctx context.Context, size int64) error
}

// Apply makes the change.
func (c *Checkpoint) Apply(ctx context.Context, database Target) error {
	for _, offset := range slices.Sorted(maps.Keys(c.Pages)) {
		if err := database.WriteAt(ctx, c.Pages[offset], offset); err != nil {
			return err
		}
	}
	return database.Truncate(ctx, c.Size)
}
