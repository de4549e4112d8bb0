package link

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blocktree"
	"vouch/internal/clock"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A link that keeps dropping before a block has come would never bring one. Blocks then come one at a time, in proven parts that
// outlast each drop. That passes the gateway's cache, so it takes two losses in a row: one outage must not turn a fleet to parts.

const (
	partBytes   = 4 * blocktree.LeafBytes
	partsAtOnce = 8
	// partialBlocks is how many are kept. Each takes a block's memory.
	partialBlocks = 4
)

type resumingGets struct {
	turn clock.Mutex

	mu      sync.Mutex
	lostAt  time.Time // The last loss. A whole block clears it.
	onUntil time.Time
	partial []partial // The oldest first.
}

type partial struct {
	*blocktree.Partial
	hash wire.Hash
}

func (r *resumingGets) isOn() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	isOn := time.Now().Before(r.onUntil)
	if !isOn {
		r.partial = nil
	}
	return isOn
}

// note hears how a transfer ended, and reports whether it was cut short on a link that drops.
func (r *resumingGets) note(began time.Time, isWhole bool, err error) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if err == nil && isWhole {
		r.lostAt = time.Time{}
	}
	if !rpc.IsDrop(err) {
		return false
	}
	if now.Before(r.onUntil) || now.Sub(began) > slowPut && began.After(r.lostAt) && began.Sub(r.lostAt) < lossMemory {
		r.onUntil = now.Add(lossMemory)
	}
	if now.Sub(began) > slowPut {
		r.lostAt = now
	}
	return now.Before(r.onUntil)
}

// take returns what has come of a block, if anything. The caller has it alone, until keep.
func (r *resumingGets) take(hash wire.Hash, size int) partial {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, p := range r.partial {
		if p.hash == hash {
			r.partial = append(r.partial[:i], r.partial[i+1:]...)
			return p
		}
	}
	return partial{blocktree.NewPartial(hash, size), hash}
}

func (r *resumingGets) keep(p partial) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.partial = append(r.partial[max(0, len(r.partial)+1-partialBlocks):], p)
}

// Get fetches a block of about size bytes, unchecked: blockcodec.Decode reads it.
func (c *Client) Get(ctx context.Context, request *wire.GetBlockRequest, size int) (*wire.Block, error) {
	canResume := request.Part == nil && request.Size > 2*partBytes && len(request.Hash) == wire.HashSize
	if canResume {
		if request.Base != nil || !c.resuming.gets.isOn() { // A patch is worth one try.
			if block, err := c.getWhole(ctx, request, size, true); err != errCutShort { //nolint:errorlint // It is never wrapped.
				return block, err
			}
		}
		if block, err := c.getInParts(ctx, request); err == nil || ctx.Err() != nil {
			return block, err
		}
	}
	return c.getWhole(ctx, request, size, false) // The gateway may be of an earlier release, or only a member have the block.
}

func (c *Client) getWhole(ctx context.Context, request *wire.GetBlockRequest, size int, givesUp bool) (*wire.Block, error) {
	return retry(ctx, c, request.Folder, func(n *connection) (*wire.Block, error) {
		began := time.Now()
		block, err := n.get(ctx, request, size)
		if givesUp && c.resuming.gets.note(began, len(block.GetData()) > wire.BlockSize/2, err) {
			return nil, errCutShort
		}
		return block, err
	})
}

func (c *Client) getInParts(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
	r := &c.resuming.gets
	if ctx.Value(hurryKey{}) == nil {
		r.turn.Lock()
		defer r.turn.Unlock()
	}
	block := r.take(wire.Hash(request.Hash), int(request.Size))
	var came atomic.Bool
	gets, getting := errgroup.WithContext(ctx)
	gets.SetLimit(partsAtOnce)
	for offset := uint32(0); offset < request.Size && getting.Err() == nil; offset += partBytes {
		span := &wire.Range{Offset: offset, Length: min(partBytes, request.Size-offset)}
		if block.Part(span) != nil {
			came.Store(true)
			continue
		}
		gets.Go(func() error {
			part, err := retry(getting, c, request.Folder, func(n *connection) (*wire.Part, error) {
				began := time.Now()
				// It goes the way of a whole block, so that it keeps no update waiting.
				part, err := transfer(getting, n, cargo{down: wire.BlockSize}, wire.GatewayGetPart, &wire.PartRequest{Folder: request.Folder, Hash: request.Hash, Size: request.Size, Offset: span.Offset, Length: span.Length})
				r.note(began, false, err)
				return part, err
			})
			if err != nil {
				return err
			}
			came.Store(true)
			return block.Add(span, part)
		})
	}
	if err := cmp.Or(gets.Wait(), ctx.Err()); err != nil {
		if came.Load() {
			r.keep(block)
		}
		return nil, err
	}
	return &wire.Block{Hash: request.Hash, Data: block.Bytes()}, nil
}
