package link

import (
	"context"
	"crypto/rand"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// WebLinks adds, removes or lists the links of the device and its person.
func (c *Client) WebLinks(ctx context.Context, request *wire.LinkRequest) (*wire.Links, error) {
	request.Id = make([]byte, wire.IDSize)
	rand.Read(request.Id)
	links, err := call(ctx, c, wire.GatewayLinks, request)
	if rpc.IsNotServed(err) {
		return nil, rpc.Errorf(rpc.Invalid, "links need the gateways upgraded")
	}
	return links, err
}
