package store

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const tableBytes = 64 << 20

// tables takes keys in order, and writes them to files that the database can ingest.
type tables struct {
	store *Store
	paths []string
	table *sstable.Writer
}

func (s *Store) incomingPath(extension string) string {
	return s.disk.fs.PathJoin(s.disk.path(incomingDir), fmt.Sprintf("%d.%s", s.spools.Add(1), extension))
}

func (t *tables) current() *sstable.Writer {
	if t.table == nil {
		s := t.store
		path := s.incomingPath("sst")
		file, _ := s.options.FS.Create(path, vfs.WriteCategoryUnspecified) // A failed write fails the store.
		t.paths = append(t.paths, path)
		t.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.options.MakeWriterOptions(0, s.db.TableFormat()))
	}
	return t.table
}

func (t *tables) cutIfFull() error {
	if t.table == nil || t.table.Raw().EstimatedSize() <= tableBytes {
		return nil
	}
	return t.cut()
}

func (t *tables) cut() error {
	table := t.table
	if t.table = nil; table == nil {
		return nil
	}
	return table.Close()
}

// Discard deletes whatever the database has not taken. Open sweeps up what this misses.
func (t *tables) Discard() {
	_ = t.cut()
	for _, path := range t.paths {
		_ = t.store.disk.fs.Remove(path)
	}
}
