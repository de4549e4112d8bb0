package store

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
)

// A small command can write gigabytes, and once it is in the log every replica must apply it, whole or
// not at all. So a transaction holds only so much. Its further values wait in a file, with empty ones
// standing in for them, and it is committed as table files, since a batch has to fit in memory.
const (
	heldBytes = 32 << 20
	// leastSpooled is more than it takes to remember where a value is.
	leastSpooled = 256
)

// spool is the values that a transaction has no room for.
type spool struct {
	store  *Store
	path   string
	file   vfs.File
	size   int64
	places map[string]spooled // By key.
}

type spooled struct {
	at     int64
	length int
	sum    uint32
}

func (s *Store) newSpool() *spool {
	path := s.incomingPath("values")
	file, _ := s.options.FS.Create(path, vfs.WriteCategoryUnspecified) // A failed write fails the store.
	return &spool{store: s, path: path, file: file, places: map[string]spooled{}}
}

func (s *spool) put(key, value []byte) {
	packed := s2.Encode(nil, value)
	s.places[string(key)] = spooled{s.size, len(packed), crc32.ChecksumIEEE(value)}
	s.size += int64(len(packed))
	_, _ = s.file.Write(packed) // As in newSpool.
}

// forget, like resolve, may be called without a spool.
func (s *spool) forget(key []byte) {
	if s != nil {
		delete(s.places, string(key))
	}
}

// resolve returns a key's true value, given what the transaction holds. It fails the store if it cannot.
func (s *spool) resolve(key, held []byte) ([]byte, error) {
	if s == nil {
		return held, nil
	}
	place, found := s.places[string(key)]
	if !found {
		return held, nil
	}
	packed := make([]byte, place.length)
	_, readErr := s.file.ReadAt(packed, place.at)
	value, err := s2.Decode(nil, packed)
	if err != nil || crc32.ChecksumIEEE(value) != place.sum {
		s.store.fail(errors.Join(fmt.Errorf("%s does not hold what was written to it", s.path), readErr))
	}
	return value, s.store.Err()
}

func (s *spool) close() {
	_ = s.file.Close()
	_ = s.store.disk.fs.Remove(s.path) // Open sweeps up what this misses.
}

// commit stores a batch's changes atomically, with the spooled values in their places.
func (s *spool) commit(batch *pebble.Batch) error {
	type write struct {
		kind  pebble.InternalKeyKind
		value []byte
	}
	last := map[string]write{}
	for reader := batch.Reader(); len(reader) > 0; {
		kind, key, value, _, err := reader.Next()
		if err != nil {
			return err
		}
		last[string(key)] = write{kind, value}
	}
	out := tables{store: s.store}
	defer out.Discard()
	for _, name := range slices.Sorted(maps.Keys(last)) {
		key, w := []byte(name), last[name]
		var err error
		switch w.kind {
		case pebble.InternalKeyKindDelete:
			err = out.current().Delete(key)
		case pebble.InternalKeyKindMerge:
			err = out.current().Merge(key, w.value)
		default:
			if key[groupKeyLength] == userPart {
				w.value, err = s.resolve(key[userKeyOffset:], w.value)
			}
			err = errors.Join(err, out.current().Set(key, w.value))
		}
		if err = errors.Join(err, out.cutIfFull()); err != nil {
			return err
		}
	}
	if err := errors.Join(out.cut(), s.store.Err()); err != nil {
		return err
	}
	return s.store.db.Ingest(context.Background(), out.paths)
}
