package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/gateway"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/sim/fleet/distance"
	"vouch/internal/wire"
)

const (
	// One device of the peak's busiest folder makes so many saves a second, of about this size.
	arrivalRate, arrivalSize = 147, 48 << 10
	deviceRoundTrip          = 20 * time.Millisecond
)

// joinFar is join at a distance.
func (c *cluster) joinFar(name string, permission wire.Permission, gateway int) *device {
	return c.joinOver(name, permission, gateway, func(conn net.Conn) net.Conn { return distance.Delay(conn, deviceRoundTrip) })
}

// drain returns how many times faster than they arrived a backlog is committed, once the windows have opened.
func (d *device) drain(saves int) float64 {
	q := d.startQueue()
	for range saves {
		q.edits(arrivalSize, 1)
	}
	committed := func() int { return d.cluster.gateways[0].count("ops_total") }
	d.cluster.eventually(func() bool { return committed() >= saves*2/5 })
	began, left := time.Now(), saves-committed()
	d.cluster.eventually(func() bool { return committed() == saves })
	return float64(left) / time.Since(began).Seconds() / arrivalRate
}

// The folder's commits also wait in line at first, for room in the window of deliveries.
func TestABacklogDrainsFastThoughItsShardIsSlow(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startGateways(t, 1, gateway.Limits{})
		writer := c.joinFar("writer", wire.Permission_WRITE, 0)
		for i := range 2 {
			c.joinFar(fmt.Sprint("member", i), wire.Permission_READ, 0)
		}
		c.gateways[0].upstream.stall(func(address string) bool {
			if c.hasRole("meta")(address) {
				time.Sleep(50 * time.Millisecond)
			}
			return false
		})
		times := writer.drain(2000)
		require.Greater(t, times, 3.5)
	})
}

// Another folder's commits, which wait with their content behind its offers, leave no device any credit.
func TestABacklogDrainsFastThoughEveryCommitHasToBeOffered(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startGateways(t, 1, gateway.Limits{})
		flooded := c.beside("flooded")
		writer, other := c.joinFar("writer", wire.Permission_WRITE, 0), flooded.join("other", wire.Permission_WRITE, 0)
		var mux rpc.Mux
		wire.DeviceTurn.Handle(&mux, func(*rpc.Conn, *wire.Turn) {})
		conn, err := other.dialer.Dial(c.ctx, c.gateways[0].address, identity.Gateway, &mux)
		require.NoError(t, err)
		for range 400 { // Each keeps its turn for half a second.
			wire.GatewayOffer.Insist(conn, &wire.Offer{Folder: flooded.folder, Id: rand.Uint64(), Ops: wire.MaxCommitOps})
		}
		time.Sleep(10 * time.Millisecond)
		filling := other.saveUnoffered(16)
		c.eventually(func() bool { return c.gateways[0].count("commits_in_flight") == 16 })
		time.Sleep(10 * time.Millisecond)
		require.Greater(t, writer.drain(400), 3.5)
		require.Equal(t, 16, c.gateways[0].count("commits_in_flight"))
		conn.Close()
		require.NoError(t, filling.Wait())
	})
}

// slowPath adds so much to each read and write between the first two gateways, as a starved one does.
func (c *cluster) slowPath(by time.Duration) {
	c.gateways[0].upstream.stall(func(address string) bool {
		if address == c.gateways[1].address {
			time.Sleep(by)
		}
		return false
	})
}

func TestACommitWaitsForNoSlowGatewayAndItsContentIsNotReadAgain(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const saves, slow = 5, 150 * time.Millisecond
		c := startCluster(t, gateway.Limits{})
		author, reader := c.join("author", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 1)
		author.save(random(10))
		reader.hears(1)
		c.slowPath(slow)
		for i := range saves {
			began, data := time.Now(), random(1000)
			author.save(data)
			revision := reader.hears(i + 2)[i+1]
			require.Less(t, time.Since(began), slow)
			require.Equal(t, data, reader.download(revision))
			require.Less(t, time.Since(began), 4*slow)
		}
		require.Zero(t, c.gateways[1].count("block_reads_total"))
	})
}
