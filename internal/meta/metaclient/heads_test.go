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

func TestACrowdSharesItsQuestionsAndGetsNoOldHead(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const crowd = 2000
		var mux rpc.Mux
		var calls, commits atomic.Uint64
		wire.MetaLocate.Handle(&mux, func(context.Context, *rpc.Conn, *wire.LocateRequest) (*wire.LocateReply, error) {
			return &wire.LocateReply{Leader: "a", Term: 1}, nil
		})
		wire.MetaHeads.Handle(&mux, func(_ context.Context, _ *rpc.Conn, request *wire.HeadsRequest) (*wire.HeadsReply, error) {
			calls.Add(1)
			reply := &wire.HeadsReply{}
			for _, folder := range request.Folders {
				reply.Heads = append(reply.Heads, &wire.Cursor{Seq: commits.Load(), TimeNs: int64(folder)})
				reply.NoteLocks(folder, &wire.LockSummary{})
			}
			time.Sleep(5 * time.Millisecond)
			return reply, nil
		})
		trust, listener := rpctest.NewTrust(t), rpctest.Listen(t)
		rpctest.Serve(t, listener, trust.Dialer(identity.Meta, "a").Credentials, &mux)
		client := New(Config{Dialer: trust.Dialer(identity.Gateway, "gateway")})
		defer client.Close()
		client.Learn(&wire.ClusterMap{
			Version: 1, Groups: []*wire.Group{{Id: 1, Servers: []string{"a"}}, {Id: 2, Servers: []string{"a"}}},
			Servers: []*wire.Server{{Name: "a", Role: string(identity.Meta), Address: listener.Addr().String()}},
		})

		var asking sync.WaitGroup
		for i := range uint32(crowd) {
			asking.Go(func() {
				folders, acknowledged := []uint64{wire.FolderID(1, 1+i), wire.FolderID(2, 1+i%7), wire.FolderID(1, 1+i)}, commits.Add(1)
				reply, err := client.Heads(t.Context(), &wire.HeadsRequest{Folders: folders})
				assert.NoError(t, err)
				assert.Len(t, reply.GetLocks(), 2)
				for n, head := range reply.GetHeads() {
					assert.EqualValues(t, folders[n], head.TimeNs)
					assert.GreaterOrEqual(t, head.Seq, acknowledged)
				}
			})
			time.Sleep(100 * time.Microsecond)
		}
		asking.Wait()
		require.Less(t, calls.Load(), uint64(crowd/20))
	})
}
