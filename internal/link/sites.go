package link

import (
	"context"
	"net"

	"vouch/internal/wire"
)

// Listening tells the gateways where the device's neighbours reach it. Empty is nowhere.
func (c *Client) Listening(address string) {
	c.listening.Store(address)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.current.tellListening()
	for _, h := range c.homes {
		h.extra.tellListening()
	}
}

// tellListening says hello again if the last one is out of date.
func (n *connection) tellListening() {
	if n != nil && textOf(n.listening.Load()) != textOf(n.client.listening.Load()) {
		go n.helloUntilHeard()
	}
}

func (n *connection) describePlace(hello *wire.HelloRequest) {
	hello.Address, _, _ = net.SplitHostPort(n.LocalAddr().String()) // Without one, only an assignment gives it a site.
	hello.Listening = textOf(n.client.listening.Load())
	n.listening.Store(hello.Listening)
}

func textOf(stored any) string {
	text, _ := stored.(string)
	return text
}

// Sources asks whom in its site the device is to ask for a folder's blocks.
func (c *Client) Sources(ctx context.Context, request *wire.SourcesRequest) (*wire.Sources, error) {
	return callHome(ctx, c, wire.GatewaySources, request)
}

// Seek asks who in the site is already getting a block.
func (c *Client) Seek(ctx context.Context, request *wire.SeekRequest) (*wire.Sources, error) {
	return callHome(ctx, c, wire.GatewaySeek, request)
}

// CheckMember asks whether another device may read a folder.
func (c *Client) CheckMember(ctx context.Context, request *wire.MemberRequest) (*wire.MemberReply, error) {
	return callHome(ctx, c, wire.GatewayMember, request)
}

// TellTraffic adds to the figures of the device's site.
func (c *Client) TellTraffic(ctx context.Context, traffic *wire.SiteTraffic) error {
	_, err := call(ctx, c, wire.GatewayTellTraffic, traffic)
	return err
}
