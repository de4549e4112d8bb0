package link

import (
	"context"

	"vouch/internal/wire"
)

// PutSplice is Put for a block that the servers have most of.
func (c *Client) PutSplice(ctx context.Context, request *wire.PutSpliceRequest) error {
	return c.put(ctx, request.Folder, func(n *connection) (*wire.Empty, error) {
		return transfer(ctx, n, cargo{up: request.SizeVT()}, wire.GatewayPutSplice, request)
	})
}

// GetSplice fetches a block as a splice, unchecked. One may have megabytes of new bytes, so it goes the way of a whole block.
func (c *Client) GetSplice(ctx context.Context, request *wire.GetSpliceRequest) (*wire.Splice, error) {
	return retry(ctx, c, request.Folder, func(n *connection) (*wire.Splice, error) {
		return transfer(ctx, n, cargo{down: wire.BlockSize}, wire.GatewayGetSplice, request)
	})
}

// GetPart fetches some of a block, unchecked.
func (c *Client) GetPart(ctx context.Context, request *wire.PartRequest) (*wire.Part, error) {
	return retry(ctx, c, request.Folder, func(n *connection) (part *wire.Part, err error) {
		leave, err := c.fetches.enter(Hurry(ctx), int(request.Length), n.narrow.Load())
		if err != nil {
			return nil, err
		}
		defer func() { leave(len(part.GetData()), 0) }()
		return transfer(ctx, n, cargo{down: int(request.Length)}, wire.GatewayGetPart, request)
	})
}
