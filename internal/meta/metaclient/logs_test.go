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

func TestACrowdCatchesUpInFewCallsBesideAStuckShardAndADamagedFolder(t *testing.T) {
	const crowd, folders, fit = 2000, 100, 60
	damaged, stuck := wire.FolderID(1, folders+1), wire.FolderID(2, 1)
	for release, most := range map[string]int64{"this": crowd / 20, "the seventh": crowd + 1} {
		t.Run(release, func(t *testing.T) {
			rpctest.Simulate(t, func(t *testing.T) {
				var mux rpc.Mux
				var calls atomic.Int64
				read := func(ctx context.Context, request *wire.LogRequest) (*wire.LogReply, error) {
					if request.Folder == stuck {
						<-ctx.Done()
					}
					if request.Folder == damaged || ctx.Err() != nil {
						return nil, rpc.Errorf(rpc.Corrupt, "a revision is lost")
					}
					return &wire.LogReply{Revisions: []*wire.Revision{{File: request.Folder, Seq: request.After.GetSeq() + 1}}}, nil
				}
				count := func(request *wire.LogRequest) {
					if time.Sleep(5 * time.Millisecond); request.Folder != stuck {
						calls.Add(1)
					}
				}
				wire.MetaLocate.Handle(&mux, func(context.Context, *rpc.Conn, *wire.LocateRequest) (*wire.LocateReply, error) {
					return &wire.LocateReply{Leader: "a", Term: 1}, nil
				})
				wire.MetaLog.Handle(&mux, func(ctx context.Context, _ *rpc.Conn, request *wire.LogRequest) (*wire.LogReply, error) {
					count(request)
					return read(ctx, request)
				})
				if release == "this" {
					wire.MetaLogs.Handle(&mux, func(ctx context.Context, _ *rpc.Conn, request *wire.LogsRequest) (*wire.LogsReply, error) {
						count(request.All[0])
						all := &wire.LogsReply{}
						for _, one := range request.All[:min(len(request.All), fit)] {
							reply, err := read(ctx, one)
							if all.Failed = err != nil; all.Failed {
								break
							}
							all.Replies = append(all.Replies, reply)
						}
						return all, nil
					})
				}
				trust, listener := rpctest.NewTrust(t), rpctest.Listen(t)
				rpctest.Serve(t, listener, trust.Dialer(identity.Meta, "a").Credentials, &mux)
				client := New(Config{Dialer: trust.Dialer(identity.Gateway, "gateway")})
				defer client.Close()
				client.Learn(&wire.ClusterMap{
					Version: 1, Groups: []*wire.Group{{Id: 1, Servers: []string{"a"}}, {Id: 2, Servers: []string{"a"}}},
					Servers: []*wire.Server{{Name: "a", Role: string(identity.Meta), Address: listener.Addr().String()}},
				})

				for range 100 {
					go func() { _, _ = client.CatchUp(t.Context(), &wire.LogRequest{Folder: stuck}) }()
				}
				time.Sleep(time.Second)
				var asking sync.WaitGroup
				asking.Go(func() {
					_, err := client.CatchUp(t.Context(), &wire.LogRequest{Folder: damaged})
					assert.Equal(t, rpc.Corrupt, rpc.CodeOf(err))
				})
				for i := range uint32(crowd) {
					asking.Go(func() {
						request := &wire.LogRequest{Folder: wire.FolderID(1, 1+i%folders), After: &wire.Cursor{Seq: uint64(i % 3)}}
						reply, err := client.CatchUp(t.Context(), request)
						if assert.NoError(t, err) {
							assert.Equal(t, request.Folder, reply.Revisions[0].File)
							assert.Equal(t, request.After.Seq+1, reply.Revisions[0].Seq)
						}
					})
				}
				asking.Wait()
				require.LessOrEqual(t, calls.Load(), most)
			})
		})
	}
}
