package link

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

// startNarrow connects a device whose link is narrow. hellos has what each said of that.
func startNarrow(t *testing.T, accept func(*rpc.Conn) error) (c *Client, hellos chan bool, fetchesOnMain func() bool) {
	mux, onMain := rpc.Mux{Accept: accept}, make(chan bool, 1)
	hellos = make(chan bool, 100)
	wire.GatewayHello.Handle(&mux, func(_ context.Context, conn *rpc.Conn, hello *wire.HelloRequest) (*wire.Empty, error) {
		conn.Session.Store(hello)
		hellos <- hello.Narrow
		return &wire.Empty{}, nil
	})
	wire.GatewayGet.Handle(&mux, func(_ context.Context, conn *rpc.Conn, _ *wire.GetBlockRequest) (*wire.Block, error) {
		onMain <- conn.Session.Load() != nil
		return &wire.Block{}, nil
	})
	trust, listener := rpctest.NewTrust(t), rpctest.Listen(t)
	rpctest.Serve(t, listener, trust.Dialer(identity.Gateway, "g").Credentials, &mux)
	c = New(Config{Gateways: []string{listener.Addr().String()}, Dialer: trust.Dialer(identity.Device, "d"), Logger: slog.New(slog.DiscardHandler)})
	c.narrowness.noteSlow(false)
	c.narrowness.on.Store(true)
	var running sync.WaitGroup
	running.Go(func() { c.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return c, hellos, func() bool {
		_, err := c.Get(t.Context(), &wire.GetBlockRequest{}, 100)
		require.NoError(t, err)
		return <-onMain
	}
}

func TestSmallContentUsesTheMainConnectionIfTheGatewayAllowsNoOther(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		var full atomic.Bool
		c, _, fetchesOnMain := startNarrow(t, func(*rpc.Conn) error {
			if full.Swap(true) {
				return rpc.Errorf(rpc.Overloaded, "full")
			}
			return nil
		})
		require.True(t, fetchesOnMain())
		require.True(t, c.narrowness.on.Load())
	})
}

func TestContentTravelsApartUntilTheLinkHasBeenQuickForAWhile(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c, hellos, fetchesOnMain := startNarrow(t, nil)
		require.True(t, <-hellos)
		require.False(t, fetchesOnMain())
		require.False(t, fetchesOnMain())
		for !fetchesOnMain() {
			c.narrowness.slowAt.Store(new(time.Now().Add(-2 * narrowMemory)))
		}
		require.False(t, <-hellos)
	})
}

func TestAQuickLargeDownloadClearsTheLinkUnlessItsUploadsWereSlow(t *testing.T) {
	var w narrowness
	w.noteSlow(false)
	require.False(t, w.isOver(time.Millisecond, wideBytes/2))
	require.False(t, w.isOver(wideTime, wideBytes))
	require.True(t, w.isOver(time.Millisecond, wideBytes))
	w.noteSlow(true)
	w.noteSlow(false)
	require.False(t, w.isOver(time.Millisecond, wideBytes))
}

func TestAFarLinkHasTimeToOpenItsWindow(t *testing.T) {
	const satellite = 600 * time.Millisecond
	require.Greater(t, clogLimit(satellite), 4*satellite, "the last round of padding takes four round trips")
	require.Equal(t, clogTime, clogLimit(0), "the path may not be known")
	require.Equal(t, clogTime, clogLimit(300*time.Millisecond))
	require.Less(t, clogLimit(time.Minute), greetTimeout/2, "a full queue is no distance")
}
