package content

import (
	"sync"

	"vouch/internal/wire"
)

// arrivals lists the large blocks that one unfinished download has, so that neighbours need not wait for the rest.
type arrivals struct {
	draft  *Draft
	folder uint64

	mu   sync.RWMutex // Read-held while a block is read, so that the draft outlasts that.
	keys []wire.BlockKey
}

type arrival struct {
	*arrivals
	block, size int
}

func (a *arrivals) add(block int, hash wire.Hash, size int) {
	if key := (wire.BlockKey{Folder: a.folder, Hash: hash}); size > wire.MaxSmallBytes {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.keys = append(a.keys, key)
		a.draft.v.store.arrived.Store(key, arrival{a, block, size})
	}
}

// end comes before the draft's.
func (a *arrivals) end() {
	a.mu.Lock()
	defer a.mu.Unlock()
	all := &a.draft.v.store.arrived
	for _, key := range a.keys {
		if found, ok := all.Load(key); ok && found.(arrival).arrivals == a {
			all.CompareAndDelete(key, found)
		}
	}
	a.keys = nil
}

// HasArrived reports whether an unfinished download has a large block.
func (s *Store) HasArrived(key wire.BlockKey) bool {
	_, found := s.arrived.Load(key)
	return found
}

// Arrived returns such a block, checked against its hash.
func (s *Store) Arrived(key wire.BlockKey) ([]byte, bool) {
	found, ok := s.arrived.Load(key)
	if !ok {
		return nil, false
	}
	a := found.(arrival)
	a.mu.RLock()
	defer a.mu.RUnlock()
	if a.keys == nil {
		return nil, false
	}
	data := make([]byte, a.size)
	_, err := a.draft.ReadAt(offline, data, blockStart(a.block))
	return data, err == nil && wire.Sum(data) == key.Hash
}
