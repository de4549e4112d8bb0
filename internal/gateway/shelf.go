package gateway

import (
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/wire"
)

// shelf drops its least recently used blocks to stay within a number of bytes.
type shelf struct {
	mu     sync.Mutex
	blocks *simplelru.LRU[blockKey, *shelved]
	room   int
}

type shelved struct {
	block *wire.Block
	used  time.Time
}

func newShelf(bytes int) *shelf {
	s := &shelf{room: bytes}
	s.blocks, _ = simplelru.NewLRU(math.MaxInt, func(_ blockKey, gone *shelved) { s.room += weigh(gone.block) })
	return s
}

// weigh returns roughly the memory that a block takes here.
func weigh(block *wire.Block) int {
	const entryBytes, rangeBytes = 400, 64
	return entryBytes + cap(block.Data) + rangeBytes*len(block.Patch.GetRanges())
}

func (s *shelf) get(key blockKey) *wire.Block {
	s.mu.Lock()
	defer s.mu.Unlock()
	found, ok := s.blocks.Get(key)
	if !ok {
		return nil
	}
	found.used = time.Now()
	return found.block
}

func (s *shelf) take(key blockKey) *wire.Block {
	s.mu.Lock()
	defer s.mu.Unlock()
	found, ok := s.blocks.Peek(key)
	if !ok {
		return nil
	}
	s.blocks.Remove(key)
	return found.block
}

func (s *shelf) add(key blockKey, block *wire.Block) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.blocks.Remove(key)
	s.blocks.Add(key, &shelved{block, time.Now()})
	for s.room -= weigh(block); s.room < 0; {
		s.blocks.RemoveOldest()
	}
}

func (s *shelf) expire(unused time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, oldest, ok := s.blocks.GetOldest(); ok && time.Since(oldest.used) > unused; _, oldest, ok = s.blocks.GetOldest() {
		s.blocks.RemoveOldest()
	}
}

func (s *shelf) forget(folder uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range s.blocks.Keys() {
		if key.folder == folder {
			s.blocks.Remove(key)
		}
	}
}
