package pack

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"vouch/internal/wire"
)

const (
	// A filter that is full passes about one absent key in fourteen.
	keysPerWord = 10
	leastKeys   = 1 << 20
)

// filter is a Bloom filter of every key in the index. Nearly every block that is
// put is new, and this proves it with one read of memory.
type filter struct {
	words []atomic.Uint64
	keys  atomic.Int64 // Deleted ones too.
}

func newFilter(keys int64) *filter { return &filter{words: make([]atomic.Uint64, keys/keysPerWord)} }

// place leaves out the hash's first bytes, which chose this server.
func (f *filter) place(key wire.BlockKey) (word *atomic.Uint64, mask uint64) {
	const spread = 0x9e3779b97f4a7c15
	n := binary.BigEndian.Uint64(key.Hash[8:]) + key.Folder*spread
	at, _ := bits.Mul64(n, uint64(len(f.words)))
	for _, b := range key.Hash[16:20] {
		mask |= 1 << (b % 64)
	}
	return &f.words[at], mask
}

func (f *filter) add(key wire.BlockKey) {
	if f != nil {
		word, mask := f.place(key)
		word.Or(mask)
		f.keys.Add(1)
	}
}

func (f *filter) excludes(key wire.BlockKey) bool {
	if f == nil {
		return false
	}
	word, mask := f.place(key)
	return word.Load()&mask != mask
}

// RenewFilter makes a filter if there is none, or if it is full. That reads the whole index, while
// all else goes on. Calls must not overlap. A store works without one, at a tenth more for each put.
func (s *Store) RenewFilter(ctx context.Context) error {
	x := s.index
	if f := x.filter.Load(); f != nil && f.keys.Load() < keysPerWord*int64(len(f.words)) {
		return nil
	}
	next := newFilter(max(leastKeys, int64(s.Usage().Copies)*3/2))
	// A key is either in the index before this, and so is walked, or is added by its change.
	s.mu.Lock()
	x.nextFilter = next
	s.mu.Unlock()
	err := x.each([]byte{blockTable}, nil, func(key, _ []byte) bool {
		next.add(parseKey(key))
		return ctx.Err() == nil
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	if x.nextFilter, err = nil, cmp.Or(err, ctx.Err()); err == nil {
		x.filter.Store(next)
	}
	return err
}
