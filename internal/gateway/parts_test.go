package gateway_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"vouch/internal/blockcodec"
	"vouch/internal/blocktree"
	"vouch/internal/clock"
	"vouch/internal/gateway"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/splice"
	"vouch/internal/wire"
)

func (d *device) putBlock(data []byte) {
	request := &wire.PutBlockRequest{Folder: d.cluster.folder, Blocks: []*wire.Block{blockcodec.Encode(wire.Sum(data), data)}}
	require.NoError(d.cluster.t, d.Put(d.cluster.ctx, request))
}

func (d *device) requireBlock(data []byte) {
	stored, err := d.Fetch(d.cluster.ctx, d.cluster.folder, wire.Sum(data), len(data))
	require.NoError(d.cluster.t, err)
	require.True(d.cluster.t, bytes.Equal(data, stored))
}

func TestAnUploadResumesWithinABlockAtAnyGateway(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const spell, perSecond = 6, 100 << 10
		c := startCluster(t, gateway.Limits{})
		d, data := c.join("train", wire.Permission_WRITE, 0), random(3*spell*perSecond)
		d.cable.speed.Store(rate.NewLimiter(perSecond, packetBytes))
		arrive := background(t, func(ctx context.Context) {
			for i := 1; clock.Sleep(ctx, spell*time.Second); i++ {
				d.stop()
				d.cable.only.Store(&c.gateways[i%2].address)
				d.start()
			}
		})
		d.putBlock(data)
		arrive()
		require.Less(t, int(d.cable.sent.Load()), 2*len(data))
		d.cable.speed.Store(nil)
		d.requireBlock(data)
	})
}

func TestASpliceTakesOnlyWhatItsDeviceMayRead(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		other, secret := c.beside("other"), random(300_000)
		other.join("owner", wire.Permission_WRITE, 0).putBlock(secret)
		d := c.join("d", wire.Permission_WRITE, 0)
		put := func(s *wire.Splice) error {
			return d.PutSplice(c.ctx, &wire.PutSpliceRequest{Folder: c.folder, Splice: s})
		}
		copied, absent := splice.FromFolder(other.folder, wire.Sum(secret), len(secret)), splice.FromFolder(other.folder, wire.Hash{1}, 1)

		require.Equal(t, rpc.Denied, rpc.CodeOf(put(copied)))
		require.Equal(t, put(absent).Error(), put(copied).Error())
		require.Equal(t, rpc.NotFound, rpc.CodeOf(put(splice.FromFolder(0, wire.Sum(secret), len(secret)))))

		other.permit("d", wire.Permission_READ)
		d.until(func() bool { return len(d.grants) == 2 })
		require.Equal(t, rpc.Corrupt, rpc.CodeOf(put(splice.FromFolder(other.folder, wire.Sum(secret), len(secret)-1))))
		before := d.cable.sent.Load()
		require.NoError(t, put(copied))
		require.Less(t, d.cable.sent.Load()-before, int64(10_000))
		d.requireBlock(secret)
	})
}

func TestPartsAndSplicesComeOnlyToMembersAndPastASilentServer(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		d, stranger, data := c.join("d", wire.Permission_WRITE, 0), c.beside("other").join("stranger", wire.Permission_WRITE, 0), random(200_000)
		d.putBlock(data)
		d.putBlock(data[1000:])
		hash, old := wire.Sum(data), wire.Sum(data[1000:])
		forPart := &wire.PartRequest{Folder: c.folder, Hash: hash[:], Size: uint32(len(data)), Length: blocktree.LeafBytes}
		forSplice := &wire.GetSpliceRequest{Folder: c.folder, Hash: hash[:], Sources: old[:]}
		found, err := d.GetSplice(c.ctx, forSplice)
		require.NoError(t, err)
		require.Equal(t, data[:1000], found.Data)
		for _, silent := range c.servers[3:6] {
			c.gateways[0].upstream.stall(func(address string) bool { return address == silent.Address })
			part, err := d.GetPart(c.ctx, forPart)
			require.NoError(t, err)
			require.NoError(t, blocktree.Verify(forPart, part))
		}
		c.gateways[0].upstream.stalled.Store(nil)

		for folder, want := range map[uint64]rpc.Code{c.folder: rpc.Denied, stranger.cluster.folder: rpc.NotFound} {
			forPart, forSplice := forPart.CloneVT(), forSplice.CloneVT()
			forPart.Folder, forSplice.Folder = folder, folder
			_, err = stranger.GetPart(c.ctx, forPart)
			require.Equal(t, want, rpc.CodeOf(err))
			_, err = stranger.GetSplice(c.ctx, forSplice)
			require.Equal(t, want, rpc.CodeOf(err))
		}
	})
}
