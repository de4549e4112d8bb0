package syncer

import (
	"sync"

	"vouch/internal/wire"
)

type blockKey struct {
	folder uint64
	hash   wire.Hash
}

// claims are the blocks that some upload is sending. The zero value is ready.
type claims struct {
	mu   sync.Mutex
	held map[blockKey]chan struct{}
}

// try takes a block and returns nil, or returns a channel that is closed once its holder lets go.
func (c *claims) try(key blockKey) (busy <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if released, held := c.held[key]; held {
		return released
	}
	if c.held == nil {
		c.held = map[blockKey]chan struct{}{}
	}
	c.held[key] = make(chan struct{})
	return nil
}

func (c *claims) release(key blockKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.held[key])
	delete(c.held, key)
}
