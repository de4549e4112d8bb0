package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"vouch/internal/gateway"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

// startMembers gives a folder twelve members, whose first connections are spread over six gateways in three zones.
func startMembers(t *testing.T) (c *cluster, members []*device, home int) {
	c = startInZones(t, gateway.Limits{}, "a", "a", "b", "b", "c", "c")
	time.Sleep(5 * time.Second)
	for i := range 12 {
		members = append(members, c.join(fmt.Sprint("d", i), wire.Permission_WRITE, i%6))
		members[i].roam()
	}
	time.Sleep(7 * time.Second)
	at := c.meetingPlaces(members)
	require.Len(t, at, 1)
	return c, members, at[0]
}

// meetingPlaces has one member save, and returns the gateways that deliver it.
func (c *cluster) meetingPlaces(members []*device) (places []int) {
	var before []int
	for _, g := range c.gateways {
		before = append(before, g.count("deliveries_total"))
	}
	members[0].save(random(10))
	for _, d := range members {
		d.hears(int(c.head()))
	}
	for i, g := range c.gateways {
		if g.count("deliveries_total") > before[i] {
			places = append(places, i)
		}
	}
	return places
}

func (c *cluster) greetings() (sum int) {
	for _, g := range c.gateways {
		sum += g.count("greetings_total")
	}
	return sum
}

// The gateways still hear the home, so the planner does not help.
func TestABusyFoldersMembersMoveTogetherToAnotherZoneAndBack(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c, members, home := startMembers(t)
		for _, d := range members {
			d.cable.stall(func(address string) bool { return address == c.gateways[home].address })
		}
		c.eventually(func() bool {
			time.Sleep(time.Second)
			places := slices.DeleteFunc(c.meetingPlaces(members), func(i int) bool { return i == home }) // It has not heard them leave.
			return len(places) == 1 && places[0]/2 != home/2
		})
		for _, d := range members {
			d.cable.stalled.Store(nil)
		}
		c.eventually(func() bool {
			time.Sleep(time.Second)
			return slices.Equal(c.meetingPlaces(members), []int{home})
		})
	})
}

func TestAQuietFoldersMembersSpreadOutTheirHandshakes(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c, members, home := startMembers(t)
		time.Sleep(11 * time.Second)
		before := c.greetings()
		c.gateways[home].stop()
		time.Sleep(2 * time.Second)
		const homeless = 2 // Their only connection was to the home.
		require.LessOrEqual(t, c.greetings()-before, homeless+4)
		time.Sleep(5 * time.Second)
		for range 3 {
			c.meetingPlaces(members)
		}
		time.Sleep(time.Second)
		require.Len(t, c.meetingPlaces(members), 1)
	})
}

func TestAHomeThatWasOnlyBusyCostsNoHandshakeToReturnTo(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		m := startTeam(t, 2)
		d := m.devices[0]
		home := slices.IndexFunc(m.gateways, func(g *gatewayNode) bool { return g.address != d.Status().Gateway })
		before := m.greetings()
		d.cable.stall(func(address string) bool { return address == m.gateways[home].address })
		require.NoError(t, d.commitIn(m.folders[home].Id, d.create(nil)))
		time.Sleep(time.Second)
		d.cable.stalled.Store(nil)
		m.eventually(func() bool {
			time.Sleep(time.Second)
			ops := m.gateways[home].count("ops_total")
			return d.commitIn(m.folders[home].Id, d.create(nil)) == nil && m.gateways[home].count("ops_total") > ops
		})
		require.Equal(t, before, m.greetings())
	})
}

func TestAGatewayThatWasCutOffServesAgainOnceThatIsMended(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		m := startTeam(t, 2)
		cut, pinned := m.gateways[1], m.join("pinned", wire.Permission_WRITE, 1)
		cut.upstream.stall(func(string) bool { return true })
		var stuck errgroup.Group // Its block stands still, as it would on a path that crawls.
		stuck.Go(func() error { return pinned.commit(m.ctx, pinned.create(random(1000))) })
		require.NoError(t, m.saveEverywhere(1, 1000).Wait())
		time.Sleep(5 * time.Second)
		require.Equal(t, 1, m.gateways[0].count("homes"))
		cut.upstream.stalled.Store(nil)
		time.Sleep(6 * time.Second)
		require.Equal(t, 2, m.gateways[0].count("homes"))
		require.NoError(t, stuck.Wait())
	})
}
