package link

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/clock"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/testbed/known"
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

// slowRead is how long a slow gateway takes over a download.
const slowRead = time.Minute

// gatewayPace is when a gateway first greets, and how long a download then takes.
type gatewayPace struct {
	greetsAt time.Time
	read     atomic.Int64
}

// startNarrowBetween connects a device whose link is narrow to the first of two gateways. download returns how long one took.
func startNarrowBetween(t *testing.T, first, second *gatewayPace) (download func() time.Duration) {
	trust := rpctest.NewTrust(t)
	serve := func(g *gatewayPace) string {
		var mux rpc.Mux
		wire.GatewayHello.Handle(&mux, func(ctx context.Context, _ *rpc.Conn, _ *wire.HelloRequest) (*wire.Empty, error) {
			clock.Sleep(ctx, time.Until(g.greetsAt))
			return &wire.Empty{}, ctx.Err()
		})
		wire.GatewayGet.Handle(&mux, func(ctx context.Context, _ *rpc.Conn, _ *wire.GetBlockRequest) (*wire.Block, error) {
			clock.Sleep(ctx, time.Duration(g.read.Load()))
			return &wire.Block{}, ctx.Err()
		})
		listener := rpctest.Listen(t)
		rpctest.Serve(t, listener, trust.Dialer(identity.Gateway, "g").Credentials, &mux)
		return listener.Addr().String()
	}
	gateways := []string{serve(first), serve(second)}
	c := New(Config{Gateways: gateways, Dialer: trust.Dialer(identity.Device, "d"), Logger: slog.New(slog.DiscardHandler)})
	c.wayBack = gateways[0]
	c.narrowness.noteSlow(false)
	c.narrowness.on.Store(true)
	var running sync.WaitGroup
	running.Go(func() { c.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return func() time.Duration {
		began := time.Now()
		_, err := c.Get(t.Context(), &wire.GetBlockRequest{}, 100)
		require.NoError(t, err)
		return time.Since(began)
	}
}

func TestASlowGatewayIsLeftThoughTheOtherCouldNotBeHadAtFirst(t *testing.T) {
	for name, c := range map[string]struct{ away, want time.Duration }{
		"it answers":        {0, 3 * time.Second},
		"it is late":        {4 * time.Second, 6 * time.Second},
		"it is long away":   {20 * time.Second, 35 * time.Second},
		"it does not serve": {time.Hour, slowRead + time.Second}, // The read is not begun again.
	} {
		t.Run(name, func(t *testing.T) {
			rpctest.Simulate(t, func(t *testing.T) {
				slow, sound := new(gatewayPace), &gatewayPace{greetsAt: time.Now().Add(c.away)}
				slow.read.Store(int64(slowRead))
				took := startNarrowBetween(t, slow, sound)()
				require.GreaterOrEqual(t, took, clogTime)
				require.Less(t, took, c.want)
			})
		})
	}
}

func TestASecondGatewayIsLeftIfItTurnsSlowBeforeTheLinkIsCleared(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		first, second := new(gatewayPace), new(gatewayPace)
		first.read.Store(int64(slowRead))
		download := startNarrowBetween(t, first, second)
		require.Less(t, download(), slowRead)
		second.read.Store(first.read.Swap(0))
		var fault error
		if download() >= slowRead {
			fault = errors.New("the device stays")
		}
		known.Fails(t, "stays", fault)
	})
}
