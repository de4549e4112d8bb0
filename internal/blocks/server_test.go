package blocks

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/blocks/blockclient"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

func hashesOf(blocks ...blockclient.Block) (hashes []wire.Hash) {
	for _, block := range blocks {
		hashes = append(hashes, block.Hash)
	}
	return hashes
}

// rot flips a bit in the node's copy of a block, if it has one.
func (c *cluster) rot(n *node, block blockclient.Block) {
	names, err := n.disk.Files("packs")
	require.NoError(c.t, err)
	for _, name := range names {
		file, err := n.running.cfg.FS.OpenFile(name, os.O_RDONLY, 0)
		require.NoError(c.t, err)
		content, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
		require.NoError(c.t, errors.Join(err, file.Close()))
		if at := bytes.Index(content, block.Data); at >= 0 {
			_, err := n.disk.Damage(faultdisk.Damage{Rot: faultdisk.FlipBit, Name: name, Offset: int64(at + len(block.Data)/2)})
			require.NoError(c.t, err)
		}
	}
}

func (c *cluster) node(name string) *node {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.Name == name })]
}

func (c *cluster) storedBytes() (total uint64) {
	for _, n := range c.nodes {
		status, err := c.peers.Status(c.t.Context(), n.Server, &wire.BlockStatusRequest{})
		require.NoError(c.t, err)
		total += status.StoredBytes
	}
	return total
}

func TestBlocksAreStoredConfirmedAndRead(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 4, nil), t.Context()
	c.save(300, 1000)
	c.save(2, wire.BlockSize)
	c.save(1, 1)
	c.requireReadable()
	c.eventually("three copies", c.settled)

	unknown := c.newBlock(10)
	asked := hashesOf(append([]blockclient.Block{unknown}, c.blocks...)...)
	missing, err := c.client.Confirm(ctx, testFolder, 2, asked)
	require.NoError(t, err)
	require.Equal(t, hashesOf(unknown), missing)
	missing, err = c.client.Present(ctx, testFolder, 0, asked)
	require.NoError(t, err)
	require.Equal(t, hashesOf(unknown), missing)

	_, err = c.client.Get(ctx, testFolder+1, c.blocks[0].Hash)
	require.ErrorIs(t, err, blockclient.ErrNotFound, "a hash means nothing in another folder")
}

func TestACompressedBlockIsStoredRepairedAndReadAsItCame(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 3, nil), t.Context()
	c.save(1, 10) // Each server says that it takes them.
	c.eventually("three copies", c.settled)
	data := bytes.Repeat([]byte("text "), 20_000)
	block := blockclient.Block{Hash: wire.Sum(data), Data: data, Compressed: blockcodec.Encode(wire.Sum(data), data).Data}
	c.blocks = append(c.blocks, c.put([]blockclient.Block{block})...)
	c.eventually("three copies", c.settled)
	c.nodes[0].stop()
	c.nodes[0].wipe()
	c.start(c.nodes[0])
	c.eventually("refilled", c.settled)
	require.Less(t, c.storedBytes(), uint64(len(data)))
	found, err := c.client.GetBlock(ctx, testFolder, block.Hash)
	require.NoError(t, err)
	require.Equal(t, block, found)

	older := c.trust.Dialer(identity.Gateway, "older").Client(c.nodes[0].Address, identity.Block, nil)
	defer older.Close()
	reply, err := wire.ReadBlock.Do(ctx, older, &wire.ReadBlockRequest{Key: keyOf(block).Append(nil)})
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, reply.Data), "a reader that does not ask for it gets plain bytes")
}

func TestBadInputChangesNothing(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 3, nil), t.Context()
	forged := blockclient.Block{Hash: wire.Sum([]byte("real")), Data: []byte("fake")}
	require.Equal(t, rpc.Corrupt, rpc.CodeOf(c.client.Put(ctx, testFolder, 1, forged)))
	require.Equal(t, rpc.Invalid, rpc.CodeOf(c.client.Put(ctx, testFolder, 1, c.newBlock(wire.BlockSize+1))))
	server, key := c.nodes[0].Server, keyOf(forged).Append(nil)
	for _, request := range []*wire.ProbeRequest{{Keys: key[1:]}, {Keys: key, Stamps: []uint64{1, 2}}, {Keys: bytes.Repeat(key, wire.MaxBlockBatch+1)}} {
		_, err := c.peers.Probe(ctx, server, request)
		require.Equal(t, rpc.Invalid, rpc.CodeOf(err))
	}
	twoShards := wire.BlockKey{Folder: wire.FolderID(2, 1)}.Append(key)
	_, err := c.peers.Delete(ctx, server, &wire.DeleteBlocksRequest{Keys: twoShards, Floor: 9})
	require.Equal(t, rpc.Invalid, rpc.CodeOf(err))
	_, err = c.client.Delete(ctx, server, &wire.DeleteBlocksRequest{Keys: key, Floor: 9})
	require.Equal(t, rpc.Denied, rpc.CodeOf(err), "a gateway may not delete")
	_, err = c.newClient(identity.Device).Get(ctx, testFolder, forged.Hash)
	require.ErrorContains(t, err, "may not use")
	require.Zero(t, c.storedBytes())
}

func TestPutStepsAroundAServerThatIsOut(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*cluster, *node) (undo func()){
		"stopped": func(c *cluster, n *node) func() { n.stop(); return func() { c.start(n) } },
		"paused":  func(_ *cluster, n *node) func() { n.paused.Lock(); return n.paused.Unlock },
		"full":    func(_ *cluster, n *node) func() { n.disk.Fill(0); return n.disk.Heal },
		"failing fsync": func(_ *cluster, n *node) func() {
			n.disk.Fail(faultdisk.Failure{Calls: faultdisk.Syncs})
			return n.disk.Heal
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 4, nil)
			c.save(20, 1000)
			c.eventually("three copies", c.settled)
			out := c.nodes[1]
			undo := fault(c, out)
			blocks := append(c.save(40, 1000), c.save(2, 1<<20)...)
			c.requireReadable()
			others := *c
			others.nodes = slices.Delete(slices.Clone(c.nodes), 1, 2)
			c.eventually("a stand-in has the third copy", others.copiesOf(blocks, 3))
			undo()
			c.eventually("the stand-ins hand over", c.settled)
			require.True(t, c.fsck(false).OK())
		})
	}
}

func TestPutNeedsTwoServers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, nil)
	c.nodes[0].stop()
	c.nodes[1].stop()
	saved := c.save(10, 100)
	c.nodes[2].stop()
	err := c.client.Put(t.Context(), testFolder, 1, c.newBlock(100))
	require.ErrorIs(t, err, blockclient.ErrUnavailable)
	require.True(t, rpc.Retryable(err))
	_, err = c.client.Confirm(t.Context(), testFolder, 1, hashesOf(saved...))
	require.ErrorIs(t, err, blockclient.ErrUnavailable)
}

func TestServerIsWholeBeforeItIsReady(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"empty", "old", "old packs", "no index", "rotten index"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 4, nil)
			n := c.nodes[0]
			c.save(100, 500)
			c.eventually("three copies", c.settled)
			old, err := n.disk.Snapshot(".")
			require.NoError(t, err)
			oldIndex := vfs.NewMem()
			indexDir := n.running.cfg.FS.Path("index")
			_, err = vfs.Clone(n.index, oldIndex, indexDir, indexDir)
			require.NoError(t, err)
			c.save(1500, 500)
			c.save(3, 1<<20)
			c.eventually("three copies", c.settled)

			n.stop()
			switch disk {
			case "empty":
				n.wipe()
			case "old":
				n.index = oldIndex
				fallthrough
			case "old packs":
				require.NoError(t, n.disk.Restore(old))
			case "no index":
				n.index = vfs.NewMem()
			case "rotten index":
				rotTables(t, n.index, indexDir)
			}
			c.start(n)
			c.awaitReady(n)
			if disk == "rotten index" { // It may be found only when it is read.
				c.eventually("the index is rebuilt", c.atHome)
			}
			for i, holders := range c.holders(c.blocks) {
				homes := c.homes(c.blocks[i])
				if disk != "empty" && !slices.Contains(homes, n.Name) { // Its packs bring back what it had handed over.
					holders = slices.DeleteFunc(holders, func(name string) bool { return name == n.Name })
				}
				require.Equal(t, homes, holders, "block %d", i)
			}
			c.eventually("at rest", c.settled)
		})
	}
}

func rotTables(t *testing.T, files vfs.FS, dir string) {
	names, err := files.List(dir)
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !bytes.HasSuffix([]byte(name), []byte(".sst")) })
	require.NotEmpty(t, names)
	for _, name := range names {
		file, err := files.OpenReadWrite(files.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("rot"), 100)
		require.NoError(t, errors.Join(err, file.Close()))
	}
}

func TestRotIsNeverServedAndIsHealed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, nil)
	blocks := c.save(20, 5000)
	c.eventually("three copies", c.settled)
	for _, block := range blocks[:10] {
		for _, home := range c.homes(block)[:2] {
			c.rot(c.node(home), block)
		}
	}
	c.requireReadable()
	missing, err := c.client.Confirm(t.Context(), testFolder, 1, hashesOf(blocks[0]))
	require.NoError(t, err)
	require.Empty(t, missing)
	require.GreaterOrEqual(t, len(c.holders(blocks[:1])[0]), 2, "confirmed means two good copies")
	require.True(t, c.fsck(true).OK())

	c.eventually("at rest", c.settled)
	c.rot(c.node(c.homes(blocks[19])[0]), blocks[19])
	health := c.fsck(false)
	require.Equal(t, []uint64{20, 0, 1, 1}, []uint64{health.Blocks, health.Missing, health.Corrupt, health.UnderReplicated})
	c.eventually("healed unasked", c.settled)
	require.True(t, c.fsck(false).OK())
}

func TestScrubFindsRotThatNobodyReads(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, func(cfg *Config) { cfg.ScrubPause = 50 * time.Millisecond })
	block := c.save(10, 5000)[4]
	c.eventually("three copies", c.settled)
	c.rot(c.nodes[0], block)
	c.eventually("found", func() error {
		if _, found := c.nodes[0].running.figures(); found == 0 {
			return errors.New("not yet")
		}
		return nil
	})
	c.eventually("healed", c.settled)
	require.True(t, c.fsck(false).OK())
}

func TestDeviceSuppliesWhatNoServerHas(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, nil)
	block := c.save(5, 5000)[0]
	c.eventually("three copies", c.settled)
	for _, n := range c.nodes {
		c.rot(n, block)
	}
	_, err := c.client.Get(t.Context(), testFolder, block.Hash)
	require.ErrorIs(t, err, blockclient.ErrNotFound)
	health := c.fsck(true)
	require.EqualValues(t, 1, health.Missing)
	require.Equal(t, []string{keyOf(block).String()}, health.Lost)

	mux, listener := &rpc.Mux{}, rpctest.Listen(t)
	wire.GatewayWant.Handle(mux, func(ctx context.Context, _ *rpc.Conn, wanted *wire.Wanted) (*wire.Empty, error) {
		if wanted.Folder != testFolder || !bytes.Equal(wanted.Hashes, block.Hash[:]) {
			t.Errorf("asked for %v", wanted)
		}
		return &wire.Empty{}, c.client.Put(ctx, testFolder, 1, block)
	})
	rpctest.Serve(t, listener, c.trust.Dialer(identity.Gateway, "gateway1").Credentials, mux)
	c.meta.edit(func(m *wire.ClusterMap) {
		m.Servers = append(m.Servers, &wire.Server{Name: "gateway1", Role: "gateway", Address: listener.Addr().String()})
	})
	c.eventually("supplied unasked", c.settled)
	c.requireReadable()
}

func TestDeadServerIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, func(cfg *Config) { cfg.ReplaceAfter = time.Second })
	c.save(300, 500)
	c.eventually("three copies", c.settled)
	c.nodes[2].stop()
	c.eventually("three copies without it", c.copiesOf(c.blocks, 3))
	c.nodes[4].stop()
	c.eventually("three copies without both", c.copiesOf(c.blocks, 3))
	c.start(c.nodes[2])
	c.start(c.nodes[4])
	c.eventually("the stand-ins hand over", c.settled)
}

func TestServersJoinDrainAndLeaveUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, nil)
	c.save(500, 500)
	busily := func(what string) {
		for range 5 {
			c.save(20, 500)
			for i, holders := range c.holders(c.blocks) {
				require.NotEmpty(t, holders, "block %d", i)
			}
		}
		c.eventually(what, c.settled)
	}
	c.add()
	c.add()
	busily("after two join")
	c.meta.edit(func(m *wire.ClusterMap) { m.Servers[0].State = wire.Server_DRAINING })
	busily("after a drain")
	status, err := c.peers.Status(t.Context(), c.nodes[0].Server, &wire.BlockStatusRequest{})
	require.NoError(t, err)
	require.Zero(t, status.Copies)
	c.nodes[0].stop()
	c.nodes[1].stop()
	c.meta.edit(func(m *wire.ClusterMap) { m.Servers = m.Servers[2:] })
	busily("after a removal without a drain")
	c.requireReadable()
	require.True(t, c.fsck(false).OK())
}

func TestWholeCollectionFreesSpace(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, nil)
	var garbage []blockclient.Block
	for range 10 {
		c.save(3, 1000)
		garbage = append(append(garbage, c.upload(10, 1000)...), c.upload(1, 300_000)...)
	}
	all := *c
	all.blocks = slices.Concat(c.blocks, garbage)
	c.eventually("three copies", all.settled)
	report, err := c.admin.Whole(t.Context(), time.Hour)
	require.NoError(t, err)
	require.Zero(t, report.DeletedCopies, "the grace period spares them")

	before := c.storedBytes()
	report, err = c.admin.Whole(t.Context(), 0)
	require.NoError(t, err)
	require.EqualValues(t, 3*len(garbage), report.DeletedCopies)
	require.Equal(t, before-report.FreedBytes, c.storedBytes())
	require.EqualValues(t, 3*30*(1000+64), c.storedBytes())
	c.eventually("at rest", c.settled)
	require.NoError(t, c.copiesOf(garbage, 0)())
	c.requireReadable()
}

func TestCollectionRunsByItself(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, func(cfg *Config) { cfg.Grace, cfg.CollectEvery = 2*time.Second, 50*time.Millisecond })
	expiring := c.save(50, 10_000)
	c.eventually("three copies", c.settled)
	c.blocks = nil
	c.save(5, 100)
	c.eventually("abandoned uploads go", c.copiesOf(c.upload(50, 10_000), 0))
	require.NoError(t, c.copiesOf(expiring, 3)())

	c.meta.locked(func() {
		for _, block := range expiring {
			delete(c.meta.retained, keyOf(block))
			c.meta.released = append(c.meta.released, keyOf(block))
		}
	})
	c.eventually("expired blocks go", c.copiesOf(expiring, 0))
	c.eventually("the space comes back", func() error {
		if stored := c.storedBytes(); stored > 10_000 {
			return fmt.Errorf("%d bytes are stored", stored)
		}
		return nil
	})
	c.requireReadable()
}
