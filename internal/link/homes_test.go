package link_test

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/link"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func welcome(restored uint64, folders ...uint64) *wire.Welcome {
	w := &wire.Welcome{}
	for _, id := range folders {
		w.Grants = append(w.Grants, &wire.Grant{Folder: &wire.Folder{Id: id, Name: "f"}, Restored: restored})
	}
	return w
}

// startAtHome has a device follow the folder on an extra connection, and another on its main one.
func startAtHome(t *testing.T) (s *script, main *rpc.Conn, home asking) {
	const other = folder + 1
	s = &script{asked: make(chan asking, 100), updates: make(chan *wire.Update, 100)}
	trust, listeners := rpctest.NewTrust(t), []net.Listener{rpctest.Listen(t), rpctest.Listen(t)}
	homes := &wire.Homes{Addresses: map[uint64]string{other: listeners[0].Addr().String(), folder: listeners[1].Addr().String()}}
	var mux rpc.Mux
	mains := make(chan *rpc.Conn, 100)
	wire.GatewayHello.Handle(&mux, func(_ context.Context, conn *rpc.Conn, hello *wire.HelloRequest) (*wire.Empty, error) {
		if !hello.Extra {
			mains <- conn
			_ = wire.DeviceHomes.Send(conn, homes)
		}
		return nil, wire.DeviceWelcome.Send(conn, welcome(0, folder, other))
	})
	wire.GatewayOthers.Handle(&mux, func(*rpc.Conn, *wire.Gateways) {})
	wire.GatewaySubscribe.Handle(&mux, func(conn *rpc.Conn, request *wire.SubscribeRequest) {
		for _, wanted := range request.Subscriptions {
			if wanted.Folder == folder {
				s.asked <- asking{conn, wanted.After.GetSeq()}
			}
		}
	})
	for _, listener := range listeners {
		rpctest.Serve(t, listener, trust.Dialer(identity.Gateway, "g").Credentials, &mux)
	}
	s.client = link.New(link.Config{
		Gateways: []string{homes.Addresses[other]}, Dialer: trust.Dialer(identity.Device, "d"),
		Logger: slog.New(slog.DiscardHandler), OnUpdate: func(u *wire.Update) { s.updates <- u },
	})
	s.client.Subscribe(folder, nil)
	s.client.Subscribe(other, nil)
	var running sync.WaitGroup
	running.Go(func() { s.client.Run(t.Context()) })
	t.Cleanup(running.Wait)
	for main, home = <-mains, <-s.asked; home.conn == main; {
		home = <-s.asked
	}
	home.send(t, update(1, 2))
	s.expect(t, 1, 2)
	return s, main, home
}

// nextAskedOf skips what was asked before the first two revisions came.
func (s *script) nextAskedOf(t *testing.T, conn *rpc.Conn) asking {
	asked := <-s.asked
	for asked.after == 0 {
		asked = <-s.asked
	}
	require.Same(t, conn, asked.conn)
	require.EqualValues(t, 2, asked.after)
	return asked
}

func TestAFolderIsFollowedOnlyAtAHomeThatKnowsOfTheSameRestore(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		s, main, home := startAtHome(t)
		require.NoError(t, wire.DeviceWelcome.Send(home.conn, welcome(1, folder)))
		home.send(t, update(3, 3))
		s.nextAskedOf(t, main)
		require.NoError(t, wire.DeviceWelcome.Send(main, welcome(1, folder)))
		s.nextAskedOf(t, home.conn).send(t, update(3, 4))
		s.expect(t, 3, 4)
	})
}

func TestAFolderFallsBackOnTheMainConnectionFromItsCursor(t *testing.T) {
	for name, fail := range map[string]func(*rpc.Conn){
		"closed":        (*rpc.Conn).Close,
		"failing":       func(conn *rpc.Conn) { _ = wire.DeviceMove.Send(conn, &wire.MoveAdvice{}) },
		"without grant": func(conn *rpc.Conn) { _ = wire.DeviceWelcome.Send(conn, welcome(0, folder+1)) },
	} {
		t.Run(name, func(t *testing.T) {
			rpctest.Simulate(t, func(t *testing.T) {
				s, main, home := startAtHome(t)
				fail(home.conn)
				s.nextAskedOf(t, main).send(t, update(3, 3))
				s.expect(t, 3)
			})
		})
	}
}

func TestALateCommitFollowsItsFolderHome(t *testing.T) {
	commit := func(ctx context.Context, client *link.Client) (err error) {
		for i := 0; i < 2 && err == nil; i++ { // The first learns whether the folder is busy.
			_, err = client.SendCommit(ctx, &wire.CommitRequest{Folder: folder})
		}
		return err
	}
	t.Run("offered", func(t *testing.T) { followHome(t, true, commit) })
	t.Run("sent", func(t *testing.T) { followHome(t, false, commit) })
}

func TestALateFetchFollowsItsFolderHome(t *testing.T) {
	followHome(t, false, func(ctx context.Context, client *link.Client) error {
		_, err := client.Get(ctx, &wire.GetBlockRequest{Folder: folder}, 1000)
		return err
	})
}

func followHome(t *testing.T, busy bool, call func(context.Context, *link.Client) error) {
	rpctest.Simulate(t, func(t *testing.T) {
		trust, listeners := rpctest.NewTrust(t), []net.Listener{rpctest.Listen(t), rpctest.Listen(t)}
		advise := func(conn *rpc.Conn, home int) {
			_ = wire.DeviceHomes.Send(conn, &wire.Homes{Addresses: map[uint64]string{folder: listeners[home].Addr().String()}})
		}
		for i, listener := range listeners {
			var mux rpc.Mux
			wire.GatewayHello.Handle(&mux, func(_ context.Context, conn *rpc.Conn, _ *wire.HelloRequest) (*wire.Empty, error) {
				advise(conn, i)
				return nil, wire.DeviceWelcome.Send(conn, welcome(0, folder))
			})
			wire.GatewayOthers.Handle(&mux, func(*rpc.Conn, *wire.Gateways) {})
			wire.GatewaySubscribe.Handle(&mux, func(*rpc.Conn, *wire.SubscribeRequest) {})
			wire.GatewayOffer.Handle(&mux, func(conn *rpc.Conn, _ *wire.Offer) {
				if i == 0 {
					advise(conn, 1)
				} else {
					_ = wire.DeviceTurn.Send(conn, &wire.Turn{Folder: folder})
				}
			})
			wire.GatewayCommit.Handle(&mux, func(ctx context.Context, conn *rpc.Conn, _ *wire.CommitRequest) (*wire.CommitReply, error) {
				if i == 0 && !busy {
					advise(conn, 1)
					<-ctx.Done()
				}
				return &wire.CommitReply{Busy: busy}, ctx.Err()
			})
			wire.GatewayGet.Handle(&mux, func(ctx context.Context, conn *rpc.Conn, _ *wire.GetBlockRequest) (*wire.Block, error) {
				if i == 0 {
					advise(conn, 1)
					<-ctx.Done()
				}
				return &wire.Block{}, ctx.Err()
			})
			rpctest.Serve(t, listener, trust.Dialer(identity.Gateway, "g").Credentials, &mux)
		}
		client := link.New(link.Config{Gateways: []string{listeners[0].Addr().String()}, Dialer: trust.Dialer(identity.Device, "d"), Logger: slog.New(slog.DiscardHandler)})
		client.Subscribe(folder, nil)
		var running sync.WaitGroup
		running.Go(func() { client.Run(t.Context()) })
		t.Cleanup(running.Wait)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		require.NoError(t, call(ctx, client))
	})
}

// rehome names a new home for the folder, and returns a channel that is closed once that is dialled.
func rehome(t *testing.T, main *rpc.Conn) <-chan struct{} {
	next, dialled := rpctest.Listen(t), make(chan struct{})
	go func() {
		if conn, err := next.Accept(); err == nil {
			close(dialled)
			conn.Close()
		}
	}()
	require.NoError(t, wire.DeviceHomes.Send(main, &wire.Homes{Addresses: map[uint64]string{folder: next.Addr().String()}}))
	return dialled
}

func within(patience time.Duration, done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	case <-time.After(patience):
		return false
	}
}

func TestAQuietFolderFollowsNewAdviceOnceItIsInUse(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		s, main, home := startAtHome(t)
		dialled := rehome(t, main)
		for seq := uint64(3); seq <= 5; seq++ {
			require.False(t, within(time.Millisecond, dialled), "its own moment falls in these 3 ms once in 100,000 runs")
			home.send(t, update(seq, seq))
			s.expect(t, seq)
		}
		require.True(t, within(time.Millisecond, dialled))
	})
}

func TestAnIdleFolderFollowsNewAdviceInTheEnd(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		_, main, _ := startAtHome(t)
		require.True(t, within(5*time.Minute+time.Second, rehome(t, main)))
	})
}
