package gateway

import (
	"maps"
	"slices"
	"time"

	"vouch/internal/gateway/homes"
	"vouch/internal/wire"
)

const (
	// mostArrivals is how many devices all gateways together send to any one in a round, since each is a handshake.
	mostArrivals = 600
	// leastStay is for a device without extra connections, which takes advice that comes with a greeting for a sign of failure.
	leastStay = 5 * time.Second
)

// advice is the homes that a main connection was last given.
type advice struct {
	table *wire.HomeTable
	homes map[uint64]string
}

// arrivals counts the devices sent to each gateway in a round. Nil has no limit.
type arrivals struct {
	sent map[string]int
	most int
}

// admit counts a device at all of the addresses, or at none.
func (a *arrivals) admit(addresses ...string) bool {
	if a == nil {
		return true
	}
	if slices.ContainsFunc(addresses, func(address string) bool { return a.sent[address] >= a.most }) {
		return false
	}
	for _, address := range addresses {
		a.sent[address]++
	}
	return true
}

// adviseHomes brings devices into line with the table, as many as a round allows.
func (s *Server) adviseHomes(here string) {
	table := s.planning.table.Load()
	if table == nil {
		return
	}
	room := &arrivals{sent: map[string]int{}, most: max(mostArrivals/len(table.Gateways), 1)}
	isHome := slices.Contains(table.Gateways, here)
	for _, c := range s.roster.sessions() {
		c.mu.Lock()
		// A device on a narrow link loses too much by moving to do so for balance alone.
		if hello := c.hello.Load(); hello.Homes && !hello.Narrow {
			c.tellHomes(table, room)
		} else if time.Since(c.since) > leastStay && (!isHome || !hello.Narrow && c.advice.table != table) {
			c.sendHome(table, here, room)
		}
		c.mu.Unlock()
	}
}

// tellHomes needs c.mu held.
func (c *session) tellHomes(table *wire.HomeTable, room *arrivals) {
	a := c.device.current()
	if hello := c.hello.Load(); a == nil || c.advice.table == table || !hello.Homes || hello.Extra {
		return
	}
	chosen := homes.Choose(table, a.counts)
	var fresh []string
	for folder, address := range chosen {
		if c.advice.homes[folder] != address {
			fresh = append(fresh, address)
		}
	}
	if !room.admit(fresh...) {
		return
	}
	if !maps.Equal(chosen, c.advice.homes) {
		wire.DeviceHomes.Insist(c.conn, &wire.Homes{Addresses: chosen})
	}
	c.advice = advice{table, chosen}
}

// sendHome advises a device that has one connection to move it to the home of one of its folders. It needs c.mu held.
func (c *session) sendHome(table *wire.HomeTable, here string, room *arrivals) {
	a := c.device.current()
	if a == nil {
		return
	}
	chosen := slices.Collect(maps.Values(homes.Choose(table, a.counts)))
	if len(chosen) > 0 && !slices.Contains(chosen, here) {
		if !room.admit(chosen[0]) {
			return
		}
		c.adviseMove(chosen[0])
	}
	c.advice.table = table
}
