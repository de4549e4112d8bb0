package metaclient

import (
	"context"

	"golang.org/x/sync/errgroup"

	"vouch/internal/wire"
)

// Usage asks the shards of the named folders, or else every shard, and joins their answers.
func (c *Client) Usage(ctx context.Context, request *wire.UsageRequest) (*wire.UsageReply, error) {
	parts := map[uint32][]uint64{}
	for _, folder := range request.Folders {
		parts[wire.ShardOf(folder)] = append(parts[wire.ShardOf(folder)], folder)
	}
	if len(parts) == 0 {
		if err := c.anyMap(ctx); err != nil {
			return nil, err
		}
		for _, shard := range Shards(c.Map()) {
			parts[shard] = nil
		}
	}
	replies := make(chan *wire.UsageReply, len(parts))
	var calls errgroup.Group
	for shard, folders := range parts {
		calls.Go(func() error {
			reply, err := call(ctx, c, shard, bulk, wire.MetaUsage, &wire.UsageRequest{Shard: shard, Folders: folders, Limit: request.Limit})
			replies <- reply
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	whole := &wire.UsageReply{}
	for range parts {
		part := <-replies
		whole.Folders = append(whole.Folders, part.Folders...)
		whole.StoredBytes += part.StoredBytes
		whole.NearQuota += part.NearQuota
		whole.Counting = whole.Counting || part.Counting
	}
	if request.Limit != 0 {
		whole.Folders = wire.Notable(whole.Folders, int(request.Limit))
	}
	return whole, nil
}

// Admit asks whether blocks may be stored ahead of their commit. The error is rpc.Deferred if they do not fit.
func (c *Client) Admit(ctx context.Context, uploads *wire.UsageCommand) (*wire.AdmitReply, error) {
	return call(ctx, c, wire.ShardOf(uploads.Folder), bulk, wire.MetaAdmit, uploads)
}

// ChangeUsage returns once a command is wholly done. Repeating one is harmless.
func (c *Client) ChangeUsage(ctx context.Context, command *wire.UsageCommand) error {
	if command.Quota != nil {
		command = command.CloneVT()
		command.Id = newID()
	}
	_, err := call(ctx, c, wire.ShardOf(command.Folder), bulk, wire.MetaChangeUsage, command)
	return err
}
