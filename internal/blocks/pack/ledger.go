package pack

import (
	"cmp"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"vouch/internal/wire"
)

// The lists in this file let repair and collection work on what changed. They
// live in the index, so a crash or a rebuild takes them back together with the
// entries, and the work is simply done again.

// Walk visits the keys after one, in order of hash, until visit returns false.
func (s *Store) Walk(after wire.BlockKey, visit func(wire.BlockKey) bool) error {
	return s.walk([]byte{blockTable}, after, visit)
}

// List returns the first keys that Walk would visit.
func (s *Store) List(after wire.BlockKey, limit int) ([]wire.BlockKey, error) {
	return s.keys([]byte{blockTable}, after, limit)
}

func (s *Store) walk(prefix []byte, after wire.BlockKey, visit func(wire.BlockKey) bool) error {
	from := append(appendKey(slices.Clone(prefix), after), 0)
	return s.index.each(prefix, from, func(key, _ []byte) bool { return visit(parseKey(key)) })
}

func (s *Store) keys(prefix []byte, after wire.BlockKey, limit int) (keys []wire.BlockKey, err error) {
	err = s.walk(prefix, after, func(key wire.BlockKey) bool {
		keys = append(keys, key)
		return len(keys) < limit
	})
	return keys, err
}

// Beat names a patrol, each of which has its own place.
type Beat string

// The beats.
const (
	ForGarbage Beat = "patrolled through"
	ForCold    Beat = "patrolled for cold blocks through"
)

// Patrol goes on round the index by limit entries, and returns those that have
// not been stored or stamped within age.
func (s *Store) Patrol(beat Beat, age time.Duration, limit int) (keys []wire.BlockKey, err error) {
	from, err := s.Note(string(beat))
	if err != nil {
		return nil, err
	}
	var next []byte
	now := s.now()
	err = s.index.each([]byte{blockTable}, from, func(key, value []byte) bool {
		if limit--; limit < 0 {
			next = blockRow(parseKey(key))
		} else if parseEntry(value).aged(now, age) {
			keys = append(keys, parseKey(key))
		}
		return limit >= 0
	})
	return keys, cmp.Or(err, s.SetNote(string(beat), next))
}

// Reader is one of the feed's readers. The feed announces each block that was
// stored, stamped, found rotten or spared by a delete.
type Reader string

// The readers. What both have passed is dropped.
const (
	Repair     Reader = "feed read by repair"
	Collection Reader = "feed read by collection"
)

// garbageRow is one more byte at the end of a row that only collection reads.
const garbageRow = 'g'

func feedRow(now time.Time, keys []wire.BlockKey) []byte {
	return append(appendNumbers(nil, uint64(now.UnixNano())), wire.JoinKeys(keys)...)
}

// News is a stretch of the feed.
type News struct {
	Keys    []wire.BlockKey
	Through uint64
}

// FeedEnd returns the position of the latest announcement.
func (s *Store) FeedEnd() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lastFeed
}

// News returns about limit keys that the reader has not passed, leaving out
// those announced less than age ago. A key may come more than once.
func (s *Store) News(reader Reader, age time.Duration, limit int) (News, error) {
	passed, err := s.number(string(reader))
	if err != nil {
		return News{}, err
	}
	news, now := News{Through: passed}, s.now()
	err = s.index.each([]byte{feedTable}, numberedRow(feedTable, passed+1), func(key, value []byte) bool {
		if !aged(time.Unix(0, int64(numbers(value, 1)[0])), now, age) {
			return false
		}
		if keys := value[8:]; reader == Collection || len(keys)%wire.BlockKeySize == 0 {
			news.Keys = append(news.Keys, wire.SplitKeys(keys)...)
		}
		news.Through = numbers(key, 1)[0]
		return len(news.Keys) < limit
	})
	return news, err
}

// Pass records that the reader has dealt with the feed up to a position.
func (s *Store) Pass(reader Reader, through uint64) error {
	return s.SetNote(string(reader), appendNumbers(nil, through))
}

// TrimFeed drops what both readers have passed.
func (s *Store) TrimFeed() error {
	repaired, err := s.number(string(Repair))
	if err != nil {
		return err
	}
	collected, err := s.number(string(Collection))
	if err != nil {
		return err
	}
	end, found := min(repaired, collected)+1, false
	err = s.index.each([]byte{feedTable}, nil, func(key, _ []byte) bool {
		found = numbers(key, 1)[0] < end
		return false
	})
	if !found {
		return err
	}
	return s.index.db.DeleteRange([]byte{feedTable}, numberedRow(feedTable, end), pebble.NoSync)
}

// Note returns what SetNote stored, or nil.
func (s *Store) Note(name string) ([]byte, error) { return s.index.get(noteRow(name)) }

// SetNote keeps a small value.
func (s *Store) SetNote(name string, value []byte) error {
	return s.index.db.Set(noteRow(name), value, pebble.NoSync)
}

func (s *Store) number(note string) (uint64, error) {
	raw, err := s.Note(note)
	return numbers(raw, 1)[0], err
}

func owedPrefix(server string) []byte { return append(append([]byte{owedTable}, server...), 0) }

// Owe lists blocks that a server should hold, but could not be given yet.
func (s *Store) Owe(server string, keys []wire.BlockKey) error {
	return s.editOwed(server, keys, func(batch *pebble.Batch, row []byte) error { return batch.Set(row, nil, nil) })
}

// Forgive takes blocks off a server's list.
func (s *Store) Forgive(server string, keys []wire.BlockKey) error {
	return s.editOwed(server, keys, func(batch *pebble.Batch, row []byte) error { return batch.Delete(row, nil) })
}

func (s *Store) editOwed(server string, keys []wire.BlockKey, edit func(*pebble.Batch, []byte) error) error {
	batch := s.index.db.NewBatch()
	defer batch.Close()
	for _, key := range keys {
		if err := edit(batch, appendKey(owedPrefix(server), key)); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}

// Owed pages through a server's list as List does.
func (s *Store) Owed(server string, after wire.BlockKey, limit int) ([]wire.BlockKey, error) {
	return s.keys(owedPrefix(server), after, limit)
}
