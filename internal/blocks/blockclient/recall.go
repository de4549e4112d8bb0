package blockclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blocks/placement"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// ErrVaultAway means that no server has a good copy, and that the vault, which may, cannot be read now.
var ErrVaultAway = rpc.Errorf(rpc.Unavailable, "no block server has a good copy, and the vault cannot be read")

// GetBlock is Get that also returns the compressed form, if the block is stored so.
func (c *Client) GetBlock(ctx context.Context, folder uint64, hash wire.Hash) (Block, error) {
	block, err := c.getUntil(ctx, folder, hash, placement.Copies)
	if err == nil || len(c.Layout().Servers) == 0 {
		return block, err
	}
	request := &wire.RecallRequest{Key: wire.BlockKey{Folder: folder, Hash: hash}.Append(nil), Purpose: wire.RecallRequest_PASS}
	if c.dialer.Credentials.Peer().Role == identity.Gateway { // Only what people read is worth a copy.
		request.Purpose = wire.RecallRequest_READ
	}
	if errors.Is(err, ErrNotFound) && len(c.Layout().Servers) > placement.Copies {
		if c.isCold(ctx, request.Key) { // Such a read must not cost a call to every server.
			return c.recallOrFind(ctx, request)
		}
		block, err = c.getStored(ctx, folder, hash)
	}
	switch {
	case errors.Is(err, ErrNotFound):
		return c.recall(ctx, request, placement.Copies)
	case err != nil && ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded):
		// A server that is away may have it, but so may the vault. Only the best home is asked, since another may be that server.
		if block, failure := c.recall(ctx, request, 1); failure == nil {
			return block, nil
		}
	}
	return block, err
}

// isCold soon gives up, since a stand-in may have the block while its shard is away.
func (c *Client) isCold(ctx context.Context, key []byte) bool {
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	reply, _ := c.findCold(ctx, &wire.ColdBlocks{Keys: key})
	return len(reply.GetKeys()) > 0
}

func (c *Client) recallOrFind(ctx context.Context, request *wire.RecallRequest) (Block, error) {
	block, err := c.recall(ctx, request, placement.Copies)
	if key := wire.ReadKey(request.Key); err != nil {
		if block, failure := c.getStored(ctx, key.Folder, key.Hash); failure == nil {
			return block, nil
		}
	}
	return block, err
}

// Recall has one of a block's homes read it from the vault, and keep it. ErrNotFound means that it has no good copy, or that there is none.
func (c *Client) Recall(ctx context.Context, key wire.BlockKey) (Block, error) {
	return c.recall(ctx, &wire.RecallRequest{Key: key.Append(nil)}, placement.Copies)
}

func (c *Client) recall(ctx context.Context, request *wire.RecallRequest, homes int) (Block, error) {
	key := wire.ReadKey(request.Key)
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	peers, verdict := c.sources(key.Hash), error(ErrNotFound)
	for _, p := range peers[:min(len(peers), homes)] {
		if p.unreachable() {
			continue
		}
		reply, err := wire.RecallBlock.Do(ctx, p.largeLink(), request)
		switch code := rpc.CodeOf(err); {
		case err == nil:
			return checked(reply, key.Hash)
		case code == rpc.NotFound:
			return Block{}, fmt.Errorf("block %s: %w", key.Hash, ErrNotFound)
		case code != rpc.Invalid && c.dialer.Credentials.Peer().Role == identity.Gateway: // Its callers need not learn the store's address.
			verdict = ErrVaultAway
		case code != rpc.Invalid:
			verdict = fmt.Errorf("%w: %w", ErrVaultAway, err)
		}
	}
	return Block{}, fmt.Errorf("block %s: %w", key.Hash, verdict)
}

// Cold returns those of one folder's blocks that the vault stands in for. A commit may name them with no stamp.
func (c *Client) Cold(ctx context.Context, folder uint64, hashes []wire.Hash) (cold []wire.Hash, _ error) {
	for some := range slices.Chunk(hashes, wire.MaxBlockBatch) {
		request := &wire.ColdBlocks{}
		for _, hash := range some {
			request.Keys = wire.BlockKey{Folder: folder, Hash: hash}.Append(request.Keys)
		}
		reply, err := c.findCold(ctx, request)
		if err != nil {
			return nil, unavailable(err)
		}
		for _, key := range wire.SplitKeys(reply.GetKeys()) {
			cold = append(cold, key.Hash)
		}
	}
	return cold, nil
}

func (c *Client) findCold(ctx context.Context, request *wire.ColdBlocks) (reply *wire.ColdBlocks, err error) {
	peers := c.sources(wire.ReadKey(request.Keys).Hash)
	for _, p := range peers[:min(len(peers), placement.Copies)] {
		asking, cancel := context.WithTimeout(ctx, longestWait)
		reply, err = wire.FindCold.Do(asking, p.small, request)
		if cancel(); err == nil || rpc.CodeOf(err) == rpc.Invalid { // No block is cold while a server lacks the call.
			return reply, nil
		}
	}
	return nil, err
}

// inVault returns those of some blocks that are cold, and with read set, that the vault has just given back.
func (c *Client) inVault(ctx context.Context, folder uint64, hashes []wire.Hash, read bool) (map[wire.Hash]bool, error) {
	cold, err := c.Cold(ctx, folder, hashes)
	bad := make([]bool, len(cold))
	recalls, going := errgroup.WithContext(ctx)
	recalls.SetLimit(spreadsAtOnce)
	for i := 0; read && i < len(cold); i++ {
		recalls.Go(func() error {
			_, err := c.recall(going, &wire.RecallRequest{Key: wire.BlockKey{Folder: folder, Hash: cold[i]}.Append(nil), Purpose: wire.RecallRequest_PASS}, placement.Copies)
			if bad[i] = errors.Is(err, ErrNotFound); bad[i] {
				return nil
			}
			return err
		})
	}
	err = cmp.Or(err, recalls.Wait())
	good := map[wire.Hash]bool{}
	for i, hash := range cold {
		good[hash] = !bad[i]
	}
	return good, err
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
