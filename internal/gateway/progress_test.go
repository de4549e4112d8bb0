package gateway_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/blocks/blockclient"
	"vouch/internal/collect"
	"vouch/internal/gateway"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func (c *cluster) blockServers() *blockclient.Client {
	cluster, err := c.admin.FetchMap(c.ctx)
	require.NoError(c.t, err)
	client := blockclient.New(blockclient.Config{Dialer: c.Dialer(identity.Admin, "admin"), Map: func() *wire.ClusterMap { return cluster }})
	c.t.Cleanup(client.Close)
	return client
}

func (c *cluster) collect(blocks *blockclient.Client, grace time.Duration) {
	_, err := collect.Collector{Meta: c.admin, Blocks: blocks}.Whole(c.ctx, grace)
	require.NoError(c.t, err)
}

func (c *cluster) stores(blocks *blockclient.Client, hash wire.Hash) bool {
	missing, err := blocks.Present(c.ctx, c.folder, 0, []wire.Hash{hash})
	return err == nil && len(missing) == 0
}

func TestACommitOutlivesTheCollectionOfItsOwnBlocks(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startGateways(t, 1, gateway.Limits{})
		writer, blocks := c.join("writer", wire.Permission_WRITE, 0), c.blockServers()
		writer.save(random(10))
		data := random(1000)
		op, hash := writer.create(data), wire.Sum(data)
		c.gateways[0].upstream.stall(func(address string) bool {
			return slices.ContainsFunc(c.servers, func(s *wire.Server) bool { return s.Address == address && s.Role == "meta" })
		})
		var reply *wire.CommitReply
		var err error
		var committing sync.WaitGroup
		committing.Go(func() {
			reply, err = writer.SendCommit(c.ctx, &wire.CommitRequest{Folder: c.folder, Ops: []*wire.Op{op}, Blocks: []*wire.Block{blockcodec.Encode(hash, data)}})
		})
		for end := time.Now().Add(2 * time.Second); !c.stores(blocks, hash) && time.Now().Before(end); { // It may have been refused first.
			time.Sleep(time.Millisecond)
		}
		c.collect(blocks, 0)
		c.gateways[0].upstream.stalled.Store(nil)
		committing.Wait()
		require.NoError(t, err)
		require.Len(t, reply.Outcomes, 1)
		require.True(t, c.stores(blocks, hash))
	})
}

func TestAKeptBlockOutlivesOneThatWasPutWithIt(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startGateways(t, 1, gateway.Limits{})
		writer, blocks := c.join("writer", wire.Permission_WRITE, 0), c.blockServers()
		kept, left := random(1000), random(1000)
		require.NoError(t, writer.Put(c.ctx, &wire.PutBlockRequest{
			Folder: c.folder, Blocks: []*wire.Block{blockcodec.Encode(wire.Sum(kept), kept), blockcodec.Encode(wire.Sum(left), left)},
		}))
		c.ahead.Store(int64(50 * time.Minute))
		require.NoError(t, writer.Keep(c.ctx, &wire.KeepRequest{Folder: c.folder, Hashes: wire.JoinHashes([]wire.Hash{wire.Sum(kept)})}))
		c.ahead.Store(int64(100 * time.Minute))
		c.collect(blocks, time.Hour)
		require.False(t, c.stores(blocks, wire.Sum(left)))
		require.True(t, c.stores(blocks, wire.Sum(kept)))
	})
}

func TestAQuestionAboutManyBlocksIsAnsweredForEach(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startGateways(t, 1, gateway.Limits{})
		writer, other := c.join("writer", wire.Permission_WRITE, 0), c.join("other", wire.Permission_WRITE, 0)
		put, ask := &wire.PutBlockRequest{Folder: c.folder}, &wire.MissingRequest{Folder: c.folder}
		var unsent []wire.Hash
		for i := range 500 {
			data := random(10)
			hash := wire.Sum(data)
			if ask.Hashes, ask.Lengths = append(ask.Hashes, hash[:]...), append(ask.Lengths, 10); i%7 == 0 {
				unsent = append(unsent, hash)
			} else {
				put.Blocks = append(put.Blocks, blockcodec.Encode(hash, data))
			}
		}
		require.NoError(t, writer.Put(c.ctx, put))
		reply, err := other.Missing(c.ctx, ask)
		require.NoError(t, err)
		require.ElementsMatch(t, unsent, wire.SplitHashes(reply.Hashes))
	})
}

func TestADeviceThatIsBehindInManyFoldersKeepsItsConnection(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const folders = 36
		c := startGateways(t, 1, gateway.Limits{})
		dialer, subscribe := c.enrol("laptop", wire.Permission_NONE), new(wire.SubscribeRequest)
		for i := range folders {
			f := c.beside(fmt.Sprint("project", i))
			f.permit("laptop", wire.Permission_READ)
			commit := &wire.ShardCommit{Folder: f.folder, Device: "admin"}
			for file := range uint64(18) {
				commit.Ops = append(commit.Ops, &wire.Op{
					Id: random(wire.IDSize), File: file + 2, Place: &wire.Place{Directory: wire.RootDirectory, Name: fmt.Append(nil, file)}, Content: &wire.Content{},
					Attributes: &wire.Attributes{Xattrs: []*wire.Xattr{{Name: []byte("user.note"), Value: random(55_000)}}},
				})
			}
			reply, err := c.admin.Commit(c.ctx, commit)
			require.NoError(t, applied(reply.GetOutcomes(), err))
			subscribe.Subscriptions = append(subscribe.Subscriptions, &wire.Subscription{Folder: f.folder})
		}
		var mux rpc.Mux
		var granted atomic.Int32
		var caughtUp sync.Map
		slow := sync.OnceFunc(func() { time.Sleep(time.Second) })
		wire.DeviceWelcome.Handle(&mux, func(_ *rpc.Conn, welcome *wire.Welcome) { granted.Store(int32(len(welcome.Grants))) })
		wire.DeviceUpdate.Handle(&mux, func(_ *rpc.Conn, update *wire.Update) {
			if slow(); len(update.Revisions) > 0 {
				caughtUp.Store(update.Folder, true)
			}
		})
		conn, err := dialer.Dial(c.ctx, c.gateways[0].address, identity.Gateway, &mux)
		require.NoError(t, err)
		defer conn.Close()
		c.eventually(func() bool {
			_, err := wire.GatewayHello.Do(c.ctx, conn, &wire.HelloRequest{TellsHeld: true})
			return err == nil && granted.Load() == folders
		})
		require.NoError(t, wire.GatewaySubscribe.Send(conn, subscribe))
		c.eventually(func() bool {
			count := 0
			for range caughtUp.Range {
				count++
			}
			return count == folders || conn.Context().Err() != nil
		})
		require.NoError(t, context.Cause(conn.Context()))
	})
}
