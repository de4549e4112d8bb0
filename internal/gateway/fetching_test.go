package gateway_test

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"vouch/internal/gateway"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/sim/check"
	"vouch/internal/sim/fleet/distance"
	"vouch/internal/sim/fleet/gauge"
	"vouch/internal/sim/fleet/light"
	"vouch/internal/sim/workload"
	"vouch/internal/wire"
)

// peakSizes are those of 99 of the peak's files.
var peakSizes = slices.Concat(
	slices.Repeat([]int{2 << 10}, 25), slices.Repeat([]int{8 << 10}, 40), slices.Repeat([]int{32 << 10}, 20),
	slices.Repeat([]int{128 << 10}, 10), slices.Repeat([]int{512 << 10}, 3), []int{1 << 20},
)

// absence is a light device that has missed some files, which its gateway no longer has at hand.
type absence struct {
	*light.Device
	cluster *cluster
	cable   *cable
	author  *device
}

func startAbsence(t *testing.T, sizes []int, roundTrip, read time.Duration) absence {
	c := startGateways(t, 1, gateway.Limits{})
	a := absence{cluster: c, cable: new(cable), author: c.join("author", wire.Permission_WRITE, 0)}
	dialer := c.enrol("member", wire.Permission_READ)
	dialer.Network = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := a.cable.dial(ctx, address)
		return distance.Delay(conn, roundTrip), err
	}
	ctx, cancel := context.WithCancel(c.ctx)
	a.Device = light.New(ctx, light.Config{
		Dialer: dialer, Gateways: []string{c.gateways[0].address}, Folders: []*light.Folder{{ID: c.folder}},
		Blocks: new(light.Blocks), Gauge: new(gauge.Gauge), Recorder: new(check.Recorder),
	})
	t.Cleanup(func() { cancel(); a.Close() })
	require.NoError(t, a.Start(ctx))
	a.Suffer(workload.Offline)
	for some := range slices.Chunk(sizes, len(peakSizes)) {
		var ops []*wire.Op
		for _, size := range some {
			ops = append(ops, a.author.create(random(size)))
		}
		require.NoError(t, a.author.commit(c.ctx, ops...))
	}
	time.Sleep(25 * time.Second)
	c.slowReads(read)
	return a
}

// slowReads adds so much to the first gateway's round trips to the block servers.
func (c *cluster) slowReads(by time.Duration) {
	c.gateways[0].upstream.farTo.Store(new(func(address string) time.Duration {
		if c.hasRole("block")(address) {
			return by
		}
		return 0
	}))
}

// end returns how long the device then takes to have every file.
func (a absence) end() time.Duration {
	began := time.Now()
	a.Recover(workload.Offline)
	require.NoError(a.cluster.t, a.Sync(a.cluster.ctx))
	return time.Since(began)
}

// They take about 3 s, and over 8 with a fixed number of reads out.
func TestSlowReadsDoNotSetThePaceOfABacklog(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		a := startAbsence(t, slices.Repeat(peakSizes, 12), deviceRoundTrip, 200*time.Millisecond)
		require.Less(t, a.end(), 4*time.Second)
		require.Zero(t, a.cluster.gateways[0].count("refusals_total")+a.cluster.gateways[0].count("fallbacks_total"))
	})
}

func TestNewsWaitsBehindNoMoreOfABacklogThanTheWindowOnAFullLink(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const perSecond = 16 << 20
		a := startAbsence(t, slices.Repeat(peakSizes, 16), deviceRoundTrip, 50*time.Millisecond)
		a.cable.speed.Store(rate.NewLimiter(perSecond, packetBytes))
		a.Recover(workload.Offline)
		time.Sleep(3 * time.Second)
		a.author.save(nil)
		before, head := a.cable.received.Load(), uint32(a.cluster.head())
		a.cluster.eventually(func() bool {
			return slices.ContainsFunc(a.Recorder.Take().Folder(0).Sightings, func(s check.Sighting) bool { return s.Seq == head })
		})
		require.Less(t, a.cable.received.Load()-before, int64(5<<20))
	})
}

func TestLargeBlocksThatAreAskedForAsSmallOnesDoNotPileUpForASlowReader(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const blocks = 12
		c := startCluster(t, gateway.Limits{})
		content := c.join("author", wire.Permission_WRITE, 1).save(random(blocks * wire.BlockSize)).Content
		slow, dialer := &cable{}, c.enrol("reader", wire.Permission_READ)
		slow.speed.Store(rate.NewLimiter(megabit, packetBytes))
		dialer.Network = slow.dial
		reader := c.raw(dialer)
		c.slowReads(100 * time.Millisecond) // All are let in before any is answered.
		var gets errgroup.Group
		for _, hash := range wire.SplitHashes(content.Hashes) {
			gets.Go(func() error {
				_, err := wire.GatewayGet.Do(c.ctx, reader, &wire.GetBlockRequest{Folder: c.folder, Hash: hash[:], Size: 1})
				return err
			})
		}
		c.eventually(func() bool { return c.gateways[0].count("block_reads_total") == blocks })
		slow.speed.Store(nil)
		require.Equal(t, rpc.Overloaded, rpc.CodeOf(gets.Wait()))
	})
}
