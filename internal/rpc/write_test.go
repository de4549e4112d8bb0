package rpc_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

// cramped is a socket that is often too full to take all of a hasty write.
type cramped struct {
	net.Conn
	cut *atomic.Int64
}

func (c cramped) WriteAtOnce(b []byte) int {
	n, _ := c.Write(b[:min(len(b), rand.N(2*len(b)))])
	if n < len(b) {
		c.cut.Add(1)
	}
	return n
}

func TestAFrameThatDoesNotFitAtOnceArrivesWhole(t *testing.T) {
	f := start(t)
	var cut atomic.Int64
	dialer := f.Dialer(identity.Device, "d")
	dialer.Network = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := rpc.DialTCP(ctx, address)
		return cramped{conn, &cut}, err
	}
	client := f.client(t, dialer, nil)
	for round := 0; cut.Load() < 50; round++ {
		require.Less(t, round, 2000, "nothing is written promptly")
		time.Sleep(2 * time.Millisecond)
		var calls errgroup.Group
		for i := range 1 + round%3 {
			calls.Go(func() error {
				data := bytes.Repeat([]byte{byte(i)}, rand.N(60_000))
				reply, err := echo.Do(t.Context(), client, &wire.Block{Data: data})
				if err == nil && !bytes.Equal(data, reply.Data) {
					t.Error("a call's bytes changed")
				}
				return err
			})
		}
		require.NoError(t, calls.Wait())
	}
}

func TestAPushNeverWaitsForAPeerThatDoesNotRead(t *testing.T) {
	push := rpc.NewPush[wire.Block](7, "blocks", identity.Device)
	resume, received := make(chan struct{}), make(chan byte, 1000)
	var mux rpc.Mux
	push.Handle(&mux, func(_ *rpc.Conn, block *wire.Block) {
		<-resume
		received <- block.Data[len(block.Data)-1]
	})
	trust, listener := rpctest.NewTrust(t), rpctest.Listen(t)
	rpctest.Serve(t, listener, trust.Dialer(identity.Gateway, "g").Credentials, &mux)
	dialer := trust.Dialer(identity.Device, "d")
	dialer.KeepAlive = time.Hour
	conn, err := dialer.Dial(t.Context(), listener.Addr().String(), identity.Gateway, nil)
	require.NoError(t, err)
	defer conn.Close()
	sent := 0
	for ; conn.Backlog() < 1<<20; sent++ {
		time.Sleep(2 * time.Millisecond)
		require.NoError(t, push.Send(conn, &wire.Block{Data: bytes.Repeat([]byte{byte(sent)}, 60_000)}))
	}
	close(resume)
	for i := range sent {
		require.Equal(t, byte(i), <-received)
	}
}

// accepted serves a gateway, and returns its end of each connection.
func accepted(t *testing.T) (rpctest.Trust, string, <-chan *rpc.Conn) {
	trust, listener, conns := rpctest.NewTrust(t), rpctest.Listen(t), make(chan *rpc.Conn, 1)
	mux := &rpc.Mux{Accept: func(conn *rpc.Conn) error { conns <- conn; return nil }}
	stall.Handle(mux, func(ctx context.Context, _ *rpc.Conn, _ *wire.Empty) (*wire.Empty, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	rpctest.Serve(t, listener, trust.Dialer(identity.Gateway, "g").Credentials, mux)
	return trust, listener.Addr().String(), conns
}

func TestSharedFramesReachEveryMemberWholeAndInOrderPastStalledOnes(t *testing.T) {
	const members, stalled, updates = 40, 34, 60
	push := rpc.NewPush[wire.Update](8, "update", identity.Gateway)
	content := make([]byte, 1<<20)
	for i := range content {
		content[i] = byte(rand.Int())
	}
	blocksOf := func(i uint64) []*wire.Block {
		return []*wire.Block{{Data: content[i : i+i*i*i]}, {}, {Data: content[:i%3*70_000]}}[:i%4]
	}
	trust, address, conns := accepted(t)
	resume, done := make(chan struct{}), make(chan struct{}, members)
	var ends []*rpc.Conn
	for member := range members {
		var mux rpc.Mux
		var next uint64
		push.Handle(&mux, func(_ *rpc.Conn, update *wire.Update) {
			if member < stalled {
				<-resume
			}
			assert.True(t, proto.Equal(update, &wire.Update{Folder: next, Blocks: blocksOf(next)}), "update %d", next)
			if next++; next == updates {
				done <- struct{}{}
			}
		})
		dialer := trust.Dialer(identity.Device, "d")
		dialer.KeepAlive = time.Hour
		conn, err := dialer.Dial(t.Context(), address, identity.Gateway, &mux)
		require.NoError(t, err)
		defer conn.Close()
		ends = append(ends, <-conns)
	}
	for i := range uint64(updates) {
		frame, err := push.Encode(&wire.Update{Folder: i, Blocks: blocksOf(i)})
		require.NoError(t, err)
		for _, end := range ends {
			require.NoError(t, end.Send(frame))
		}
	}
	for member := range members {
		if member == members-stalled {
			close(resume)
		}
		<-done
	}
}
