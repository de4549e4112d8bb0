package gateway_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/gateway"
	"vouch/internal/link"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

// The reference fleet's gateways can shake hands with each device about once in four seconds, if they do nothing else.
// Devices that dial more often than that keep them too busy to renew their leases, after the fault as during it.
func TestAZonesDevicesMakeFewHandshakesWhileNoGatewayCanServeThem(t *testing.T) {
	const (
		gateways, devices = 12, 24
		outage            = 20 * time.Second
		mostEach          = int64(outage/(4*time.Second)) + 1
	)
	rpctest.Simulate(t, func(t *testing.T) {
		c := startGateways(t, gateways, gateway.Limits{})
		var addresses []string
		for _, g := range c.gateways {
			addresses = append(addresses, g.address)
		}
		var handshakes atomic.Int64
		var crowd []*link.Client
		for i := range devices {
			dialer := c.enrol(fmt.Sprint("device", i), wire.Permission_READ)
			dialer.Network = func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := rpctest.Dial(ctx, address)
				if err == nil {
					handshakes.Add(1)
				}
				return conn, err
			}
			crowd = append(crowd, link.New(link.Config{Gateways: addresses[i%gateways:][:1], Dialer: dialer, Logger: quiet}))
			background(t, crowd[i].Run)
		}
		allConnected := func() bool {
			return !slices.ContainsFunc(crowd, func(d *link.Client) bool { return !d.Status().Connected })
		}
		c.eventually(allConnected)
		time.Sleep(10 * time.Second)

		handshakes.Store(0)
		isMeta := func(address string) bool {
			return slices.ContainsFunc(c.servers, func(s *wire.Server) bool { return s.Role == "meta" && s.Address == address })
		}
		for i, g := range c.gateways {
			if g.upstream.stall(isMeta); i%3 == 0 {
				g.stop()
			}
		}
		time.Sleep(outage)
		for _, g := range c.gateways {
			g.upstream.stalled.Store(nil)
		}
		time.Sleep(10 * time.Second)

		require.True(t, allConnected())
		require.LessOrEqual(t, handshakes.Load(), mostEach*devices)
	})
}
