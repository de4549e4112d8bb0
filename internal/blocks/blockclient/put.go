package blockclient

import (
	"context"
	"errors"

	"vouch/internal/blocks/placement"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Block is a block's plain bytes and their hash.
type Block struct {
	Hash wire.Hash
	Data []byte
}

// Put returns nil once each block is fsynced on two servers, stamped with at
// least epoch. The third copy may still be in flight, so Data must never change.
func (c *Client) Put(ctx context.Context, folder, epoch uint64, blocks ...Block) error {
	layout := c.Layout()
	stamped := make([]*wire.StampedBlock, len(blocks))
	p := &poll{ballots: make([]ballot, len(blocks))}
	var large []wire.BlockKey
	for i, block := range blocks {
		if len(block.Data) > wire.BlockSize {
			return rpc.Errorf(rpc.Invalid, "a block of %d bytes is over the limit of %d", len(block.Data), wire.BlockSize)
		}
		key := wire.BlockKey{Folder: folder, Hash: block.Hash}
		stamped[i] = &wire.StampedBlock{Key: key.Append(nil), Stamp: epoch, Data: block.Data}
		servers := layout.Writable(placement.PartitionOf(block.Hash))
		p.ballots[i] = ballot{unasked: c.rank(servers, (*peer).down), weight: weight(block.Data)}
		if isLarge(block.Data) {
			// Weighing a whole batch, it is given a question of its own.
			p.ballots[i].weight = max(p.ballots[i].weight, smallBatchBytes)
			large = append(large, key)
			c.flights.await(ctx, key)
		}
	}
	defer c.flights.begin(large)()
	p.hopeless = func(b *ballot) bool { return b.bad >= placement.Quorum }
	p.ask = func(ctx context.Context, to *peer, ballots []int) ([]wire.CopyState, error) {
		batch := pick(stamped, ballots)
		if isLarge(batch[0].Data) {
			return store(ctx, to.largeLink(), batch)
		}
		return to.storeSmall(ctx, batch)
	}
	if err := c.run(ctx, p); err != nil {
		return err
	}
	for i := range p.ballots {
		if b := &p.ballots[i]; p.hopeless(b) {
			return rpc.Errorf(rpc.Corrupt, "block %s does not match its hash", blocks[i].Hash)
		} else if !b.confirmed() {
			return unavailable(p.failure)
		}
	}
	return nil
}

func isLarge(data []byte) bool { return len(data) > wire.MaxInlineBytes }

// Confirm has two servers read each block again and stamp it with epoch. It
// returns the hashes that have to be Put. Where it meets a single good copy, it
// makes the others itself.
func (c *Client) Confirm(ctx context.Context, folder, epoch uint64, hashes []wire.Hash) (missing []wire.Hash, err error) {
	// New content is the common case, and must not cost a call to every server.
	isNew := func(b *ballot) bool { return b.absent >= placement.Quorum && b.good+b.bad == 0 }
	return c.probe(ctx, folder, epoch, hashes, wire.ProbeRequest_REREAD, isNew)
}

// Present is Confirm for blocks that are expected to exist. It believes the
// servers' indexes instead of reading, and looks on every server before it
// calls a block missing. An epoch of zero, for inherited blocks, stamps nothing.
func (c *Client) Present(ctx context.Context, folder, epoch uint64, hashes []wire.Hash) (missing []wire.Hash, err error) {
	return c.probe(ctx, folder, epoch, hashes, wire.ProbeRequest_INDEX, nil)
}

func (c *Client) probe(ctx context.Context, folder, epoch uint64, hashes []wire.Hash,
	depth wire.ProbeRequest_Depth, hopeless func(*ballot) bool,
) (missing []wire.Hash, err error) {
	layout, each := c.Layout(), weight(nil)
	if depth != wire.ProbeRequest_INDEX {
		each = smallBatchBytes / 64 // Reading takes time, so calls are kept short.
	}
	p := &poll{ballots: make([]ballot, len(hashes)), hopeless: hopeless}
	keys := make([]wire.BlockKey, len(hashes))
	for i, hash := range hashes {
		keys[i] = wire.BlockKey{Folder: folder, Hash: hash}
		c.flights.await(ctx, keys[i])
		p.ballots[i] = ballot{unasked: c.rank(layout.Order(placement.PartitionOf(hash)), (*peer).down), weight: each}
	}
	p.ask = func(ctx context.Context, to *peer, ballots []int) ([]wire.CopyState, error) {
		request := &wire.ProbeRequest{Keys: wire.JoinKeys(pick(keys, ballots)), Depth: depth}
		for range ballots {
			request.Stamps = append(request.Stamps, epoch)
		}
		reply, err := wire.ProbeBlocks.Do(ctx, to.small, request)
		return reply.GetStates(), checkStates(reply, len(ballots), err)
	}
	if err := c.run(ctx, p); err != nil {
		return nil, err
	}
	for i, b := range p.ballots {
		switch {
		case b.confirmed():
		case b.good+b.bad+b.absent < placement.Quorum:
			return nil, unavailable(p.failure)
		case b.good == 0 || epoch == 0:
			missing = append(missing, keys[i].Hash)
		default:
			if err := c.spread(ctx, keys[i], epoch); errors.Is(err, ErrNotFound) {
				missing = append(missing, keys[i].Hash)
			} else if err != nil {
				return nil, err
			}
		}
	}
	return missing, nil
}

func (c *Client) spread(ctx context.Context, key wire.BlockKey, epoch uint64) error {
	data, err := c.Get(ctx, key.Folder, key.Hash)
	if err != nil {
		return err
	}
	return c.Put(ctx, key.Folder, epoch, Block{Hash: key.Hash, Data: data})
}

func pick[T any](from []T, numbers []int) []T {
	picked := make([]T, len(numbers))
	for i, n := range numbers {
		picked[i] = from[n]
	}
	return picked
}
