package metaclient

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vouch/internal/identity"
	"vouch/internal/meta/tunnel"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

// cuttable is a connection on which nothing arrives once it has met a cut.
type cuttable struct {
	net.Conn
	isCut func() bool
}

func (c cuttable) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err == nil && c.isCut() {
		_, _ = io.Copy(io.Discard, c.Conn)
		return 0, io.EOF
	}
	return n, err
}

func TestADeadDetourIsLeftAtOnceWhenACutMoves(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		names, trust, cluster := []string{"a", "b", "c"}, rpctest.NewTrust(t), &wire.ClusterMap{Version: 1}
		for i, name := range names {
			var mux rpc.Mux
			wire.MetaLocate.Handle(&mux, func(_ context.Context, _ *rpc.Conn, request *wire.LocateRequest) (*wire.LocateReply, error) {
				return &wire.LocateReply{Leader: names[request.Group%3], Term: 1}, nil
			})
			wire.MetaEpoch.Handle(&mux, func(context.Context, *rpc.Conn, *wire.ShardRequest) (*wire.EpochReply, error) {
				return &wire.EpochReply{}, nil
			})
			listener, dialer := rpctest.Listen(t), trust.Dialer(identity.Meta, name)
			tunnel.Offer(&mux, dialer, func() *wire.ClusterMap { return cluster })
			rpctest.Serve(t, listener, dialer.Credentials, &mux)
			cluster.Servers = append(cluster.Servers, &wire.Server{Name: name, Role: string(identity.Meta), Address: listener.Addr().String()})
			cluster.Groups = append(cluster.Groups, &wire.Group{Id: uint32(i), Servers: names})
		}
		cluster.Groups = append(cluster.Groups, &wire.Group{Id: 3, Servers: names})
		var only atomic.Pointer[wire.Server]
		defer only.Store(nil)
		dialer := trust.Dialer(identity.Gateway, "gateway")
		dialer.Network = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := rpctest.Dial(ctx, address)
			return cuttable{conn, func() bool { s := only.Load(); return s != nil && s.Address != address }}, err
		}
		client := New(Config{Dialer: dialer})
		defer client.Close()
		client.Learn(cluster)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()

		for _, reachable := range []*wire.Server{nil, cluster.Servers[1], cluster.Servers[2], cluster.Servers[0], cluster.Servers[2]} {
			only.Store(reachable)
			var callers sync.WaitGroup
			for _, group := range cluster.Groups[1:] {
				callers.Go(func() {
					for range 100 {
						began := time.Now()
						_, err := client.Epoch(ctx, group.Id)
						assert.NoError(t, err)
						assert.Less(t, time.Since(began), 2*time.Second, "through %s", reachable.GetName())
						time.Sleep(50 * time.Millisecond)
					}
				})
			}
			callers.Wait()
		}
	})
}
