package blockclient

import (
	"context"

	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

// These are for a block that may well be on no server, since it is kept as layers.
// Two servers can call it missing, so neither a silent one nor the size of the cluster costs anything.

// GetAtHome is GetBlock, but ErrNotFound proves nothing.
func (c *Client) GetAtHome(ctx context.Context, folder uint64, hash wire.Hash) (Block, error) {
	return c.getUntil(ctx, folder, hash, placement.Quorum)
}

// AtHome is Present, or with a stamp of zero Inherited, but a block that it returns may be on other servers.
func (c *Client) AtHome(ctx context.Context, folder, stamp, epoch uint64, hashes []wire.Hash) (missing []wire.Hash, err error) {
	return c.probe(ctx, folder, hashes, inquiry{stamp: stamp, epoch: epoch, likelyNew: true})
}
