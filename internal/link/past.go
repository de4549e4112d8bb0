package link

import (
	"context"
	"crypto/rand"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Past reads a folder as it was.
func (c *Client) Past(ctx context.Context, request *wire.PastRequest) (*wire.PastReply, error) {
	reply, err := ifUpgraded(call(ctx, c, wire.GatewayPast, request))
	if err == nil {
		err = checkRevisions(reply.Revisions)
	}
	return reply, err
}

// Labels lists a folder's.
func (c *Client) Labels(ctx context.Context, request *wire.LabelsRequest) (*wire.Labels, error) {
	return ifUpgraded(call(ctx, c, wire.GatewayLabels, request))
}

// Label adds or removes one.
func (c *Client) Label(ctx context.Context, request *wire.LabelRequest) (*wire.Empty, error) {
	request.Id = make([]byte, wire.IDSize)
	rand.Read(request.Id)
	return ifUpgraded(call(ctx, c, wire.GatewayLabel, request))
}

func ifUpgraded[Reply any](reply *Reply, err error) (*Reply, error) {
	if rpc.IsNotServed(err) {
		return nil, rpc.Errorf(rpc.Invalid, "labels and the past need the gateways upgraded")
	}
	return reply, err
}
