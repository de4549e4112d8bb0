package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"vouch/internal/blockcodec"
	"vouch/internal/device/rules/fetch"
	"vouch/internal/gateway"
	"vouch/internal/identity"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestSavesOfEverySizeReachBothGateways(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		writer := c.join("writer", wire.Permission_WRITE, 0)
		readers := []*device{c.join("near", wire.Permission_READ, 0), c.join("far", wire.Permission_READ, 1)}
		files := [][]byte{nil, random(1), random(16 << 10), random(wire.MaxInlineBlockBytes + 1), random(2*wire.BlockSize + 5), bytes.Repeat([]byte("text "), 1<<20)}
		for i, data := range files {
			writer.save(data)
			for _, reader := range readers {
				require.True(t, bytes.Equal(data, reader.download(reader.hears(i + 1)[i])), "file %d", i)
			}
		}
		writer.hears(len(files))
		require.Empty(t, writer.inline, "the author has its own content")
		for _, reader := range readers {
			require.NotEmpty(t, reader.inline)
			reader.until(func() bool { return len(reader.incoming) >= 3 })
		}
		require.Less(t, writer.cable.sent.Load(), int64(10<<20), "the text is compressed")

		stats, err := wire.GatewayObserve.Do(c.ctx, c.raw(c.Dialer(identity.Admin, "admin")), &wire.GatewayStatsRequest{Devices: []string{"far", "near"}})
		require.NoError(t, err)
		require.EqualValues(t, 2, stats.ConnectedDevices)
		require.EqualValues(t, len(files), stats.Commits)
		require.Len(t, stats.Asked, 1)
	})
}

func TestASaveCrossesEachDevicesLinkOnce(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const size = 1 << 20
		c := startCluster(t, gateway.Limits{})
		writer, reader := c.join("writer", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 1)
		reader.stop()
		data := random(size)
		writer.save(data)
		reader.start()
		require.Equal(t, data, reader.download(reader.hears(1)[0]))
		require.InDelta(t, size, writer.cable.sent.Load(), size/10)
		require.InDelta(t, size, reader.cable.received.Load(), size/10)
	})
}

func TestAnEditOrACopyMovesOnlyWhatChanged(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		writer, reader := c.join("writer", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 1)
		data := random(2*wire.BlockSize + 100_000)
		first := writer.save(data)
		reader.download(reader.hears(1)[0])
		old := wire.SplitHashes(first.Content.Hashes)
		sent := writer.cable.sent.Load()

		writer.save(data) // A copy, with no hint.
		require.Less(t, writer.cable.sent.Load()-sent, int64(128<<10), "at most the short last block is sent")
		reader.hears(2)
		sent, received := writer.cable.sent.Load(), reader.cable.received.Load()

		data = slices.Clone(data)
		copy(data[5000:], random(4096))
		edit := writer.create(data)
		edit.Verb, edit.File, edit.Parent, edit.Place = wire.Op_WRITE, first.File, first.Id, first.Place
		patch := blockcodec.EncodePatch(edit.Content.BlockHash(0), data[:wire.BlockSize], old[0], []*wire.Range{{Offset: 5000, Length: 4096}})
		require.NoError(t, writer.insist(&wire.CommitRequest{Ops: []*wire.Op{edit}, Inherited: first.Content.Hashes, Blocks: []*wire.Block{patch}}))
		require.True(t, bytes.Equal(data, reader.download(reader.hears(3)[2])))
		require.Less(t, writer.cable.sent.Load()-sent, int64(16<<10))
		require.Less(t, reader.cable.received.Load()-received, int64(16<<10))

		// A device that missed the patch is made one, here in the other direction.
		received = reader.cable.received.Load()
		get := func(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
			return reader.Get(ctx, request, 0)
		}
		back, err := fetch.Block(c.ctx, get, &wire.GetBlockRequest{Folder: c.folder, Hash: old[0][:], Base: patch.Hash}, reader.held)
		require.NoError(t, err)
		require.Equal(t, old[0], wire.Sum(back))
		require.Less(t, reader.cable.received.Load()-received, int64(16<<10))
	})
}

func TestWrongHintsCostTimeAndNothingElse(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		writer, reader := c.join("writer", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 1)
		files := [][]byte{random(1000), random(1000), random(2 << 20)}
		ops := []*wire.Op{writer.create(files[0]), writer.create(files[1]), writer.create(files[2])}
		// Stored, but under an old epoch and named by no revision.
		require.NoError(t, writer.Put(c.ctx, &wire.PutBlockRequest{Folder: c.folder, Blocks: []*wire.Block{{Hash: ops[2].Content.Hashes, Data: files[2]}}}))
		_, err := c.admin.RaiseFloor(c.ctx, wire.ShardOf(c.folder))
		require.NoError(t, err)
		require.NoError(t, writer.insist(&wire.CommitRequest{
			Ops:       ops,
			Inherited: wire.JoinHashes([]wire.Hash{wire.Sum(files[0]), wire.Sum(files[2])}),
			Blocks:    []*wire.Block{blockcodec.EncodePatch(wire.Sum(files[1]), files[1], wire.Sum(nil), []*wire.Range{{Length: 1}})},
		}))
		require.Positive(t, c.gateways[0].count("reconfirmations_total"))
		for i, revision := range reader.hears(3) {
			require.True(t, bytes.Equal(files[i], reader.download(revision)))
		}
	})
}

func TestAHotBlockIsReadOnce(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		hash := c.join("writer", wire.Permission_WRITE, 0).save(random(wire.BlockSize)).Content.BlockHash(0)
		reader := c.join("reader", wire.Permission_READ, 1)
		var fetches errgroup.Group
		for range 20 {
			fetches.Go(func() error {
				_, err := reader.Fetch(c.ctx, c.folder, hash, wire.BlockSize)
				return err
			})
		}
		require.NoError(t, fetches.Wait())
		require.Equal(t, 1, c.gateways[1].count("block_reads_total"))
	})
}

func TestAMemberSuppliesABlockThatNoServerHas(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		holder, reader := c.join("holder", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 1)
		holder.save(nil)
		holder.hears(1)
		data := random(1000)
		hash := holder.create(data).Content.Hashes
		missing := func() []byte {
			reply, err := holder.Missing(c.ctx, &wire.MissingRequest{Folder: c.folder, Hashes: hash, Lengths: []uint32{uint32(len(data))}})
			require.NoError(t, err)
			return reply.Hashes
		}
		got, err := reader.Fetch(c.ctx, c.folder, wire.Hash(hash), 0)
		require.NoError(t, err)
		require.Equal(t, data, got)
		require.Equal(t, hash, missing(), "a reader's request stores nothing")

		require.NoError(t, try(c, c.raw(c.Dialer(identity.Block, "block3")), wire.GatewayWant, &wire.Wanted{Folder: c.folder, Hashes: hash}))
		require.Empty(t, missing())
	})
}

// saveMany has each writer make n saves at once.
func saveMany(n, size int, writers ...*device) *errgroup.Group {
	var saves errgroup.Group
	for _, d := range writers {
		saves.Go(func() (err error) {
			for i := 0; i < n && err == nil; i++ {
				err = d.commit(d.cluster.ctx, d.create(random(size)))
			}
			return err
		})
	}
	return &saves
}

func TestDevicesLeaveAFailedGatewayAndMissNothing(t *testing.T) {
	everywhere := func(string) bool { return true }
	for name, fail := range map[string]func(*cluster, []*device){
		"stopped": func(c *cluster, _ []*device) { c.gateways[0].stop() },
		"drained": func(c *cluster, _ []*device) {
			drained := c.servers[6].CloneVT()
			drained.State = wire.Server_DRAINING
			c.change(&wire.Change{PutServers: []*wire.Server{drained}})
		},
		"silent": func(c *cluster, devices []*device) {
			for _, d := range devices {
				d.cable.stall(func(address string) bool { return address == c.gateways[0].address })
			}
		},
		"cut off from the servers": func(c *cluster, _ []*device) { c.gateways[0].upstream.stall(everywhere) },
		"cut off from metadata": func(c *cluster, _ []*device) {
			c.gateways[0].upstream.stall(func(address string) bool {
				return slices.ContainsFunc(c.servers[:3], func(s *wire.Server) bool { return s.Address == address })
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			rpctest.Simulate(t, func(t *testing.T) {
				c := startCluster(t, gateway.Limits{})
				devices := []*device{c.join("a", wire.Permission_WRITE, 0), c.join("b", wire.Permission_WRITE, 1), c.join("idle", wire.Permission_READ, 0)}
				for _, d := range devices {
					d.roam()
				}
				saves := saveMany(100, 1000, devices[:2]...)
				devices[2].until(func() bool { return len(devices[2].log) > 10 })
				fail(c, devices)
				require.NoError(t, saves.Wait())
				devices[1].save(nil)
				for _, d := range devices {
					d.hears(201)
					c.eventually(func() bool { return d.Status().Gateway == c.gateways[1].address })
				}
			})
		})
	}
}

func TestAGatewayReadsTheGapAfterAnOutage(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		writer, reader := c.join("writer", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 1)
		writer.save(nil)
		reader.hears(1)
		c.gateways[1].upstream.stall(func(string) bool { return true })
		require.NoError(t, saveMany(20, 10, writer).Wait())
		time.Sleep(5 * time.Second) // Its connections and its lease end.
		c.gateways[1].upstream.stalled.Store(nil)
		reader.hears(21)
	})
}

func TestSlowAndReturningDevicesCatchUpInOrder(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		writer := c.join("writer", wire.Permission_WRITE, 0)
		slow, away := c.join("slow", wire.Permission_READ, 0), c.join("away", wire.Permission_READ, 1)
		writer.save(nil)
		slow.hears(1)
		away.hears(1)
		away.stop()
		slow.gate.Lock()
		require.NoError(t, saveMany(50, 250<<10, writer).Wait()) // More than the link will queue.
		for range 5 {
			var ops []*wire.Op
			for i := range 1000 {
				ops = append(ops, writer.create(fmt.Append(nil, i)))
			}
			require.NoError(t, writer.commit(c.ctx, ops...))
		}
		saves := saveMany(50, 10, writer)
		slow.gate.Unlock()
		away.start()
		require.NoError(t, saves.Wait())
		slow.hears(5101)
		away.hears(5101)

		alive, cursor, err := away.snapshot()
		require.NoError(t, err)
		require.Equal(t, 5101, alive)
		require.EqualValues(t, 5101, cursor.Seq)
	})
}

func TestACursorFromAnotherHistoryNeedsASnapshot(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		d := c.join("writer", wire.Permission_WRITE, 0)
		d.save(nil)
		d.save(nil)
		d.hears(2)
		for i, seq := range []uint64{1, 2, 3} {
			d.Subscribe(c.folder, &wire.Cursor{Seq: seq, Revision: random(wire.IDSize)})
			d.until(func() bool { return d.refused == i+1 })
		}
		d.hears(2)
	})
}

func TestAnEmptyGatewayIsGivenDevices(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		var devices []*device
		for i := range 60 {
			devices = append(devices, c.join(fmt.Sprint("d", i), wire.Permission_WRITE, 0))
			devices[i].roam()
		}
		c.eventually(func() bool { return c.gateways[1].count("devices")+c.gateways[1].count("extra_connections") >= 20 })
		devices[0].save(nil)
		for _, d := range devices {
			d.hears(1)
		}
		require.GreaterOrEqual(t, c.gateways[1].count("deliveries_total"), 7)
	})
}
