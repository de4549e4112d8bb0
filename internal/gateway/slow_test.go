package gateway_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"vouch/internal/gateway"
	"vouch/internal/wire"
)

func TestAGatewayBehindASlowPathIsPassedOver(t *testing.T) {
	c := startCluster(t, gateway.Limits{})
	author, reader := c.join("author", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 1)
	author.save(random(10))
	reader.hears(1)
	c.gateways[0].upstream.slowTo.Store(&c.gateways[1].address)
	c.gateways[0].upstream.speed.Store(rate.NewLimiter(32<<10, packetBytes))
	data := random(1 << 20) // It would cross in 32 s, which is longer than a commit waits.
	author.save(data)
	author.save(random(10))
	require.Equal(t, data, reader.download(reader.hears(3)[1]))
}

func TestADeviceIsOfflineWhileItsGatewayServesNobody(t *testing.T) {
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
}

func TestADeviceWithALowLimitIsSentNoLargeContentUnasked(t *testing.T) {
	c := startGateways(t, 1, gateway.Limits{})
	author, reader := c.join("author", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 0)
	reader.locked(func() { reader.grants = nil })
	reader.KeepNarrow(true)
	reader.until(func() bool { return reader.grants != nil }) // A welcome answers its hello.
	author.save(random(1 << 20))
	reader.hears(1)
	reader.locked(func() { require.Empty(t, reader.inline) })
}
