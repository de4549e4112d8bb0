package metaclient

import (
	"context"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Past reads a folder as it was.
func (c *Client) Past(ctx context.Context, request *wire.PastRequest) (*wire.PastReply, error) {
	return ifUpgraded(call(ctx, c, wire.ShardOf(request.Folder), bulk, wire.MetaPast, request))
}

// Labels lists a folder's.
func (c *Client) Labels(ctx context.Context, request *wire.LabelsRequest) (*wire.Labels, error) {
	return ifUpgraded(call(ctx, c, wire.ShardOf(request.Folder), bulk, wire.MetaLabels, request))
}

// Label adds or removes one.
func (c *Client) Label(ctx context.Context, request *wire.LabelRequest) (*wire.Empty, error) {
	if request.Id == nil {
		request.Id = newID()
	}
	return ifUpgraded(call(ctx, c, wire.ShardOf(request.Folder), bulk, wire.MetaLabel, request))
}

func ifUpgraded[Reply any](reply *Reply, err error) (*Reply, error) {
	if rpc.IsNotServed(err) {
		return nil, rpc.Errorf(rpc.Invalid, "labels and the past need every metadata server upgraded")
	}
	return reply, err
}
