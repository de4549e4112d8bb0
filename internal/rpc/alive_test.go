package rpc_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// watched is a device whose gateway beats, and which cannot be heard once it has had the first beat.
type watched struct {
	*rpc.Conn
	gateway *rpc.Conn
	writes  atomic.Int64 // Since then.
	silent  chan struct{}
}

type unheard struct {
	net.Conn
	cut    *atomic.Bool
	writes *atomic.Int64
}

func (u unheard) Write(b []byte) (int, error) {
	if !u.cut.Load() {
		return u.Conn.Write(b)
	}
	u.writes.Add(1)
	return len(b), nil
}

const watchTick = 100 * time.Millisecond

func watch(t *testing.T, period time.Duration) *watched {
	trust, address, conns := accepted(t)
	w := &watched{silent: make(chan struct{}, 1)}
	var cut atomic.Bool
	dialer := trust.Dialer(identity.Device, "d")
	dialer.KeepAlive = watchTick
	dialer.OnSilence = func(*rpc.Conn) {
		if cut.Load() {
			w.silent <- struct{}{}
		}
	}
	dialer.Network = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := rpc.DialTCP(ctx, address)
		return unheard{conn, &cut, &w.writes}, err
	}
	var mux rpc.Mux
	beaten := make(chan struct{})
	tick.Handle(&mux, func(*rpc.Conn, *wire.Cursor) { close(beaten) })
	var err error
	w.Conn, err = dialer.Dial(t.Context(), address, identity.Gateway, &mux)
	require.NoError(t, err)
	t.Cleanup(w.Close)
	w.gateway = <-conns
	w.gateway.Beat(period)
	require.NoError(t, tick.Send(w.gateway, nil))
	<-beaten
	cut.Store(true)
	return w
}

func (w *watched) awaitSilence(t *testing.T) {
	select {
	case <-w.silent:
		require.True(t, w.Silent())
	case <-time.After(10 * time.Second):
		t.Fatal("the silence went unnoticed")
	}
}

func TestASlowBeatIsAwaitedUntilThereIsCauseToAsk(t *testing.T) {
	for name, cause := range map[string]func(*watched){
		"a doubt": func(w *watched) { w.Doubt() },
		"a call":  func(w *watched) { stall.Start(w.Conn, nil, func(*wire.Empty, error) {}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := watch(t, time.Hour)
			time.Sleep(10 * watchTick)
			require.Zero(t, w.writes.Load(), "it pinged")
			require.False(t, w.Silent())
			cause(w)
			w.awaitSilence(t)
		})
	}
}

func TestAMissedBeatIsSilence(t *testing.T) {
	t.Parallel()
	w := watch(t, 10*watchTick)
	w.gateway.StopBeating()
	w.awaitSilence(t)
}
