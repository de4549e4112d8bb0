package supply

import (
	"context"
	"slices"
	"sync"

	"vouch/internal/device/rules/lately"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Equal blocks come once. Downloads that want one at the same time share a fetch, and later ones copy it from the file that has it.

// equals has its own lock, which is taken after the core's.
type equals struct {
	small lately.Blocks // The file that has each.

	mu      sync.Mutex
	fetches map[wire.BlockKey]*shared
}

// shared is a fetch. It is listed until its block can be found on the disk.
type shared struct {
	wire.BlockKey
	done chan struct{}
	data []byte // Nil if it failed.
}

// noteSmall hears that a file has come to hold some content whole.
func (q *equals) noteSmall(e tree.File, held *wire.Content) {
	if lately.IsWorth(int(held.GetSize())) {
		q.small.Put(wire.BlockKey{Folder: e.Folder.Id, Hash: held.BlockHash(0)}, e.ID)
	}
}

// fromSmallFile returns a block that a small file here has lately held, or nil.
func (s *Supply) fromSmallFile(key wire.BlockKey) []byte {
	file := s.equals.small.Get(key)
	if file == 0 {
		return nil
	}
	var version *content.Version
	s.core.Locked(func() {
		if f := tree.FolderWithID(s.core, key.Folder); f != nil && !s.core.IsClosed() {
			version = s.openWhole(s.core.Get(f.Key(file)))
		}
	})
	if version == nil {
		return nil
	}
	defer version.Close()
	if data, ok := s.readBlock(version, key.Hash); ok {
		return data
	}
	return nil
}

// fetchOnce gets a download's block from this disk, from another download that is fetching it, or else from the servers. The core is not locked.
func (s *Supply) fetchOnce(ctx context.Context, from *Sources, key wire.BlockKey, size int) ([]byte, error) {
	var mine *shared
	// A long file that is filled in place has no arrivals, so its fetches would all stay listed.
	for from.equals != nil && mayFetch(ctx) && (from.large != nil || from.Want.GetSize() <= wire.BlockSize) {
		var other *shared
		if mine, other = s.takeTurn(from, key); mine != nil {
			defer close(mine.done)
			break
		}
		select {
		case <-other.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if other.data != nil && wire.Sum(other.data) == key.Hash {
			return other.data, nil
		}
		s.equals.end(other)
	}
	if data := s.fromThisDisk(from, key, size); data != nil {
		s.equals.end(mine)
		return data, nil
	}
	data, err := s.fetch(ctx, from, key, size)
	if mine != nil && err == nil {
		mine.data = data
	}
	return data, err
}

// takeTurn returns a new fetch, or the one that has begun. It ends the download's earlier ones whose blocks it has written.
func (s *Supply) takeTurn(from *Sources, key wire.BlockKey) (mine, other *shared) {
	q := &s.equals
	q.mu.Lock()
	defer q.mu.Unlock()
	from.fetches = slices.DeleteFunc(from.fetches, func(earlier *shared) bool {
		if q.fetches[earlier.BlockKey] == earlier && s.Store.HasArrived(earlier.BlockKey) {
			delete(q.fetches, earlier.BlockKey)
		}
		return q.fetches[earlier.BlockKey] != earlier
	})
	if other = q.fetches[key]; other == nil {
		mine = &shared{BlockKey: key, done: make(chan struct{})}
		q.fetches[key], from.fetches = mine, append(from.fetches, mine)
	}
	return mine, other
}

// end takes fetches, which may be nil, off the list.
func (q *equals) end(fetches ...*shared) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, f := range fetches {
		if f != nil && q.fetches[f.BlockKey] == f {
			delete(q.fetches, f.BlockKey)
		}
	}
}

// endAllOf is end for a download's. One of them may outlive it, and still be taking its turn.
func (q *equals) endAllOf(from *Sources) {
	q.mu.Lock()
	fetches := from.fetches
	from.fetches = nil
	q.mu.Unlock()
	q.end(fetches...)
}
