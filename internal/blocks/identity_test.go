package blocks

import (
	"context"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/identity"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestOneServerAtTwoAddressesIsOneCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, nil)
	alias := "localhost" + c.nodes[0].Address[len("127.0.0.1"):]
	c.meta.edit(func(m *wire.ClusterMap) {
		m.Servers = append(m.Servers, &wire.Server{Name: "block2", Role: "block", Address: alias})
	})
	err := c.client.Put(t.Context(), testFolder, 1, c.newBlock(100))
	require.ErrorIs(t, err, blockclient.ErrUnavailable)
	require.ErrorContains(t, err, "block1 answered at the address of block2")
}

func TestADiskServesOnlyItsOwnCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.meta.edit(func(m *wire.ClusterMap) { m.Servers[1].PublicKey = []byte("ours") })
	c.save(10, 100)
	c.eventually("repair has settled", c.settled)
	n := c.nodes[0]
	refuse := func() {
		n.stop()
		theirs := &oneShard{}
		theirs.cluster.Store(&wire.ClusterMap{Version: 1, Restore: &wire.Restore{}, Servers: []*wire.Server{
			{Name: n.Name, Role: "block", PublicKey: []byte("theirs")}, // It is not open yet.
		}})
		server, err := open(Config{
			Name: n.Name, FS: n.disk.Boot(), IndexFS: n.index, Dialer: rpctest.NewTrust(t).Dialer(identity.Block, n.Name), Logger: slog.New(slog.DiscardHandler),
		}, theirs)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		require.ErrorContains(t, server.Run(ctx), "belongs to another cluster")
	}
	refuse()
	require.NoError(t, n.disk.Boot().Remove(labelFile), "as an earlier release left it")
	refuse()
	c.start(n)
	c.awaitReady(n)

	n.stop()
	label, err := n.disk.Boot().OpenFile(labelFile, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = label.WriteAt([]byte("rot"), 5)
	require.NoError(t, err)
	c.start(n)
	c.awaitReady(n)
	require.NoError(t, c.atHome())
	refuse()
}

func TestARestoredClusterTakesAnUnlabelledDiskOfTheLostOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.meta.edit(func(m *wire.ClusterMap) { m.Servers[1].PublicKey = []byte("lost") })
	c.save(10, 100)
	c.eventually("repair has settled", c.settled)
	n := c.nodes[0]
	n.stop()
	require.NoError(t, n.disk.Boot().Remove(labelFile))
	c.meta.edit(func(m *wire.ClusterMap) {
		m.Restore = &wire.Restore{LostKeys: m.KeysSoFar()}
		m.Servers[1].PublicKey = []byte("new")
		m.Servers = append(m.Servers, &wire.Server{Name: "gateway", Role: "gateway"})
	})
	c.start(n)
	c.awaitReady(n)
}

func TestADiskOfALaterRestoreIsRefusedAndOneOfAnEarlierIsTaken(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.meta.edit(func(m *wire.ClusterMap) {
		m.Restore, m.Servers[1].PublicKey = &wire.Restore{Number: 7}, []byte("rehearsed")
	})
	c.save(10, 100)
	c.eventually("repair has settled", c.settled)
	n := c.nodes[0]
	n.stop()
	c.meta.edit(func(m *wire.ClusterMap) { m.Restore, m.Servers[1].PublicKey = nil, []byte("real") })
	server, err := open(Config{
		Name: n.Name, FS: n.disk.Boot(), IndexFS: n.index, Dialer: c.trust.Dialer(identity.Block, n.Name), Logger: slog.New(slog.DiscardHandler),
	}, c.meta)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.ErrorContains(t, server.Run(ctx), "belongs to another cluster")

	c.meta.edit(func(m *wire.ClusterMap) { m.Restore = &wire.Restore{Number: 8} })
	c.start(n)
	c.awaitReady(n)
}

func TestARehearsalLeavesTheRealClustersDiskAsItWas(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.meta.edit(func(m *wire.ClusterMap) { m.Servers[1].PublicKey = []byte("real") })
	c.save(10, 100)
	c.eventually("repair has settled", c.settled)
	n := c.nodes[0]
	n.stop()
	c.meta.edit(func(m *wire.ClusterMap) {
		m.Restore, m.Servers[1].PublicKey = &wire.Restore{Number: 7, EmptyDisks: true}, []byte("rehearsed")
	})
	for _, index := range []vfs.FS{n.index, vfs.NewMem()} {
		server, err := open(Config{
			Name: n.Name, FS: n.disk.Boot(), IndexFS: index, Dialer: c.trust.Dialer(identity.Block, n.Name), Logger: slog.New(slog.DiscardHandler),
		}, c.meta)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		require.ErrorContains(t, server.Run(ctx), "--take-disks")
		cancel()
	}

	c.meta.edit(func(m *wire.ClusterMap) { m.Restore, m.Servers[1].PublicKey = nil, []byte("real") })
	c.start(n)
	c.awaitReady(n)
}
