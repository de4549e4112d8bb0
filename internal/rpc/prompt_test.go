package rpc_test

import (
	"bytes"
	"context"
	"math/rand/v2"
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
