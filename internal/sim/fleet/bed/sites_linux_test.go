package bed

import (
	"fmt"
	"net"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTCPSeesTheRoundTripBetweenZonesAndBetweenSites(t *testing.T) {
	const roundTrip = 400 * time.Millisecond
	here, there := &Site{}, &Site{}
	for _, b := range []*Bed{
		startOn(t, Network{ZoneRoundTrip: roundTrip, PacketBytes: 1500}, Machine{Zone: "z1"}, Machine{Zone: "z1"}, Machine{Zone: "z2"}),
		startOn(t, Network{RoundTrip: roundTrip, PacketBytes: 1500}, Machine{Far: true, Site: here}, Machine{Far: true, Site: here}, Machine{Far: true, Site: there}),
	} {
		require.Less(t, int64(send(t, b.Hosts[0], b.Hosts[1], 1<<20).Min_rtt), roundTrip.Microseconds(), "the quickest of hundreds of packets")
		require.GreaterOrEqual(t, int64(send(t, b.Hosts[0], b.Hosts[2], 1).Min_rtt), roundTrip.Microseconds())
	}
}

func TestNeighboursPayForTheirOwnLinksAndNotTheSites(t *testing.T) {
	const bytes = 1 << 18
	here, there := &Site{}, &Site{}
	b := startOn(t, Network{PacketBytes: 1500, Sites: []*Site{here, there}},
		Machine{Name: "device", Site: here}, Machine{Name: "neighbour", Site: here}, Machine{Name: "stranger", Site: there})
	send(t, b.Hosts[1], b.Hosts[0], bytes)
	hosts, sites, err := b.End()
	require.NoError(t, err)
	require.Greater(t, min(hosts[0].In.Bytes, hosts[1].Out.Bytes), int64(bytes))
	require.Zero(t, sites[0])

	send(t, b.Hosts[2], b.Hosts[0], bytes)
	hosts, sites, err = b.End()
	require.NoError(t, err)
	require.Greater(t, min(hosts[2].Out.Bytes, sites[1].BytesOut, sites[0].BytesIn, hosts[0].In.Bytes), int64(bytes))
	require.Less(t, sites[0].BytesOut, int64(bytes), "only acknowledgments left")
}

// paper is a bed without cards, whose packets are counted and then lost.
func paper(t *testing.T, site *Site, machines ...Machine) (b *Bed, offer func(from, to, packets int)) {
	t.Helper()
	b = &Bed{Network: Network{Sites: []*Site{site}}}
	for _, machine := range machines {
		b.Hosts = append(b.Hosts, &Host{Machine: machine})
	}
	require.NoError(t, b.Begin())
	return b, func(from, to, packets int) {
		for range packets {
			packet{data: make([]byte, 1500), path: b.route(b.Hosts[from], b.Hosts[to]), due: time.Now()}.advance()
		}
	}
}

func TestASitesDevicesShareItsLinkUntilItIsCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := &Site{Mbit: 12} // A packet takes 1 ms, so its buffer has room for 51.
		b, offer := paper(t, site, Machine{Name: "server"}, Machine{Name: "devices", Site: site}, Machine{Name: "devices", Site: site})
		offer(0, 1, 40)
		offer(0, 2, 40)
		time.Sleep(time.Second)
		require.EqualValues(t, 51, end(t, b)[1].In.Packets)

		site.Cut(true)
		offer(0, 1, 1)
		offer(1, 0, 2)
		offer(1, 2, 4)
		time.Sleep(time.Second)
		hosts := end(t, b)
		require.Zero(t, hosts[0].In.Packets)
		require.EqualValues(t, 4, hosts[1].In.Packets, "neighbours still reach each other")
	})
}

func TestASlowDevicesQueueDoesNotHoldItsSitesLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := &Site{Mbit: 12}
		b, offer := paper(t, site, Machine{Name: "server"}, Machine{Site: site, MbitOut: 12}, Machine{Site: site})
		require.NoError(t, b.Hosts[1].Limit(0.1))
		offer(1, 0, 20) // Each takes 10 ms, so its own buffer has room for 6.
		offer(2, 0, 40)
		time.Sleep(time.Second)
		require.EqualValues(t, 6+40, end(t, b)[0].In.Packets)
	})
}

func TestAnEntranceLeadsToItsHostsNetwork(t *testing.T) {
	host, entrance := start(t, 0, 1500, Machine{}).Hosts[0], Entrance(filepath.Join(t.TempDir(), "host"))
	require.NoError(t, host.Offer(entrance))
	var addresses []net.Addr
	require.NoError(t, entrance.Within(func() (err error) { addresses, err = net.InterfaceAddrs(); return err }))
	require.Contains(t, fmt.Sprint(addresses), host.Address.String())
}
