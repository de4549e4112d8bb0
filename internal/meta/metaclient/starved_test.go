package metaclient

import (
	"context"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/testbed/apart"
	"vouch/internal/wire"
)

func TestMain(m *testing.M) { os.Exit(apart.Run(m)) }

// starved is a connection whose process gets to each piece that arrives only after a delay.
func starved(conn net.Conn, delay time.Duration) net.Conn {
	type piece struct {
		data []byte
		due  time.Time
	}
	near, far := net.Pipe()
	pieces := make(chan piece, 1000)
	go func() {
		defer conn.Close()
		_, _ = io.Copy(conn, far)
	}()
	go func() {
		defer close(pieces)
		for data := make([]byte, 4096); ; {
			n, err := conn.Read(data)
			if err != nil {
				return
			}
			pieces <- piece{slices.Clone(data[:n]), time.Now().Add(delay)}
		}
	}()
	go func() {
		defer far.Close()
		for p := range pieces {
			time.Sleep(time.Until(p.due))
			_, _ = far.Write(p.data)
		}
	}()
	return near
}

func TestAStarvedClientKeepsItsConnectionsAndGetsItsAnswers(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 900 * time.Millisecond, 3500 * time.Millisecond} {
		rpctest.Simulate(t, func(t *testing.T) {
			trust, cluster := rpctest.NewTrust(t), &wire.ClusterMap{Version: 1, Groups: []*wire.Group{{Id: 1, Servers: []string{"a", "b", "c"}}}}
			var mux rpc.Mux
			wire.MetaLocate.Handle(&mux, func(context.Context, *rpc.Conn, *wire.LocateRequest) (*wire.LocateReply, error) {
				return &wire.LocateReply{Leader: "a", Term: 1}, nil
			})
			wire.MetaEpoch.Handle(&mux, func(context.Context, *rpc.Conn, *wire.ShardRequest) (*wire.EpochReply, error) {
				return &wire.EpochReply{}, nil
			})
			for _, name := range cluster.Groups[0].Servers {
				listener := rpctest.Listen(t)
				rpctest.Serve(t, listener, trust.Dialer(identity.Meta, name).Credentials, &mux)
				cluster.Servers = append(cluster.Servers, &wire.Server{Name: name, Role: string(identity.Meta), Address: listener.Addr().String()})
			}
			var dials atomic.Int64
			dialer := trust.Dialer(identity.Gateway, "gateway")
			dialer.Network = func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := rpctest.Dial(ctx, address)
				if dials.Add(1); err != nil {
					return nil, err
				}
				return starved(conn, delay), nil
			}
			client := New(Config{Dialer: dialer})
			defer client.Close()
			client.Learn(cluster)

			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			for range 20 {
				_, err := client.Epoch(ctx, 1)
				require.NoError(t, err, delay)
			}
			require.EqualValues(t, 4, dials.Load(), "one for each server, and one for the calls, at %v", delay)
		})
	}
}
