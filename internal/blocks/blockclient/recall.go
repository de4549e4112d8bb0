package blockclient

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blocks/placement"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// ErrVaultAway means that no server has a good copy, and that the vault, which may, cannot be read now.
var ErrVaultAway = rpc.Errorf(rpc.Unavailable, "no block server has a good copy, and the vault cannot be read")

// GetBlock is Get that also returns the compressed form, if the block is stored so.
func (c *Client) GetBlock(ctx context.Context, folder uint64, hash wire.Hash) (Block, error) {
	block, err := c.getStored(ctx, folder, hash)
	switch key := (wire.BlockKey{Folder: folder, Hash: hash}); {
	case errors.Is(err, ErrNotFound):
		return c.Recall(ctx, key)
	case err != nil && ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded):
		// A server that is away may have it, but so may the vault. Only the best home is asked, since another may be that server.
		if block, failure := c.recall(ctx, key, 1); failure == nil {
			return block, nil
		}
	}
	return block, err
}

// Recall has one of a block's homes read it from the vault. ErrNotFound means that it has no good copy, or that there is none.
func (c *Client) Recall(ctx context.Context, key wire.BlockKey) (Block, error) {
	return c.recall(ctx, key, placement.Copies)
}

func (c *Client) recall(ctx context.Context, key wire.BlockKey, homes int) (Block, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	peers, verdict := c.sources(key.Hash), error(ErrNotFound)
	for _, p := range peers[:min(len(peers), homes)] {
		if p.unreachable() {
			continue
		}
		reply, err := wire.RecallBlock.Do(ctx, p.largeLink(), &wire.ReadBlockRequest{Key: key.Append(nil)})
		switch code := rpc.CodeOf(err); {
		case err == nil:
			return checked(reply, key.Hash)
		case code == rpc.NotFound:
			return Block{}, fmt.Errorf("block %s: %w", key.Hash, ErrNotFound)
		case code != rpc.Invalid:
			verdict = fmt.Errorf("%w: %w", ErrVaultAway, err)
		}
	}
	return Block{}, fmt.Errorf("block %s: %w", key.Hash, verdict)
}

// recallAll reports whether it has brought any back. It stops at the first that it cannot.
func (c *Client) recallAll(ctx context.Context, folder uint64, hashes []wire.Hash) bool {
	var some atomic.Bool
	recalls, going := errgroup.WithContext(ctx)
	recalls.SetLimit(spreadsAtOnce)
	for i := 0; i < len(hashes) && going.Err() == nil; i++ {
		recalls.Go(func() error {
			_, err := c.Recall(ctx, wire.BlockKey{Folder: folder, Hash: hashes[i]})
			if err == nil {
				some.Store(true)
			}
			return err
		})
	}
	_ = recalls.Wait() // The rest are missing.
	return some.Load()
}
