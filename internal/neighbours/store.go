package neighbours

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"vouch/internal/blocktree"
	"vouch/internal/wire"
)

// Store holds the blocks that a member can give. It is safe for concurrent use.
type Store interface {
	Has(wire.BlockKey) bool
	Open(wire.BlockKey) *blocktree.Partial // Nil if it cannot.
	// Keep hears of a block that has just come, or is being uploaded. The bytes are not changed afterwards.
	Keep(wire.BlockKey, []byte)
}

// Files is a device's disk.
type Files interface {
	HoldsBlock(folder uint64, hash wire.Hash) bool
	LocalBlock(folder uint64, hash wire.Hash) (checked []byte, held bool)
}

const (
	recentBlocks = 24
	recentTime   = 5 * time.Second
)

// OnDisk is the Store of a device. It keeps the last few blocks in memory, since they are asked for before they are in any file.
type OnDisk struct {
	Files  Files
	Recent int // How many. Zero means a device's few.

	reads  singleflight.Group
	mu     sync.Mutex
	recent []recent // Oldest first.
	expiry *time.Timer
}

type recent struct {
	key  wire.BlockKey
	open func() *blocktree.Partial
}

// Keep implements Store.
func (d *OnDisk) Keep(key wire.BlockKey, data []byte) { d.keep(key, data) }

func (d *OnDisk) keep(key wire.BlockKey, data []byte) (open func() *blocktree.Partial) {
	block := recent{key, sync.OnceValue(func() *blocktree.Partial { return blocktree.Whole(key.Hash, data) })}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.recent = append(d.recent, block); len(d.recent) > cmp.Or(d.Recent, recentBlocks) {
		d.recent = slices.Delete(d.recent, 0, 1)
	}
	if d.expiry != nil {
		d.expiry.Stop()
	}
	d.expiry = time.AfterFunc(recentTime, d.Forget)
	return block.open
}

// Forget drops the blocks that are in memory.
func (d *OnDisk) Forget() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.recent = nil
}

func (d *OnDisk) inMemory(key wire.BlockKey) (open func() *blocktree.Partial) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if i := slices.IndexFunc(d.recent, func(r recent) bool { return r.key == key }); i >= 0 {
		return d.recent[i].open
	}
	return nil
}

// Has implements Store.
func (d *OnDisk) Has(key wire.BlockKey) bool {
	return d.inMemory(key) != nil || d.Files.HoldsBlock(key.Folder, key.Hash)
}

// Open implements Store.
func (d *OnDisk) Open(key wire.BlockKey) *blocktree.Partial {
	block, _, _ := d.reads.Do(key.String(), func() (any, error) {
		if open := d.inMemory(key); open != nil {
			return open(), nil
		} else if d.Files.HoldsBlock(key.Folder, key.Hash) { // Otherwise the whole folder would be searched.
			if data, held := d.Files.LocalBlock(key.Folder, key.Hash); held {
				return d.keep(key, data)(), nil
			}
		}
		return nil, nil
	})
	whole, _ := block.(*blocktree.Partial)
	return whole
}
