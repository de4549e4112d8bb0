package link_test

import (
	"context"
	"crypto/rand"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/blocktree"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestAGatewayThatCannotJoinPiecesIsSentNone(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		var mux rpc.Mux
		sizes, data := make(chan int, 100), make([]byte, 1<<19)
		wire.GatewayPut.Handle(&mux, func(_ context.Context, conn *rpc.Conn, request *wire.PutBlockRequest) (*wire.Empty, error) {
			if sizes <- len(request.Blocks[0].Data); len(sizes) > 1 {
				return &wire.Empty{}, nil
			}
			time.Sleep(5 * time.Second)
			conn.Close()
			return &wire.Empty{}, nil
		})
		wire.GatewayMissing.Handle(&mux, func(_ context.Context, _ *rpc.Conn, request *wire.MissingRequest) (*wire.MissingReply, error) {
			return &wire.MissingReply{Hashes: request.Hashes}, nil
		})
		rand.Read(data)
		request := &wire.PutBlockRequest{Folder: folder, Blocks: []*wire.Block{blockcodec.Encode(wire.Sum(data), data)}}
		require.NoError(t, start(t, &mux).client.Put(t.Context(), request))
		require.Len(t, sizes, 2)
		require.Equal(t, []int{len(data), len(data)}, []int{<-sizes, <-sizes})
	})
}

func TestOnlyALostConnectionHasBlocksGoInPieces(t *testing.T) {
	for name, test := range map[string]struct {
		narrow, drops bool
		puts          int32
	}{
		"slow servers":                   {puts: 2},
		"slow servers and a narrow link": {narrow: true, puts: 2},
		"a drop":                         {drops: true, puts: 5},
		"a drop on a narrow link":        {narrow: true, drops: true, puts: 5},
	} {
		t.Run(name, func(t *testing.T) {
			rpctest.Simulate(t, func(t *testing.T) {
				var mux rpc.Mux
				var puts atomic.Int32
				wire.GatewayPut.Handle(&mux, func(_ context.Context, conn *rpc.Conn, _ *wire.PutBlockRequest) (*wire.Empty, error) {
					if puts.Add(1) > 1 {
						return &wire.Empty{}, nil
					}
					if time.Sleep(5 * time.Second); test.drops {
						conn.Close()
					}
					return nil, context.DeadlineExceeded
				})
				wire.GatewayMissing.Handle(&mux, func(_ context.Context, _ *rpc.Conn, request *wire.MissingRequest) (*wire.MissingReply, error) {
					return &wire.MissingReply{Hashes: request.Hashes}, nil
				})
				wire.GatewayPutSplice.Handle(&mux, func(context.Context, *rpc.Conn, *wire.PutSpliceRequest) (*wire.Empty, error) {
					return &wire.Empty{}, nil
				})
				client, data := start(t, &mux).client, make([]byte, 1<<19)
				client.KeepNarrow(test.narrow)
				rand.Read(data)
				require.NoError(t, client.Put(t.Context(), &wire.PutBlockRequest{Folder: folder, Blocks: []*wire.Block{blockcodec.Encode(wire.Sum(data), data)}}))
				require.Equal(t, test.puts, puts.Load())
			})
		})
	}
}

func TestABlockComesOverALinkThatNeverCarriesOneWhole(t *testing.T) {
	for name, test := range map[string]struct{ drops, wholes, parts int32 }{
		"one outage":        {drops: 1, wholes: 2},
		"it keeps dropping": {drops: 1000, wholes: 2, parts: 64},
	} {
		t.Run(name, func(t *testing.T) {
			rpctest.Simulate(t, func(t *testing.T) {
				var mux rpc.Mux
				var wholes, asked, parts atomic.Int32
				data := make([]byte, wire.BlockSize)
				rand.Read(data)
				hash, tree := wire.Sum(data), blocktree.Of(data)
				wire.GatewayGet.Handle(&mux, func(_ context.Context, conn *rpc.Conn, _ *wire.GetBlockRequest) (*wire.Block, error) {
					if wholes.Add(1) <= test.drops {
						time.Sleep(5 * time.Second)
						conn.Close()
					}
					return &wire.Block{Hash: hash[:], Data: data}, nil
				})
				wire.GatewayGetPart.Handle(&mux, func(ctx context.Context, conn *rpc.Conn, r *wire.PartRequest) (*wire.Part, error) {
					if n := asked.Add(1); n%20 == 0 {
						time.Sleep(time.Second / 2)
						conn.Close()
						return nil, context.Canceled
					}
					parts.Add(1)
					time.Sleep(time.Second)
					return &wire.Part{Data: data[r.Offset:][:r.Length], Proof: tree.Prove(r)}, nil
				})
				client := start(t, &mux).client
				var block *wire.Block
				for tries := 0; block == nil && tries < 20; tries++ { // A long outage ends a call.
					ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second)
					block, _ = client.Get(ctx, &wire.GetBlockRequest{Folder: folder, Hash: hash[:], Size: wire.BlockSize}, wire.BlockSize)
					cancel()
				}
				require.NotNil(t, block)
				require.Equal(t, hash, wire.Sum(block.Data))
				require.LessOrEqual(t, wholes.Load(), test.wholes+1)
				require.LessOrEqual(t, parts.Load(), 2*test.parts)
			})
		})
	}
}
