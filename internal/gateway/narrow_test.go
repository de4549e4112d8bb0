package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"vouch/internal/gateway"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

// megabit is a slow link's bytes a second. These tests count bytes, which a slow machine does not add to.
const megabit = 125_000

func TestNewsPassesContentOnASlowLink(t *testing.T) {
	for _, files := range []struct{ count, size int }{{6, 1 << 20}, {60, 64 << 10}} {
		t.Run(fmt.Sprint(files), func(t *testing.T) {
			rpctest.Simulate(t, func(t *testing.T) {
				c := startCluster(t, gateway.Limits{})
				author, reader := c.join("author", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 0)
				author.save(random(10))
				reader.hears(1)
				reader.cable.speed.Store(rate.NewLimiter(megabit, packetBytes))
				var fetches errgroup.Group
				for range files.count {
					hash := author.save(random(files.size)).Content.BlockHash(0)
					fetches.Go(func() error {
						_, err := reader.Fetch(c.ctx, c.folder, hash, files.size)
						return err
					})
				}
				for more := range 2 { // Before the link is known to be slow, and after.
					author.save(random(1 << 20))
					before := reader.cable.received.Load()
					reader.hears(files.count + 2 + more)
					require.Less(t, reader.cable.received.Load()-before, int64(8*megabit))
				}
				reader.cable.speed.Store(nil)
				require.NoError(t, fetches.Wait())
			})
		})
	}
}

func TestASaveOverASlowLinkIsNotBegunAgainAndAgain(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const size = 1 << 20
		c := startCluster(t, gateway.Limits{})
		author, reader := c.join("author", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 1)
		author.roam()
		author.cable.speed.Store(rate.NewLimiter(megabit, packetBytes))
		data := random(size)
		author.save(data)
		require.Less(t, author.cable.sent.Load(), int64(2*size))
		require.Equal(t, data, reader.download(reader.hears(1)[0]))
	})
}

func TestASlowReaderIsToldToWaitAndNotThatTheGatewayFailed(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		author := c.join("author", wire.Permission_WRITE, 1)
		hash := author.save(random(wire.BlockSize)).Content.BlockHash(0)
		slow, dialer := &cable{}, c.enrol("reader", wire.Permission_READ)
		slow.speed.Store(rate.NewLimiter(megabit, packetBytes))
		dialer.Network = slow.dial
		reader := c.raw(dialer)
		var gets errgroup.Group
		for asked := 0; c.gateways[0].count("refusals_total") == 0; asked++ {
			require.Less(t, asked, 200)
			gets.Go(func() error { // Each names another base, so that none is in the cache.
				_, err := wire.GatewayGet.Do(c.ctx, reader, &wire.GetBlockRequest{Folder: c.folder, Hash: hash[:], Base: random(wire.HashSize)})
				return err
			})
			time.Sleep(500 * time.Millisecond)
		}
		slow.speed.Store(nil)
		require.Equal(t, rpc.Overloaded, rpc.CodeOf(gets.Wait()))
	})
}
