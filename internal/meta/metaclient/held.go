package metaclient

import (
	"context"

	"vouch/internal/wire"
)

// TellHeld records which files a device holds, and returns those that an administrator has said to accept.
func (c *Client) TellHeld(ctx context.Context, held *wire.HeldFiles) (*wire.AcceptOrder, error) {
	return call(ctx, c, wire.ControlGroup, bulk, wire.MetaTellHeld, held)
}

// Held returns what a device last said that it holds.
func (c *Client) Held(ctx context.Context, device string) (*wire.HeldFiles, error) {
	return call(ctx, c, wire.ControlGroup, bulk, wire.MetaHeld, &wire.AccessRequest{Device: device})
}

// Accept records an order about held files. Giving it again changes nothing.
func (c *Client) Accept(ctx context.Context, order *wire.AcceptOrder) error {
	_, err := call(ctx, c, wire.ControlGroup, bulk, wire.MetaAccept, order)
	return err
}
