package blocks

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestRepairDoesNotUndoADeleteThatOthersHaveYetToHear(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	blocks := c.upload(1, 500)
	c.eventually("three copies", c.copiesOf(blocks, 3))
	first, key := c.nodes[0].Server, keyOf(blocks[0]).Append(nil)
	floor, _ := c.meta.RaiseFloor(t.Context(), testShard)
	_, err := c.peers.Delete(t.Context(), first, &wire.DeleteBlocksRequest{Keys: key, Floor: floor})
	require.NoError(t, err)
	fetch := func(stamp uint64) wire.CopyState {
		reply, err := c.peers.Fetch(t.Context(), first, &wire.ProbeRequest{Keys: key, Stamps: []uint64{stamp}})
		require.NoError(t, err)
		return reply.States[0]
	}
	require.Equal(t, wire.CopyState_ABSENT, fetch(floor-1))
	require.Equal(t, wire.CopyState_GOOD, fetch(floor), "a later commit has stamped it")
}

func TestADeleteFromAnotherHistoryIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	blocks := c.upload(1, 500)
	c.eventually("three copies", c.copiesOf(blocks, 3))
	c.meta.wentBack.Store(true)
	report, err := c.admin.Whole(t.Context(), 0)
	require.NoError(t, err)
	require.Len(t, report.Unreachable, 3)
	require.NoError(t, c.copiesOf(blocks, 3)())
}

func TestAServerThatWasAwayCopiesNoFreedGarbageBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	garbage := c.upload(5, 500)
	c.save(5, 500)
	c.eventually("three copies", c.copiesOf(garbage, 3))
	c.eventually("at rest", c.settled)
	for _, n := range c.nodes[1:] { // As after a collection that they have forgotten.
		n.stop()
	}
	_, _ = c.meta.RaiseFloor(t.Context(), testShard)
	for _, n := range c.nodes[1:] {
		n.wipe()
		c.start(n)
	}
	c.awaitReady(c.nodes...)
	c.eventually("at rest", c.settled)
	require.NoError(t, c.copiesOf(garbage, 1)())
}

func TestExpiryGoesOnWhileAServerIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, func(cfg *Config) { cfg.CollectEvery, cfg.ReplaceAfter = 50*time.Millisecond, 100*time.Millisecond })
	expiring := c.save(5, 100)
	c.nodes[testShard].stop() // The shard's queue is its share.
	c.meta.locked(func() {
		for _, block := range expiring {
			delete(c.meta.retained, keyOf(block))
			c.meta.released = append(c.meta.released, keyOf(block))
		}
	})
	require.Eventually(t, func() bool {
		left, _, _ := c.meta.Released(t.Context(), testShard)
		return len(left) == 0
	}, time.Minute, 20*time.Millisecond)
}

func TestDevicesAreAskedOnlyForBlocksThatARevisionNames(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	garbage, named := keyOf(c.newBlock(500)), keyOf(c.newBlock(500))
	c.meta.locked(func() { c.meta.retained[named] = true })
	mux, listener, asked := &rpc.Mux{}, rpctest.Listen(t), make(chan []wire.Hash, 1)
	wire.GatewayWant.Handle(mux, func(_ context.Context, _ *rpc.Conn, wanted *wire.Wanted) (*wire.Empty, error) {
		asked <- wire.SplitHashes(wanted.CloneVT().Hashes)
		return &wire.Empty{}, nil
	})
	rpctest.Serve(t, listener, c.trust.Dialer(identity.Gateway, "gateway1").Credentials, mux)
	c.meta.edit(func(m *wire.ClusterMap) {
		m.Servers = append(m.Servers, &wire.Server{Name: "gateway1", Role: "gateway", Address: listener.Addr().String()})
	})
	_, err := c.peers.Fetch(t.Context(), c.nodes[0].Server, &wire.ProbeRequest{Keys: wire.JoinKeys([]wire.BlockKey{garbage, named})})
	require.NoError(t, err)
	require.Len(t, asked, 1)
	require.Equal(t, []wire.Hash{named.Hash}, <-asked)
}
