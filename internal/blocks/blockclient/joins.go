package blockclient

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// knownJoins is how many are remembered. One is a fact about bytes, so it is never wrong, though its segments may have been collected.
const knownJoins = 1 << 15

// NoteJoin lets a block be read before a commit has named it.
func (c *Client) NoteJoin(folder uint64, join *wire.Join) {
	c.joins.Add(wire.BlockKey{Folder: folder, Hash: wire.Hash(join.Hash)}, join)
}

// KnownJoin returns how a block was last noted or read, or nil if it was whole.
func (c *Client) KnownJoin(folder uint64, hash wire.Hash) *wire.Join {
	join, _ := c.joins.Get(wire.BlockKey{Folder: folder, Hash: hash})
	return join
}

// GetBlock is Get that also returns the compressed form, if the block is stored so.
// Its shard is asked for segments only once a server has turned out to lack it.
func (c *Client) GetBlock(ctx context.Context, folder uint64, hash wire.Hash) (Block, error) {
	if c.askJoins == nil {
		return c.getStored(ctx, folder, hash, nil)
	}
	if join := c.KnownJoin(folder, hash); join != nil {
		if block, err := c.getJoined(ctx, folder, join); err == nil {
			return block, nil
		}
		c.joins.Remove(wire.BlockKey{Folder: folder, Hash: hash})
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	whole, isJoined := context.WithCancel(ctx)
	defer isJoined()
	var question errgroup.Group
	var join *wire.Join
	block, err := c.getStored(whole, folder, hash, func() {
		question.Go(func() error {
			joins, err := c.askJoins(ctx, folder, []wire.Hash{hash})
			if join = wire.FindJoin(joins, hash); join != nil {
				isJoined()
			}
			return err
		})
	})
	if err == nil {
		return block, nil
	} else if unanswered := question.Wait(); unanswered != nil {
		return Block{}, unavailable(unanswered)
	} else if join == nil {
		return Block{}, err
	}
	c.NoteJoin(folder, join)
	return c.getJoined(ctx, folder, join)
}

func (c *Client) getJoined(ctx context.Context, folder uint64, join *wire.Join) (Block, error) {
	segments := make([][]byte, len(join.Lengths))
	reads, ctx := errgroup.WithContext(ctx)
	for i := range segments {
		reads.Go(func() error {
			segment, err := c.getStored(ctx, folder, join.Segment(i), nil)
			segments[i] = segment.Data
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return Block{}, err
	}
	block := Block{Hash: wire.Hash(join.Hash), Data: slices.Concat(segments...)}
	if wire.Sum(block.Data) != block.Hash {
		return Block{}, rpc.Errorf(rpc.Corrupt, "the segments of block %s do not match its hash", block.Hash)
	}
	return block, nil
}

// AtHome is Present for blocks that may well be joined, and so on no server. Two can call one missing, so a silent one costs nothing.
func (c *Client) AtHome(ctx context.Context, folder, epoch uint64, hashes []wire.Hash) (missing []wire.Hash, err error) {
	return c.probe(ctx, folder, hashes, inquiry{stamp: epoch, epoch: epoch, likelyNew: true})
}

// Inherited is Present for blocks that a retained revision names, and which so need no stamp. A joined one is found by its segments.
func (c *Client) Inherited(ctx context.Context, folder, epoch uint64, hashes []wire.Hash) (missing []wire.Hash, err error) {
	if missing, err = c.probe(ctx, folder, hashes, inquiry{epoch: epoch, likelyNew: c.askJoins != nil}); len(missing) == 0 || c.askJoins == nil {
		return missing, err
	}
	joins, err := c.askJoins(ctx, folder, missing)
	if err != nil {
		return nil, unavailable(err)
	}
	var sought []wire.Hash
	for _, hash := range missing {
		sought = append(sought, wire.StoredAs(joins, hash)...)
	}
	lost, err := c.probe(ctx, folder, sought, inquiry{epoch: epoch})
	if err != nil {
		return nil, err
	}
	isLost := map[wire.Hash]bool{}
	for _, hash := range lost {
		isLost[hash] = true
	}
	return slices.DeleteFunc(missing, func(hash wire.Hash) bool {
		return !slices.ContainsFunc(wire.StoredAs(joins, hash), func(stored wire.Hash) bool { return isLost[stored] })
	}), nil
}
