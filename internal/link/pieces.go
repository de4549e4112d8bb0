package link

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blockcodec"
	"vouch/internal/clock"
	"vouch/internal/rpc"
	"vouch/internal/splice"
	"vouch/internal/wire"
)

// A link that drops before a block is through would never carry one. So after such a loss blocks go one at a time,
// in pieces. Each piece is stored as a block of its own, so any gateway can join them, and collection takes them later.
// That doubles what the servers store, so it is no answer to servers that are slow.

const (
	pieceBytes   = wire.BlockSize / splice.MaxSources
	piecesAtOnce = 2
	// slowPut is how long a block must have been on its way for its loss to matter. A link that carries one faster needs no pieces.
	slowPut = 3 * time.Second
	// lossMemory is how long a link counts as one that drops.
	lossMemory = 5 * time.Minute
)

var errCutShort = rpc.Errorf(rpc.Invalid, "the connection ended in the middle of a block")

type resuming struct {
	lostAt atomic.Pointer[time.Time]
	turn   clock.Mutex
	gets   resumingGets
}

func (r *resuming) isOn() bool {
	at := r.lostAt.Load()
	return at != nil && time.Since(*at) < lossMemory
}

// Put stores blocks ahead of their commit.
func (c *Client) Put(ctx context.Context, request *wire.PutBlockRequest) error {
	if len(request.Blocks) == 1 && request.Blocks[0].Patch == nil && len(request.Blocks[0].Data) > piecesAtOnce*pieceBytes {
		if !c.resuming.isOn() {
			if err := c.putWhole(ctx, request, true); err != errCutShort { //nolint:errorlint // It is never wrapped.
				return err
			}
			c.resuming.lostAt.Store(new(time.Now()))
		}
		if err := c.putInPieces(ctx, request); err == nil || ctx.Err() != nil {
			return err
		}
	}
	return c.putWhole(ctx, request, false) // The gateway may be of an earlier release, or a quota have no room for pieces.
}

func (c *Client) putWhole(ctx context.Context, request *wire.PutBlockRequest, givesUp bool) error {
	return c.put(ctx, request.Folder, func(n *connection) (*wire.Empty, error) {
		began := time.Now()
		reply, err := transfer(ctx, n, cargo{up: request.SizeVT()}, wire.GatewayPut, request)
		if givesUp && rpc.IsDrop(err) && ctx.Err() == nil && time.Since(began) > slowPut {
			return nil, errCutShort
		}
		return reply, err
	})
}

func (c *Client) putInPieces(ctx context.Context, request *wire.PutBlockRequest) error {
	data, err := blockcodec.Unwrap(request.Blocks[0])
	if err == nil {
		err = c.PutSplice(ctx, &wire.PutSpliceRequest{Folder: request.Folder})
	}
	if err != nil {
		return err
	}
	c.resuming.turn.Lock()
	defer c.resuming.turn.Unlock()
	began := time.Now()
	joined, question, pieces := &wire.Splice{Hash: request.Blocks[0].Hash}, &wire.MissingRequest{Folder: request.Folder}, map[wire.Hash][]byte{}
	for piece := range slices.Chunk(data, pieceBytes) {
		hash := wire.Sum(piece)
		joined.Sources = append(joined.Sources, &wire.SpliceSource{Hash: hash[:]})
		joined.Stretches = append(joined.Stretches, &wire.Stretch{Source: uint32(len(joined.Sources)), Length: uint32(len(piece))})
		if pieces[hash] == nil {
			pieces[hash], question.Hashes, question.Lengths = piece, append(question.Hashes, hash[:]...), append(question.Lengths, uint32(len(piece)))
		}
	}
	missing, err := c.Missing(ctx, question)
	if err != nil {
		return err
	}
	puts, putting := errgroup.WithContext(ctx)
	puts.SetLimit(piecesAtOnce)
	for _, hash := range wire.SplitHashes(missing.Hashes) {
		puts.Go(func() error { return c.putPiece(putting, request.Folder, blockcodec.Encode(hash, pieces[hash])) })
	}
	if err := puts.Wait(); err != nil {
		return err
	}
	if len(missing.Hashes) == splice.MaxSources*wire.HashSize && time.Since(began) < slowPut {
		c.resuming.lostAt.Store(nil)
	}
	return c.PutSplice(ctx, &wire.PutSpliceRequest{Folder: request.Folder, Splice: joined, Upload: request.Upload, Index: request.Index})
}

// putPiece goes the way of a whole block, so that it keeps nothing small waiting.
func (c *Client) putPiece(ctx context.Context, folder uint64, piece *wire.Block) error {
	return c.put(ctx, folder, func(n *connection) (*wire.Empty, error) {
		reply, err := transfer(ctx, n, cargo{up: wire.BlockSize}, wire.GatewayPut, &wire.PutBlockRequest{Folder: folder, Blocks: []*wire.Block{piece}})
		if rpc.IsDrop(err) {
			c.resuming.lostAt.Store(new(time.Now()))
		}
		return reply, err
	})
}
