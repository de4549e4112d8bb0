package metaclient

import (
	"context"

	"vouch/internal/wire"
)

// Undoing has a folder tell its members which of their lost work an order undid.
func (c *Client) Undoing(ctx context.Context, undoing *wire.Undoing) error {
	_, err := call(ctx, c, wire.ShardOf(undoing.Folder), bulk, wire.MetaUndoing, undoing)
	return err
}
