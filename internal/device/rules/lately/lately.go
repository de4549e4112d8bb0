// Package lately remembers the small blocks that a device has just had to do with, so that equal small files travel once.
package lately

import (
	"encoding/binary"
	"sync"
	"time"
	"weak"

	"vouch/internal/wire"
)

const (
	// It keeps up to twice so many, in about 7 MiB, until none has been added for so long.
	generation, idleFor = 1 << 17, 10 * time.Minute
	// leastBytes is about what asking for a block costs.
	leastBytes = 1 << 10
)

// IsWorth reports a length of block that is remembered. The index lists longer ones.
func IsWorth(length int) bool { return length >= leastBytes && length <= wire.MaxSmallBytes }

// Blocks gives each a number. It goes by the start of a hash, so what it says is only a hint.
// It is safe for concurrent use, and the zero value is ready.
type Blocks struct {
	mu   sync.Mutex
	all  [2]map[uint64]uint64 // The newer and the older.
	idle *time.Timer
}

func short(key wire.BlockKey) uint64 { return key.Folder ^ binary.BigEndian.Uint64(key.Hash[:]) }

// Put remembers a number. Zero forgets the block.
func (b *Blocks) Put(key wire.BlockKey, number uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.all[0] == nil || len(b.all[0]) == generation {
		b.all = [2]map[uint64]uint64{{}, b.all[0]}
	}
	if b.all[0][short(key)] = number; b.idle == nil {
		later := weak.Make(b) // The timer must not keep a stopped device in memory.
		b.idle = time.AfterFunc(idleFor, func() {
			if b := later.Value(); b != nil {
				b.forget()
			}
		})
	}
	b.idle.Reset(idleFor)
}

// Get returns zero for a block that is not remembered.
func (b *Blocks) Get(key wire.BlockKey) uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if number, found := b.all[0][short(key)]; found {
		return number
	}
	return b.all[1][short(key)]
}

func (b *Blocks) forget() {
	b.mu.Lock()
	defer b.mu.Unlock()
	clear(b.all[:])
}
