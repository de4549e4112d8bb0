package metaclient

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestAClusterThatIsSlowEverywhereIsNotFloodedWithQuestions(t *testing.T) {
	const servers, lasts = 12, 3 * time.Second
	trust, cluster := rpctest.NewTrust(t), &wire.ClusterMap{Version: 1}
	var questions, tunnels atomic.Int64
	var mux rpc.Mux
	wire.MetaLocate.Handle(&mux, func(ctx context.Context, _ *rpc.Conn, request *wire.LocateRequest) (*wire.LocateReply, error) {
		if request.MapVersion != math.MaxUint64 { // A race's own question.
			questions.Add(1)
		}
		<-ctx.Done()
		return nil, ctx.Err()
	})
	wire.MetaEpoch.Handle(&mux, func(ctx context.Context, _ *rpc.Conn, _ *wire.ShardRequest) (*wire.EpochReply, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	wire.MetaTunnel.Handle(&mux, func(context.Context, *rpc.Conn, *wire.TunnelRequest) (*wire.Empty, error) {
		tunnels.Add(1)
		return nil, rpc.Errorf(rpc.Unavailable, "too busy")
	})
	for i := range servers {
		name, listener := fmt.Sprint("meta", i), rpctest.Listen(t)
		rpctest.Serve(t, listener, trust.Dialer(identity.Meta, name).Credentials, &mux)
		cluster.Servers = append(cluster.Servers, &wire.Server{Name: name, Role: string(identity.Meta), Address: listener.Addr().String()})
	}
	cluster.Groups = []*wire.Group{{Id: 1, Servers: []string{"meta0", "meta1", "meta2"}}}
	client := New(Config{Dialer: trust.Dialer(identity.Gateway, "gateway1")})
	defer client.Close()
	client.Learn(cluster)
	client.group(1).hear("meta0", 1)

	began := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), lasts)
	defer cancel()
	_, err := client.Epoch(ctx, 1)
	require.Error(t, err)
	require.Eventually(t, func() bool { return questions.Load() > 0 }, time.Minute, time.Millisecond)
	asked := questions.Load()
	require.LessOrEqual(t, asked, servers*int64(1+time.Since(began)/locateTimeout), "one question at a time to each")
	require.Zero(t, tunnels.Load(), "no server answered, so none was worth going through")
}
