package files

import (
	"sync"

	"vouch/internal/device/content"
	"vouch/internal/device/outbox"
	"vouch/internal/wire"
)

// reports holds the blocks of drafts that the content store has hashed. It may call with the core locked, so these have a lock of their own.
type reports struct {
	mu     sync.Mutex
	hashed []hashedBlock
}

type hashedBlock struct {
	outbox.Block
	draft *content.Draft
}

func (c *Core) noteHashed(draft *content.Draft, block int, hash wire.Hash) {
	if c.connected.Load() {
		c.reports.mu.Lock()
		defer c.reports.mu.Unlock()
		c.reports.hashed = append(c.reports.hashed, hashedBlock{outbox.Block{Index: block, Hash: hash, Size: wire.BlockSize}, draft})
		c.outbox.Uploadable.Raise()
	}
}

func (r *reports) takeHashed() (block hashedBlock, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if ok = len(r.hashed) > 0; ok {
		block, r.hashed = r.hashed[0], r.hashed[1:]
	}
	return block, ok
}
