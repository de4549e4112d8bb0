package metaclient

import (
	"context"

	"vouch/internal/wire"
)

// Reimpose makes again those of a device's kept restrictions that the cluster has lost.
func (c *Client) Reimpose(ctx context.Context, kept *wire.SignedRestrictions) error {
	_, err := call(ctx, c, wire.ControlGroup, bulk, wire.MetaReimpose, kept)
	return err
}
