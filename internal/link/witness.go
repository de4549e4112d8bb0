package link

import (
	"slices"

	"vouch/internal/wire"
)

// connections lists the main one and the extra ones. The caller holds c.mu.
func (c *Client) connections() []*connection {
	if c.current == nil {
		return nil
	}
	all := []*connection{c.current}
	for _, h := range c.homes {
		if h.extra != nil {
			all = append(all, h.extra)
		}
	}
	return all
}

// nameWitnesses tells each gateway of the others, which lets it beat less often. The caller holds c.mu.
func (c *Client) nameWitnesses() {
	all := c.connections()
	for _, n := range all {
		var others []string
		for _, other := range all {
			if other != n {
				others = append(others, other.address)
			}
		}
		if slices.Sort(others); !slices.Equal(others, n.others) {
			if n.others = others; wire.GatewayOthers.Send(n.Conn, &wire.Gateways{Addresses: others}) != nil {
				n.Close()
			}
		}
	}
}

// toldSilent checks on gateways that another cannot hear.
func (n *connection) toldSilent(silent *wire.Gateways) {
	c := n.client
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, other := range c.connections() {
		if slices.Contains(silent.Addresses, other.address) {
			other.Doubt()
		}
	}
}

// zones has each gateway's, by address, if it names one.
type zones map[string]string

func zonesOf(listed *wire.ClusterMap) zones {
	z := zones{}
	for _, gateway := range listed.GetServers() {
		if gateway.Zone != "" {
			z[gateway.Address] = gateway.Zone
		}
	}
	return z
}

// shared reports whether two gateways are likely to fail together.
func (z zones) shared(a, b string) bool { return z[a] != "" && z[a] == z[b] }
