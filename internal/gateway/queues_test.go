package gateway_test

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"vouch/internal/blockcodec"
	"vouch/internal/gateway"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func (c *cluster) hasRole(role string) func(address string) bool {
	return func(address string) bool {
		return slices.ContainsFunc(c.servers, func(s *wire.Server) bool { return s.Role == role && s.Address == address })
	}
}

func TestSlowServersWithNoQueueHoldNoCommitBack(t *testing.T) {
	for _, role := range []string{"block", "meta"} {
		rpctest.Simulate(t, func(t *testing.T) {
			c := startGateways(t, 1, gateway.Limits{})
			c.beside("between") // So the writers share a shard.
			writers := []*device{c.join("first", wire.Permission_WRITE, 0), c.beside("second").join("second", wire.Permission_WRITE, 0)}
			var saving errgroup.Group
			for i := range 600 {
				if i == 200 {
					c.gateways[0].upstream.stall(func(address string) bool {
						if c.hasRole(role)(address) {
							time.Sleep(40 * time.Millisecond)
						}
						return false
					})
				}
				d := writers[i%2]
				saving.Go(func() error { return d.commit(c.ctx, d.create(random(10))) })
				time.Sleep(10 * time.Millisecond)
			}
			require.NoError(t, saving.Wait())
			require.Zero(t, c.gateways[0].count("unoffered_total")+c.gateways[0].count("held_seconds_total"), role)
		})
	}
}

const oldFiles, oldSize = 96, 512 << 10

// fetchOldFiles has a crowd ask the second gateway for files that it no longer has, over one full link.
func (c *cluster) fetchOldFiles(author *device) (fetching *errgroup.Group, fetched *atomic.Int64) {
	require.NoError(c.t, saveMany(oldFiles, oldSize, author).Wait())
	time.Sleep(25 * time.Second)
	fetching, fetched = new(errgroup.Group), new(atomic.Int64)
	var crowd []*device
	for i := range oldFiles / 6 {
		crowd = append(crowd, c.join(fmt.Sprint("returning", i), wire.Permission_READ, 1))
	}
	full := rate.NewLimiter(8<<20, packetBytes)
	for i, revision := range crowd[0].hears(oldFiles) {
		d := crowd[i%len(crowd)]
		d.hears(oldFiles)
		d.cable.speed.Store(full)
		fetching.Go(func() error {
			defer fetched.Add(1)
			_, err := d.Fetch(c.ctx, c.folder, revision.Content.BlockHash(0), oldSize)
			return err
		})
	}
	c.eventually(func() bool { return c.gateways[1].count("commits_in_line") > oldFiles/2 })
	return fetching, fetched
}

func TestAFileThatWasJustAcknowledgedIsFetchedBeforeOldOnes(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		author, reader, data := c.join("author", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 1), random(1000)
		require.NoError(t, author.Put(c.ctx, &wire.PutBlockRequest{Folder: c.folder, Blocks: []*wire.Block{blockcodec.Encode(wire.Sum(data), data)}}))
		fetching, fetched := c.fetchOldFiles(author)
		require.NoError(t, author.insist(&wire.CommitRequest{Ops: []*wire.Op{author.create(data)}})) // No content goes with it.
		require.Equal(t, data, reader.download(reader.hears(oldFiles + 1)[oldFiles]))
		require.Less(t, fetched.Load(), int64(oldFiles/4))
		require.NoError(t, fetching.Wait())
	})
}

func TestAFileThatWasPromisedAtAnotherGatewayIsFetchedBeforeOldOnes(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		author, reader, data := c.join("author", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 0), random(1000)
		require.NoError(t, author.Put(c.ctx, &wire.PutBlockRequest{Folder: c.folder, Blocks: []*wire.Block{blockcodec.Encode(wire.Sum(data), data)}}))
		fetching, fetched := c.fetchOldFiles(author)
		reader.cable.only.Store(&c.gateways[1].address)
		c.gateways[0].stop()
		c.eventually(func() bool { return c.gateways[1].count("moves_total", "closed") > 0 })
		before := fetched.Load()
		_, err := reader.Fetch(c.ctx, c.folder, wire.Sum(data), len(data))
		require.NoError(t, err)
		require.Less(t, fetched.Load()-before, int64(oldFiles/4))
		require.NoError(t, fetching.Wait())
	})
}

func TestABlockIsReadOnlyOnceItsFetchHasHadItsTurn(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		fetching, _ := c.fetchOldFiles(c.join("author", wire.Permission_WRITE, 0))
		time.Sleep(100 * time.Millisecond)
		require.Less(t, c.gateways[1].count("block_reads_total"), oldFiles/2)
		require.NoError(t, fetching.Wait())
	})
}

func TestContentIsNotSentAgainWhileItWouldBeRefused(t *testing.T) {
	const small, large = 512 << 10, 2 << 20
	// Content is refused from the lease's end, and kept back once a beat has ended the credit.
	for stalled, wasted := range map[time.Duration]float64{4600 * time.Millisecond: small + large, 6 * time.Second: 0} {
		rpctest.Simulate(t, func(t *testing.T) {
			c := startGateways(t, 1, gateway.Limits{})
			d, data := c.join("writer", wire.Permission_WRITE, 0), random(large)
			d.save(random(10))
			c.gateways[0].upstream.stall(c.hasRole("meta"))
			time.Sleep(stalled)
			saving := saveMany(1, small, d)
			saving.Go(func() error {
				return d.Put(c.ctx, &wire.PutBlockRequest{Folder: c.folder, Blocks: []*wire.Block{blockcodec.Encode(wire.Sum(data), data)}})
			})
			time.Sleep(20 * time.Second)
			require.Less(t, d.cable.sent.Load(), int64(small+large)*11/10)
			require.InDelta(t, wasted, c.gateways[0].count("wasted_bytes_total"), wasted/100)
			c.gateways[0].upstream.stalled.Store(nil)
			require.NoError(t, saving.Wait())
			d.hears(2)
		})
	}
}

func TestContentWaitsForItsTurnOnANewConnectionOrAnIdleOne(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const size = 512 << 10
		c := startGateways(t, 1, gateway.Limits{})
		first, idle := c.join("first", wire.Permission_WRITE, 0), c.beside("other").join("idle", wire.Permission_WRITE, 0)
		c.stallBlockServers(0)
		filling := first.saveUnoffered(60)
		time.Sleep(wire.DeviceBeat + 100*time.Millisecond)
		later := c.join("later", wire.Permission_WRITE, 0)
		saving := saveMany(1, size, idle, later)
		time.Sleep(500 * time.Millisecond)
		c.gateways[0].upstream.stalled.Store(nil)
		require.NoError(t, errors.Join(saving.Wait(), filling.Wait()))
		require.Less(t, max(idle.cable.sent.Load(), later.cable.sent.Load()), int64(size*11/10))
	})
}

func TestARefusedCommitsContentIsSentOnlyOnceMore(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const size = 512 << 10
		c := startGateways(t, 1, gateway.Limits{})
		d := c.join("writer", wire.Permission_WRITE, 0)
		c.gateways[0].upstream.stall(c.hasRole("meta"))
		saving := saveMany(1, size, d)
		time.Sleep(20 * time.Second)
		c.gateways[0].upstream.stalled.Store(nil)
		require.NoError(t, saving.Wait())
		require.InEpsilon(t, 2*size, d.cable.sent.Load(), 0.1)
	})
}

func TestACommitThatWasCutOffIsOfferedToTheNextGateway(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		first, moving := c.join("first", wire.Permission_WRITE, 0), c.join("moving", wire.Permission_WRITE, 1)
		c.stallBlockServers(0)
		c.stallBlockServers(1)
		filling, saving := first.saveUnoffered(200), saveMany(1, 1000, moving)
		c.eventually(func() bool {
			return c.gateways[0].count("commits_in_line") > 16 && c.gateways[1].count("commits_in_flight") == 1
		})
		moving.roam()
		c.gateways[1].stop()
		c.eventually(func() bool { return moving.Status().Gateway == c.gateways[0].address })
		time.Sleep(500 * time.Millisecond)
		c.gateways[0].upstream.stalled.Store(nil)
		require.NoError(t, errors.Join(saving.Wait(), filling.Wait()))
		require.Zero(t, c.gateways[0].count("unoffered_total"))
	})
}

func TestFetchesThatWaitForTheirOwnConnectionHoldNoRoom(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const files, size = 40, 64 << 10
		c := startGateways(t, 1, gateway.Limits{})
		d := c.join("reader", wire.Permission_WRITE, 0)
		require.NoError(t, saveMany(files, size, d).Wait())
		time.Sleep(25 * time.Second)
		c.stallBlockServers(0)
		var fetching errgroup.Group
		for _, revision := range d.hears(files) {
			fetching.Go(func() error {
				_, err := d.Fetch(c.ctx, c.folder, revision.Content.BlockHash(0), size)
				return err
			})
		}
		time.Sleep(500 * time.Millisecond)
		require.InDelta(t, 8*size, c.gateways[0].count("undelivered_bytes"), size)
		time.Sleep(7 * time.Second)
		require.Positive(t, c.gateways[0].count("refusals_total"))
		c.gateways[0].upstream.stalled.Store(nil)
		require.NoError(t, fetching.Wait())
	})
}

func TestManyOfAConnectionsSmallFilesAreReadAtOnce(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const files, size = 40, 8 << 10
		c := startCluster(t, gateway.Limits{})
		require.NoError(t, saveMany(files, size, c.join("author", wire.Permission_WRITE, 0)).Wait())
		reader := c.join("reader", wire.Permission_READ, 1)
		revisions := reader.hears(files)
		c.stallBlockServers(1)
		var fetching errgroup.Group
		for _, revision := range revisions {
			fetching.Go(func() error {
				_, err := reader.Fetch(c.ctx, c.folder, revision.Content.BlockHash(0), size)
				return err
			})
		}
		time.Sleep(100 * time.Millisecond)
		require.GreaterOrEqual(t, c.gateways[1].count("undelivered_bytes"), files*size)
		c.gateways[1].upstream.stalled.Store(nil)
		require.NoError(t, fetching.Wait())
	})
}
