package gateway_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/gateway"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestOnlyAGatewayOfAnotherZoneSlowsTheBeats(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startInZones(t, gateway.Limits{}, "a", "a", "b")
		var mux rpc.Mux
		wire.DeviceWelcome.Handle(&mux, func(*rpc.Conn, *wire.Welcome) {})
		wire.DeviceMove.Handle(&mux, func(*rpc.Conn, *wire.MoveAdvice) {})
		dialer, network := c.enrol("d", wire.Permission_NONE), &cable{}
		dialer.Network = network.dial
		conn, err := dialer.Dial(c.ctx, c.gateways[0].address, identity.Gateway, &mux)
		require.NoError(t, err)
		defer conn.Close()
		require.NoError(t, try(c, conn, wire.GatewayHello, &wire.HelloRequest{TellsHeld: true}))
		idleBytes := func(other *gatewayNode) int64 {
			require.NoError(t, wire.GatewayOthers.Send(conn, &wire.Gateways{Addresses: []string{other.address}}))
			time.Sleep(3 * time.Second)
			network.received.Store(0)
			time.Sleep(10 * time.Second)
			return network.received.Load()
		}
		witnessed := idleBytes(c.gateways[2])
		require.Positive(t, witnessed)
		require.GreaterOrEqual(t, idleBytes(c.gateways[1]), 4*witnessed)
	})
}

func TestADeviceLeavesASilentZoneWithoutTryingItsOtherGateways(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startInZones(t, gateway.Limits{}, "a", "a", "a", "b")
		refuge := c.gateways[3].address
		var devices []*device
		var strays atomic.Int64
		for i := range 8 {
			d := c.join(fmt.Sprint("d", i), wire.Permission_NONE, 0)
			d.roam()
			d.cable.stall(func(address string) bool {
				if address != refuge && address != c.gateways[0].address {
					strays.Add(1)
				}
				return address != refuge
			})
			devices = append(devices, d)
		}
		for _, d := range devices {
			c.eventually(func() bool { return d.Status().Gateway == refuge })
		}
		require.Zero(t, strays.Load())
	})
}
