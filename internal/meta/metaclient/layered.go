package metaclient

import (
	"context"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Layered asks about a folder's layered blocks. A server that lacks the call has none.
func (c *Client) Layered(ctx context.Context, request *wire.LayeredRequest) (*wire.LayeredReply, error) {
	reply, err := call(ctx, c, wire.ShardOf(request.Folder), bulk, wire.MetaLayered, request)
	if rpc.CodeOf(err) == rpc.Invalid {
		return &wire.LayeredReply{}, nil
	}
	return reply, err
}

// Unnamed returns those of keys that no retained revision names or needs. Unreferenced returns the layered ones too.
func (c *Client) Unnamed(ctx context.Context, shard uint32, keys []wire.BlockKey) ([]wire.BlockKey, error) {
	reply, err := call(ctx, c, shard, bulk, wire.MetaUnreferenced, &wire.KeysRequest{Shard: shard, Keys: wire.JoinKeys(keys), InAnyForm: true})
	return wire.SplitKeys(reply.GetKeys()), err
}
