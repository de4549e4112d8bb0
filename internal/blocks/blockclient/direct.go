package blockclient

import (
	"context"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// The calls below go to one server, for repair and collection.

// Probe calls wire.ProbeBlocks. The reply has a state for every key.
func (c *Client) Probe(ctx context.Context, on *wire.Server, request *wire.ProbeRequest) (*wire.ProbeReply, error) {
	reply, err := call(ctx, c, wire.ProbeBlocks, on, request)
	return reply, checkStates(reply, len(request.Keys)/wire.BlockKeySize, err)
}

// Fetch calls wire.FetchBlocks. The reply has a state for every key.
func (c *Client) Fetch(ctx context.Context, on *wire.Server, request *wire.ProbeRequest) (*wire.ProbeReply, error) {
	reply, err := call(ctx, c, wire.FetchBlocks, on, request)
	return reply, checkStates(reply, len(request.Keys)/wire.BlockKeySize, err)
}

// Delete calls wire.DeleteBlocks.
func (c *Client) Delete(ctx context.Context, on *wire.Server, request *wire.DeleteBlocksRequest) (*wire.DeleteBlocksReply, error) {
	return call(ctx, c, wire.DeleteBlocks, on, request)
}

// List calls wire.ListBlocks.
func (c *Client) List(ctx context.Context, on *wire.Server, request *wire.ListBlocksRequest) (*wire.ListBlocksReply, error) {
	return call(ctx, c, wire.ListBlocks, on, request)
}

// Reclaim calls wire.ReclaimSpace.
func (c *Client) Reclaim(ctx context.Context, on *wire.Server, request *wire.ReclaimRequest) (*wire.ReclaimReply, error) {
	return call(ctx, c, wire.ReclaimSpace, on, request)
}

// Status calls wire.BlockStatus.
func (c *Client) Status(ctx context.Context, on *wire.Server, request *wire.BlockStatusRequest) (*wire.BlockStatusReply, error) {
	return call(ctx, c, wire.BlockStatus, on, request)
}

func call[Request, Reply any](ctx context.Context, c *Client, method rpc.Call[Request, Reply], on *wire.Server, request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return method.Do(ctx, c.peer(on).small, request)
}
