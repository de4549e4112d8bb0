package blocks

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/blocks/pack"
	"vouch/internal/wire"
)

const (
	// collectedTime outlasts a delete's round of the other servers.
	collectedTime = time.Minute
	collectedKeys = 32 << 10
	referenceTime = 2 * time.Second
)

// collected remembers the deletes that had no grace. They reach one server after
// another, so repair could copy a block back from one that has yet to hear.
type collected struct {
	mu     sync.RWMutex // Read-held over a store, so that a delete comes wholly before it or after.
	recent *simplelru.LRU[wire.BlockKey, deletion]
}

type deletion struct {
	floor uint64
	at    time.Time
}

func (c *collected) note(keys []wire.BlockKey, d deletion) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.recent == nil {
		c.recent, _ = simplelru.NewLRU[wire.BlockKey, deletion](collectedKeys, nil) // Cannot fail: the size is positive.
	}
	for _, key := range keys {
		c.recent.Add(key, d)
	}
}

// putRepaired stores a copy, unless a recent delete would have taken it.
func (c *collected) putRepaired(store *pack.Store, block pack.Block, now time.Time) error {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.recent != nil {
		if d, found := c.recent.Peek(block.Key); found && block.Stamp < d.floor && now.Sub(d.at).Abs() < collectedTime {
			return nil
		}
	}
	_, err := store.Put([]pack.Block{block})
	return err
}

// referenced leaves out the blocks that no revision names, which may have just been collected. In doubt, a block stays.
func (s *Server) referenced(ctx context.Context, blocks []pack.Block) []pack.Block {
	garbage := s.garbageAmong(ctx, blocks)
	return slices.DeleteFunc(blocks, func(block pack.Block) bool { return garbage[block.Key] })
}

// collectable picks out the blocks that a collector would delete, but for their age. It takes the same steps.
func (s *Server) collectable(ctx context.Context, blocks []pack.Block) map[wire.BlockKey]bool {
	ctx, cancel := context.WithTimeout(ctx, referenceTime)
	defer cancel()
	floors := map[uint32]uint64{}
	return s.garbageAmong(ctx, slices.DeleteFunc(blocks, func(block pack.Block) bool {
		shard := wire.ShardOf(block.Key.Folder)
		if _, asked := floors[shard]; !asked {
			floors[shard], _ = s.meta.Epoch(ctx, shard) // Zero spares them all.
		}
		return block.Stamp >= floors[shard]
	}))
}

func (s *Server) garbageAmong(ctx context.Context, blocks []pack.Block) map[wire.BlockKey]bool {
	keys := make([]wire.BlockKey, len(blocks))
	for i, block := range blocks {
		keys[i] = block.Key
	}
	found := map[wire.BlockKey]bool{}
	for part := range slices.Chunk(keys, wire.MaxBlockBatch) {
		garbage, _ := s.garbage(ctx, part)
		for _, key := range garbage {
			found[key] = true
		}
	}
	return found
}
