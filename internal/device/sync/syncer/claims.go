package syncer

import (
	"sync"

	"vouch/internal/wire"
)

// rememberedBlocks covers the files for which one more round trip would be noticed.
const rememberedBlocks = 1024

type blockKey struct {
	folder uint64
	hash   wire.Hash
}

// claims are the blocks that some upload is sending, and those that were stored while their file was
// being written. One of those is believed once: if the servers have lost it, the commit says so. The zero value is ready.
type claims struct {
	mu    sync.Mutex
	held  map[blockKey]chan struct{}
	early map[blockKey]bool
}

// try takes a block, or returns a channel that is closed once its holder lets go, or tells a finished save that it is stored.
func (c *claims) try(key blockKey, forSave bool) (busy <-chan struct{}, stored bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if released, held := c.held[key]; held {
		return released, false
	}
	if stored = c.early[key]; stored && forSave {
		delete(c.early, key)
	} else if !stored {
		if c.held == nil {
			c.held = map[blockKey]chan struct{}{}
		}
		c.held[key] = make(chan struct{})
	}
	return nil, stored
}

func (c *claims) release(key blockKey, storedEarly bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.held[key])
	if delete(c.held, key); storedEarly {
		if c.early == nil || len(c.early) == rememberedBlocks {
			c.early = map[blockKey]bool{}
		}
		c.early[key] = true
	}
}
