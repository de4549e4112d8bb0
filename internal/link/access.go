package link

import (
	"context"

	"vouch/internal/wire"
)

// Folders returns every folder that the device had been given before the call. A welcome may come later.
func (c *Client) Folders(ctx context.Context) (*wire.FolderList, error) {
	return call(ctx, c, wire.GatewayFolders, &wire.Empty{})
}

// TellHeld says which files the device holds, and returns those that an administrator has said to accept.
func (c *Client) TellHeld(ctx context.Context, held *wire.HeldFiles) (*wire.AcceptOrder, error) {
	return call(ctx, c, wire.GatewayTellHeld, held)
}

// TellDownloads has the servers record some.
func (c *Client) TellDownloads(ctx context.Context, told *wire.Downloads) (*wire.Empty, error) {
	return call(ctx, c, wire.GatewayDownloads, told)
}

// AnnounceDownloads has the gateway keep some until they are told.
func (c *Client) AnnounceDownloads(ctx context.Context, some *wire.Downloads) (*wire.Empty, error) {
	return call(ctx, c, wire.GatewayAnnounceDownloads, some)
}
