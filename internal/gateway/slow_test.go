package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"vouch/internal/gateway"
	"vouch/internal/gateway/homes"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestAGatewayBehindASlowPathIsPassedOver(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		author, reader := c.join("author", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 1)
		author.save(random(10))
		reader.hears(1)
		c.gateways[0].upstream.slowTo.Store(&c.gateways[1].address)
		c.gateways[0].upstream.speed.Store(rate.NewLimiter(128<<10, packetBytes))
		// Each crosses too soon for the gateway to fall silent, and together they would take longer than the test may.
		const writers, saves, size = 100, 12, 16 << 10
		require.NoError(t, saveMany(saves, size, slices.Repeat([]*device{author}, writers)...).Wait())
		require.Len(t, reader.download(reader.hears(1 + writers*saves)[writers*saves]), size)
	})
}

func TestADeviceIsOfflineWhileItsGatewayServesNobody(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startGateways(t, 1, gateway.Limits{})
		d := c.join("laptop", wire.Permission_WRITE, 0)
		c.gateways[0].upstream.stall(func(address string) bool {
			return slices.ContainsFunc(c.servers, func(s *wire.Server) bool { return s.Address == address && s.Role == "meta" })
		})
		c.eventually(func() bool {
			status := d.Status()
			return !status.Connected && status.Err != nil && strings.Contains(status.Err.Error(), "cannot reach the metadata servers")
		})
		c.gateways[0].upstream.stalled.Store(nil)
		c.eventually(func() bool { return d.Status().Connected })
		d.save(random(10))
		d.hears(1)
	})
}

func TestADeviceWithALowLimitIsSentNoLargeContentUnasked(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startGateways(t, 1, gateway.Limits{})
		author, reader := c.join("author", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 0)
		reader.locked(func() { reader.grants = nil })
		reader.KeepNarrow(true)
		reader.until(func() bool { return reader.grants != nil }) // A welcome answers its hello.
		author.save(random(1 << 20))
		reader.hears(1)
		reader.locked(func() { require.Empty(t, reader.inline) })
	})
}

func TestADeviceThatOnceMetASlowGatewayLeavesItAgain(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		author, reader := c.join("author", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 0)
		slow := c.gateways[0].address
		reader.cable.slowTo.Store(&slow)
		reader.cable.speed.Store(rate.NewLimiter(32<<10, packetBytes))
		reader.stop()
		reader.KeepNarrow(true)
		reader.KeepNarrow(false)
		reader.start()
		c.eventually(func() bool { return reader.Status().Gateway == slow })
		reader.roam()
		author.save(random(900_000))
		require.Len(t, reader.download(reader.hears(1)[0]), 900_000)
		require.NotEqual(t, slow, reader.Status().Gateway)
	})
}

func TestAFolderLeavesAHomeOnACrippledLinkAndReturnsOnceThatIsMended(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c, members, home := startMembers(t)
		other := c.gateways[(home+1)%6]
		c.gateways[home].upstream.speed.Store(rate.NewLimiter(megabit, packetBytes))
		began := time.Now()
		members[0].save(random(900_000))
		for _, d := range members[1:] {
			require.Len(t, d.download(d.hears(2)[1]), 900_000)
		}
		require.Less(t, time.Since(began), 6500*time.Millisecond, "leaving takes up to 6.03 s, and one copy would take that link 7")
		c.gateways[home].upstream.speed.Store(nil)
		time.Sleep(30 * time.Second) // A crawl is believed for 40.
		c.eventually(func() bool {
			time.Sleep(time.Second)
			return other.count("homes") == 6 && slices.Equal(c.meetingPlaces(members), []int{home})
		})
	})
}

func TestAGatewayWhoseNewsIsSecondsLateSendsIdleDevicesAwayToo(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startGateways(t, 4, gateway.Limits{})
		c.join("idle", wire.Permission_READ, 0)
		time.Sleep(10 * time.Second)
		for _, g := range c.gateways[:2] { // As if a zone.
			g.upstream.lateTo.Store(new(c.hasRole("meta")))
		}
		time.Sleep(8 * time.Second)
		require.Positive(t, c.gateways[0].count("sent_away_total", "slow"))
	})
}

func TestAGatewayThatIsNearlyFullAsksIdleMainConnectionsToGo(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const room = 6 // Connections that have said hello.
		c := startGateways(t, 2, gateway.Limits{Connections: 8})
		time.Sleep(5 * time.Second)
		home := 0
		if homes.Of(&wire.HomeTable{Gateways: []string{c.gateways[0].address, c.gateways[1].address}}, c.folder, room)[0] != c.gateways[0].address {
			home = 1
		}
		idle := c.gateways[1-home]
		for i := range room - 1 {
			c.join(fmt.Sprint("d", i), wire.Permission_READ, 1-home).roam()
		}
		c.eventually(func() bool { return c.gateways[home].count("extra_connections") == room-1 })
		require.Equal(t, room-1, idle.count("devices"))
		c.join("last", wire.Permission_READ, 1-home)
		c.eventually(func() bool { return idle.count("devices")+idle.count("extra_connections") < room })
	})
}
