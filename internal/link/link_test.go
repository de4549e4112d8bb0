package link_test

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/identity"
	"vouch/internal/link"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

const folder = 7

// script is a gateway that a test speaks for. The real one is tested with the link in package gateway.
type script struct {
	client  *link.Client
	asked   chan asking
	updates chan *wire.Update
}

type asking struct {
	conn  *rpc.Conn
	after uint64
}

func start(t *testing.T, mux *rpc.Mux) *script {
	s := &script{asked: make(chan asking, 100), updates: make(chan *wire.Update, 100)}
	wire.GatewayHello.Handle(mux, func(_ context.Context, conn *rpc.Conn, _ *wire.HelloRequest) (*wire.Empty, error) {
		return nil, wire.DeviceWelcome.Send(conn, &wire.Welcome{Grants: []*wire.Grant{{Folder: &wire.Folder{Id: folder, Name: "f"}}}})
	})
	wire.GatewaySubscribe.Handle(mux, func(conn *rpc.Conn, request *wire.SubscribeRequest) {
		s.asked <- asking{conn, request.Subscriptions[0].After.GetSeq()}
	})
	trust, listener := rpctest.NewTrust(t), rpctest.Listen(t)
	rpctest.Serve(t, listener, trust.Dialer(identity.Gateway, "g").Credentials, mux)
	s.client = link.New(link.Config{
		Gateways: []string{listener.Addr().String()}, Dialer: trust.Dialer(identity.Device, "d"),
		Logger: slog.New(slog.DiscardHandler), OnUpdate: func(u *wire.Update) { s.updates <- u },
	})
	s.client.Subscribe(folder, nil)
	var running sync.WaitGroup
	running.Go(func() { s.client.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return s
}

func id(seq uint64) []byte {
	if seq == 0 {
		return nil
	}
	return append(make([]byte, wire.IDSize-1), byte(seq))
}

func update(first, last uint64) *wire.Update {
	u := &wire.Update{Folder: folder, After: &wire.Cursor{Seq: first - 1, Revision: id(first - 1)}}
	for seq := first; seq <= last; seq++ {
		u.Revisions = append(u.Revisions, &wire.Revision{Seq: seq, Id: id(seq), File: 2, Place: &wire.Place{Directory: 1, Name: []byte("a")}})
	}
	return u
}

func (a asking) send(t *testing.T, updates ...*wire.Update) {
	for _, u := range updates {
		require.NoError(t, wire.DeviceUpdate.Send(a.conn, u))
	}
}

func (s *script) expect(t *testing.T, seqs ...uint64) {
	t.Helper()
	var got []uint64
	for len(got) < len(seqs) {
		for _, revision := range (<-s.updates).Revisions {
			got = append(got, revision.Seq)
		}
	}
	require.Equal(t, seqs, got)
}

func TestRepeatsAreSkippedAndGapsAreAskedFor(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		s := start(t, &rpc.Mux{})
		(<-s.asked).send(t, update(1, 2), update(1, 1), update(2, 3), update(5, 5))
		again := <-s.asked
		require.EqualValues(t, 3, again.after)
		again.send(t, update(4, 5))
		s.expect(t, 1, 2, 3, 4, 5)

		forked := update(6, 6)
		forked.After.Revision = id(99)
		again.send(t, forked)
		require.EqualValues(t, 5, (<-s.asked).after)
		require.Empty(t, s.updates)
	})
}

func TestABadRevisionIsNeverDelivered(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		s := start(t, &rpc.Mux{})
		for _, spoil := range []func(*wire.Update){
			func(u *wire.Update) { u.Revisions[1].Place.Name = []byte("..") },
			func(u *wire.Update) { u.Revisions[1].Place = nil },
			func(u *wire.Update) { u.Revisions[1].Content = &wire.Content{Size: 1} },
			func(u *wire.Update) { u.Revisions[1].Seq = 3 },
			func(u *wire.Update) { u.Blocks = []*wire.Block{{Hash: []byte("short")}} },
		} {
			bad := update(1, 2)
			spoil(bad)
			(<-s.asked).send(t, bad)
		}
		(<-s.asked).send(t, update(1, 1))
		s.expect(t, 1)
	})
}

func TestOnlyMatchingBytesAreFetched(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		good, other := []byte("good"), []byte("other")
		hash := wire.Sum(good)
		answers := []*wire.Block{{Hash: hash[:], Data: other}, blockcodec.Encode(wire.Sum(other), other), {Hash: hash[:], Data: good}}
		var mux rpc.Mux
		var gets atomic.Int32
		wire.GatewayGet.Handle(&mux, func(context.Context, *rpc.Conn, *wire.GetBlockRequest) (*wire.Block, error) {
			return answers[gets.Add(1)-1], nil
		})
		s := start(t, &mux)
		got, err := s.client.Fetch(t.Context(), folder, hash, len(good))
		require.NoError(t, err)
		require.Equal(t, good, got)
	})
}

func TestARetryTimeIsObeyed(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const wait = 300 * time.Millisecond
		var mux rpc.Mux
		arrivals := make(chan time.Time, 2)
		wire.GatewayHeads.Handle(&mux, func(context.Context, *rpc.Conn, *wire.HeadsRequest) (*wire.HeadsReply, error) {
			if arrivals <- time.Now(); len(arrivals) == 1 {
				return nil, &rpc.Error{Code: rpc.Overloaded, RetryAfter: wait}
			}
			return nil, nil
		})
		_, err := start(t, &mux).client.Heads(t.Context(), nil)
		require.NoError(t, err)
		first := <-arrivals
		require.GreaterOrEqual(t, (<-arrivals).Sub(first), wait)
	})
}

func TestAGatewayThatWasDownIsTriedAgainWhileAnotherHangs(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		trust, listener := rpctest.NewTrust(t), rpctest.Listen(t)
		var mux rpc.Mux
		wire.GatewayHello.Handle(&mux, func(context.Context, *rpc.Conn, *wire.HelloRequest) (*wire.Empty, error) { return nil, nil })
		rpctest.Serve(t, listener, trust.Dialer(identity.Gateway, "g").Credentials, &mux)
		var refusals, hangs atomic.Int32
		dialer := trust.Dialer(identity.Device, "d")
		dialer.Network = func(ctx context.Context, address string) (net.Conn, error) {
			if address == "paused" {
				hangs.Add(1)
				<-ctx.Done()
				return nil, ctx.Err()
			}
			if refusals.Add(1) <= 2 {
				return nil, net.ErrClosed
			}
			return rpctest.Dial(ctx, address)
		}
		client := link.New(link.Config{Gateways: []string{"paused", listener.Addr().String()}, Dialer: dialer, Logger: slog.New(slog.DiscardHandler)})
		var running sync.WaitGroup
		running.Go(func() { client.Run(t.Context()) })
		t.Cleanup(running.Wait)
		require.Eventually(t, func() bool { return client.Status().Connected }, time.Minute, 10*time.Millisecond)
		require.EqualValues(t, 1, hangs.Load(), "it waited for the paused one to time out")
	})
}
