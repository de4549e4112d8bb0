package metaclient

import (
	"context"

	"vouch/internal/wire"
)

// Purge removes one file and its history.
func (c *Client) Purge(ctx context.Context, command *wire.PurgeCommand) error {
	_, err := call(ctx, c, wire.ShardOf(command.Folder), bulk, wire.MetaPurge, command)
	return err
}
