package link_test

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/link"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

// advise connects a device to a gateway that sends it on to another, which greets it with hello.
func advise(t *testing.T, hello func(*rpc.Conn)) (client *link.Client, first, second string) {
	trust := rpctest.NewTrust(t)
	serve := func(hello func(*rpc.Conn)) string {
		var mux rpc.Mux
		wire.GatewayHello.Handle(&mux, func(_ context.Context, conn *rpc.Conn, _ *wire.HelloRequest) (*wire.Empty, error) {
			hello(conn)
			return &wire.Empty{}, nil
		})
		listener := rpctest.Listen(t)
		rpctest.Serve(t, listener, trust.Dialer(identity.Gateway, "g").Credentials, &mux)
		return listener.Addr().String()
	}
	second = serve(hello)
	first = serve(func(conn *rpc.Conn) {
		_ = wire.DeviceWelcome.Send(conn, &wire.Welcome{Gateways: []string{second}})
		_ = wire.DeviceMove.Send(conn, &wire.MoveAdvice{})
	})
	client = link.New(link.Config{Gateways: []string{first}, Dialer: trust.Dialer(identity.Device, "d"), Logger: slog.New(slog.DiscardHandler)})
	var running sync.WaitGroup
	running.Go(func() { client.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return client, first, second
}

func TestADeviceLeavesAFailingGatewayForOneThatIsSlowToGreet(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		client, _, second := advise(t, func(*rpc.Conn) { time.Sleep(2 * time.Second) })
		require.Eventually(t, func() bool { return client.Status().Gateway == second }, 30*time.Second, 10*time.Millisecond)
	})
}

func TestADeviceDoesNotLeaveForAGatewayThatSaysItIsFailing(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		var declined atomic.Bool
		client, first, _ := advise(t, func(conn *rpc.Conn) {
			_ = wire.DeviceMove.Send(conn, &wire.MoveAdvice{})
			context.AfterFunc(conn.Context(), func() { declined.Store(true) })
		})
		require.Eventually(t, func() bool {
			gateway := client.Status().Gateway
			require.Contains(t, []string{"", first}, gateway)
			return declined.Load()
		}, 30*time.Second, time.Millisecond)
		require.Equal(t, first, client.Status().Gateway)
	})
}
