package metaclient

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestShardsOnOneConnectionShareAnEcho(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const shards, slow = 5, 3 * time.Second
		var mux rpc.Mux
		var echoes atomic.Int64
		wire.MetaLocate.Handle(&mux, func(context.Context, *rpc.Conn, *wire.LocateRequest) (*wire.LocateReply, error) {
			return &wire.LocateReply{Leader: "a", Term: 1}, nil
		})
		wire.MetaFollow.Handle(&mux, func(ctx context.Context, conn *rpc.Conn, request *wire.FollowRequest) (*wire.Empty, error) {
			assert.NoError(t, wire.MetaEvent.Send(conn, &wire.ShardEvent{Shard: request.Shard, Started: true, Selection: request.Selection}))
			<-ctx.Done()
			return nil, ctx.Err()
		})
		wire.MetaSelect.Handle(&mux, func(context.Context, *rpc.Conn, *wire.SelectRequest) (*wire.Empty, error) {
			echoes.Add(1)
			time.Sleep(slow)
			return &wire.Empty{}, nil
		})
		trust, listener := rpctest.NewTrust(t), rpctest.Listen(t)
		rpctest.Serve(t, listener, trust.Dialer(identity.Meta, "a").Credentials, &mux)
		client := New(Config{Dialer: trust.Dialer(identity.Gateway, "gateway")})
		defer client.Close()
		cluster := &wire.ClusterMap{Version: 1, Servers: []*wire.Server{{Name: "a", Role: string(identity.Meta), Address: listener.Addr().String()}}}
		for shard := range uint32(shards) {
			cluster.Groups = append(cluster.Groups, &wire.Group{Id: shard, Servers: []string{"a"}})
		}
		client.Learn(cluster)
		for shard := range uint32(shards) {
			go func() {
				_ = client.Follow(t.Context(), shard, func() []uint64 { return nil }, func(*wire.ShardEvent) {})
			}()
		}
		for round := range int64(2) {
			time.Sleep(EchoInterval)
			var asking sync.WaitGroup
			for shard := range uint32(shards) {
				asking.Go(func() { assert.GreaterOrEqual(t, client.Echo(shard), slow) })
			}
			asking.Wait()
			require.Equal(t, round+1, echoes.Load())
		}
	})
}
