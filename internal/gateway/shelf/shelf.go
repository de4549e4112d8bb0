// Package shelf keeps blocks in memory, within a budget.
package shelf

import (
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/wire"
)

// Shelf drops its least recently used blocks to stay within a number of bytes.
type Shelf[K comparable] struct {
	mu     sync.Mutex
	blocks *simplelru.LRU[K, *shelved]
	room   int
}

type shelved struct {
	block *wire.Block
	used  time.Time
}

// New returns an empty one.
func New[K comparable](bytes int) *Shelf[K] {
	s := &Shelf[K]{room: bytes}
	s.blocks, _ = simplelru.NewLRU(math.MaxInt, func(_ K, gone *shelved) { s.room += weigh(gone.block) })
	return s
}

// weigh returns roughly the memory that a block takes here.
func weigh(block *wire.Block) int {
	const entryBytes, rangeBytes = 400, 64
	return entryBytes + cap(block.Data) + rangeBytes*len(block.Patch.GetRanges())
}

// Get returns nil if there is none.
func (s *Shelf[K]) Get(key K) *wire.Block {
	s.mu.Lock()
	defer s.mu.Unlock()
	found, ok := s.blocks.Get(key)
	if !ok {
		return nil
	}
	found.used = time.Now()
	return found.block
}

// Take is Get that also removes the block.
func (s *Shelf[K]) Take(key K) *wire.Block {
	s.mu.Lock()
	defer s.mu.Unlock()
	found, ok := s.blocks.Peek(key)
	if !ok {
		return nil
	}
	s.blocks.Remove(key)
	return found.block
}

// Add replaces what the key had.
func (s *Shelf[K]) Add(key K, block *wire.Block) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.blocks.Remove(key)
	s.blocks.Add(key, &shelved{block, time.Now()})
	for s.room -= weigh(block); s.room < 0; {
		s.blocks.RemoveOldest()
	}
}

// Expire drops the blocks that have been unused for so long.
func (s *Shelf[K]) Expire(unused time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, oldest, ok := s.blocks.GetOldest(); ok && time.Since(oldest.used) > unused; _, oldest, ok = s.blocks.GetOldest() {
		s.blocks.RemoveOldest()
	}
}

// Forget drops the blocks under some keys.
func (s *Shelf[K]) Forget(unwanted func(K) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range s.blocks.Keys() {
		if unwanted(key) {
			s.blocks.Remove(key)
		}
	}
}
