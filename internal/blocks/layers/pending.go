package layers

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/clock"
	"vouch/internal/wire"
)

const (
	mostPending = 1 << 16
	// pendingFor is longer than a device lets pass between two calls to keep its uploads.
	pendingFor = 15 * time.Minute
	// mostTries is how often a block may be sent or asked about with no commit. After that it is stored whole,
	// since its device's commits may be going to another gateway, which would never find it.
	mostTries = 4
)

// pending has the blocks whose layers are stored, and that no commit has named yet. Only this gateway knows of them.
// Forgetting one costs its device a second sending, so a table that is full takes no more. The zero value is ready.
type pending struct {
	mu     sync.Mutex
	blocks *simplelru.LRU[wire.BlockKey, *waiting]
}

type waiting struct {
	*wire.Layered
	usedAt time.Time
	tries  int
}

// add reports whether there was room.
func (p *pending) add(folder uint64, l *wire.Layered) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.blocks == nil {
		p.blocks, _ = simplelru.NewLRU[wire.BlockKey, *waiting](mostPending, nil) // Fails only on a size below one.
	}
	key, w := wire.BlockKey{Folder: folder, Hash: wire.Hash(l.Hash)}, &waiting{Layered: l, usedAt: time.Now()}
	if old, is := p.blocks.Peek(key); is {
		w.tries = old.tries
	} else if _, oldest, _ := p.blocks.GetOldest(); p.blocks.Len() == mostPending && time.Since(oldest.usedAt) < pendingFor {
		return false
	}
	p.blocks.Add(key, w)
	return true
}

// use calls do if a block is pending.
func (p *pending) use(key wire.BlockKey, do func(*waiting)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.blocks != nil {
		if w, is := p.blocks.Get(key); is {
			w.usedAt = time.Now()
			do(w)
		}
	}
}

func (p *pending) get(key wire.BlockKey) (l *wire.Layered) {
	p.use(key, func(w *waiting) { l = w.Layered })
	return l
}

func (p *pending) among(folder uint64, hashes []wire.Hash) forms {
	found := forms{}
	for _, hash := range hashes {
		p.use(wire.BlockKey{Folder: folder, Hash: hash}, func(w *waiting) { found[hash] = w.Layered })
	}
	return found
}

// try counts one, and reports whether it is one too many.
func (p *pending) try(key wire.BlockKey) (stuck bool) {
	p.use(key, func(w *waiting) {
		w.tries++
		stuck = w.tries >= mostTries
	})
	return stuck
}

func (p *pending) remove(key wire.BlockKey) { p.use(key, func(*waiting) { p.blocks.Remove(key) }) }

// askPause is between two askings of whether a cluster is ready for layered blocks. Patches wait meanwhile, so slow ones are rarer.
const askPause, askShare = 100 * time.Millisecond, 20

// gates keeps blocks whole until an upgrade has reached all of a shard's servers, and every gateway.
type gates struct{ byShard sync.Map }

type gate struct {
	mu    clock.Mutex
	open  bool
	askAt time.Time
}

func (c *Client) mayLayer(ctx context.Context, folder uint64) bool {
	if c.ReadEverywhere == nil {
		return false
	}
	found, _ := c.gates.byShard.LoadOrStore(wire.ShardOf(folder), new(gate))
	g := found.(*gate)
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.open && !time.Now().Before(g.askAt) {
		began := time.Now()
		ctx, cancel := context.WithTimeout(ctx, shardPatience)
		defer cancel()
		reply, _ := c.shards.Layered(ctx, &wire.LayeredRequest{Folder: folder})
		g.open = reply.GetTakes() && (reply.Has || c.ReadEverywhere(ctx))
		g.askAt = time.Now().Add(askPause + askShare*time.Since(began))
	}
	return g.open
}
