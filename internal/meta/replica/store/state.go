package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"vouch/internal/meta/kv"
)

// State reads one group's machine's keys, which it presents without their prefix.
type State struct {
	store  *Store
	from   pebble.Reader
	group  uint32
	prefix []byte
}

// View returns the group's state as it is now. Close it afterwards. No snapshot
// may be installed in the group meanwhile.
func (s *Store) View(group uint32) *State {
	return &State{s, s.db.NewSnapshot(), group, userStart(group)}
}

// Close releases the state.
func (s *State) Close() { _ = s.from.Close() } // Cannot fail.

func (s *State) key(key []byte) []byte { return slices.Concat(s.prefix, key) }

// Get returns a copy of the key's value, or nil if the key is absent.
func (s *State) Get(key []byte) ([]byte, error) {
	value, err := get(s.from, s.key(key))
	return value, s.store.check(err)
}

// GetAll is Get for each key. Taking them in order, with one iterator,
// opens each table once.
func (s *State) GetAll(keys []kv.Key) ([][]byte, error) {
	order, values := make([]int, len(keys)), make([][]byte, len(keys))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return bytes.Compare(keys[a], keys[b]) })
	iter, err := s.from.NewIter(&pebble.IterOptions{UseL6Filters: s.store.cache.holdsFilters.Load()})
	if err != nil {
		return nil, s.store.check(err)
	}
	sought := append(make([]byte, 0, 64), s.prefix...)
	for _, i := range order {
		sought = append(sought[:userKeyOffset], keys[i]...)
		if iter.SeekPrefixGE(sought) {
			value, _ := iter.ValueAndErr() // The iterator keeps the error.
			values[i] = append([]byte{}, value...)
		}
		if iter.Error() != nil {
			break
		}
	}
	return values, s.store.check(iter.Close())
}

// Scan visits keys in [lower, upper), ascending.
func (s *State) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return s.scan(lower, upper, false, visit)
}

// ScanBack visits keys in [lower, upper), descending.
func (s *State) ScanBack(lower, upper []byte, visit func(key, value []byte) bool) error {
	return s.scan(lower, upper, true, visit)
}

func (s *State) scan(lower, upper []byte, backward bool, visit func(key, value []byte) bool) error {
	end := stateEnd(s.group)
	if upper != nil {
		if end = s.key(upper); bytes.Compare(lower, upper) >= 0 {
			return nil
		}
	}
	return s.store.check(scan(s.from, s.key(lower), end, backward, func(key, value []byte) bool {
		return visit(key[userKeyOffset:], value)
	}))
}
