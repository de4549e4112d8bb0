package rpc_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

var (
	echo  = rpc.NewCall[wire.Block, wire.Block](1, "echo", identity.Device)
	stall = rpc.NewCall[wire.Empty, wire.Empty](2, "stall", identity.Device)
	busy  = rpc.NewCall[wire.Empty, wire.Empty](3, "busy", identity.Device)
	count = rpc.NewCall[wire.Cursor, wire.Empty](4, "count", identity.Device)
	sum   = rpc.NewCall[wire.Block, wire.Block](6, "sum", identity.Device).Borrowed()
	tick  = rpc.NewPush[wire.Cursor](5, "tick", identity.Gateway)
)

type fixture struct {
	rpctest.Trust
	address            string
	stalled, cancelled chan struct{}
}

func start(t *testing.T) fixture {
	listener := rpctest.Listen(t)
	f := fixture{rpctest.NewTrust(t), listener.Addr().String(), make(chan struct{}), make(chan struct{})}
	var mux rpc.Mux
	echo.Handle(&mux, func(_ context.Context, _ *rpc.Conn, b *wire.Block) (*wire.Block, error) { return b, nil })
	sum.Handle(&mux, func(_ context.Context, _ *rpc.Conn, b *wire.Block) (*wire.Block, error) {
		return &wire.Block{Hash: wire.JoinHashes([]wire.Hash{wire.Sum(b.Data)})}, nil
	})
	stall.Handle(&mux, func(ctx context.Context, _ *rpc.Conn, _ *wire.Empty) (*wire.Empty, error) {
		close(f.stalled)
		<-ctx.Done()
		close(f.cancelled)
		return nil, ctx.Err()
	})
	busy.Handle(&mux, func(context.Context, *rpc.Conn, *wire.Empty) (*wire.Empty, error) {
		return nil, &rpc.Error{Code: rpc.Overloaded, Message: "later", RetryAfter: time.Second}
	})
	count.Handle(&mux, func(_ context.Context, conn *rpc.Conn, to *wire.Cursor) (_ *wire.Empty, err error) {
		for seq := uint64(0); seq < to.Seq && err == nil; seq++ {
			err = tick.Send(conn, &wire.Cursor{Seq: seq})
		}
		return nil, err
	})
	rpctest.Serve(t, listener, f.Dialer(identity.Gateway, "g").Credentials, &mux)
	return f
}

func (f fixture) client(t *testing.T, dialer rpc.Dialer, mux *rpc.Mux) *rpc.Client {
	client := dialer.Client(f.address, identity.Gateway, mux)
	t.Cleanup(client.Close)
	return client
}

func TestOverlappingCallsGetTheirOwnReplies(t *testing.T) {
	f := start(t)
	client := f.client(t, f.Dialer(identity.Device, "d"), nil)
	var group errgroup.Group
	for i := range 40 {
		group.Go(func() error {
			data := bytes.Repeat([]byte{byte(i)}, i*i*2000)
			reply, err := echo.Do(t.Context(), client, &wire.Block{Data: data})
			if err == nil && !bytes.Equal(data, reply.Data) {
				t.Errorf("call %d got another's reply", i)
			}
			if reply, err = sum.Do(t.Context(), client, reply); err == nil && wire.Hash(reply.Hash) != wire.Sum(data) {
				t.Errorf("call %d was served another's bytes", i)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
}

func TestPushesKeepTheirOrder(t *testing.T) {
	f := start(t)
	var mux rpc.Mux
	var got, want []uint64
	tick.Handle(&mux, func(_ *rpc.Conn, c *wire.Cursor) { got = append(got, c.Seq) })
	_, err := count.Do(t.Context(), f.client(t, f.Dialer(identity.Device, "d"), &mux), &wire.Cursor{Seq: 5000})
	require.NoError(t, err)
	for seq := range uint64(5000) {
		want = append(want, seq)
	}
	require.Equal(t, want, got)
}

func TestErrorsAndCancellationCrossTheWire(t *testing.T) {
	f := start(t)
	client := f.client(t, f.Dialer(identity.Device, "d"), nil)
	_, err := busy.Do(t.Context(), client, nil)
	require.Equal(t, &rpc.Error{Code: rpc.Overloaded, Message: "later", RetryAfter: time.Second}, err)

	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-f.stalled; cancel() }()
	_, err = stall.Do(ctx, client, nil)
	require.ErrorIs(t, err, context.Canceled)
	<-f.cancelled
}

func TestACallEndsAtItsDeadline(t *testing.T) {
	f := start(t)
	client := f.client(t, f.Dialer(identity.Device, "d"), nil)
	_, err := client.Connect(t.Context())
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = stall.Do(ctx, client, nil)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestOnlyTheRightRoleOfThisClusterGetsThrough(t *testing.T) {
	f := start(t)
	_, err := echo.Do(t.Context(), f.client(t, f.Dialer(identity.Block, "b"), nil), nil)
	require.Equal(t, rpc.Denied, rpc.CodeOf(err))

	stranger := rpctest.NewTrust(t).Dialer(identity.Device, "d")
	_, err = echo.Do(t.Context(), f.client(t, stranger, nil), nil)
	require.ErrorContains(t, err, "not part of this cluster")

	_, err = f.Dialer(identity.Device, "d").Dial(t.Context(), f.address, identity.Meta, nil)
	require.ErrorContains(t, err, "expected a meta server")

	trusting := stranger.Credentials.ClientTLS(identity.Gateway)
	trusting.VerifyConnection, trusting.NextProtos = nil, []string{rpc.Protocol}
	conn, err := tls.Dial("tcp", f.address, trusting)
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Read(make([]byte, 1))
	require.ErrorContains(t, err, "remote error: tls")
}

func TestAnOversizedFrameIsRefusedWithItsReason(t *testing.T) {
	f := start(t)
	config := f.Dialer(identity.Device, "d").Credentials.ClientTLS(identity.Gateway)
	config.NextProtos = []string{rpc.Protocol}
	conn, err := tls.Dial("tcp", f.address, config)
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Write([]byte{0xff, 0xff, 0xff, 0xff, 1, 0, 1, 0, 0, 0, 1})
	require.NoError(t, err)
	answer, _ := io.ReadAll(conn)
	require.Contains(t, string(answer), "over the limit")
}

type mutable struct {
	net.Conn
	muted *atomic.Bool
}

func (m mutable) Write(b []byte) (int, error) {
	if m.muted.Load() {
		return len(b), nil
	}
	return m.Conn.Write(b)
}

func TestSilenceEndsTheConnectionAndTheClientRedials(t *testing.T) {
	f := start(t)
	var muted atomic.Bool
	dialer := f.Dialer(identity.Device, "d")
	dialer.KeepAlive = 300 * time.Millisecond
	dialer.Network = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := rpc.DialTCP(ctx, address)
		return mutable{conn, &muted}, err
	}
	client := f.client(t, dialer, nil)
	_, err := echo.Do(t.Context(), client, nil)
	require.NoError(t, err)
	muted.Store(true)
	_, err = echo.Do(t.Context(), client, nil)
	require.ErrorContains(t, err, "no answer")
	muted.Store(false)
	_, err = echo.Do(t.Context(), client, nil)
	require.NoError(t, err)
}
