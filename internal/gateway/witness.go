package gateway

import (
	"slices"
	"strings"
	"time"

	"vouch/internal/gateway/homes"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// witnessedBeat is enough for a device whose other gateways will tell it if this one falls silent.
	// It has to find only a cut in its own path, and within the promised ten seconds.
	witnessedBeat = 5 * time.Second
	// silentAfter is how long a neighbour has to answer before devices are told to check on it.
	silentAfter = 400 * time.Millisecond
	// longestAddress is a host name and a port.
	longestAddress = 260
)

// noteOthers takes the other gateways that a device is connected to. Each is a witness for the rest.
func noteOthers(conn *rpc.Conn, others *wire.Gateways) {
	c := conn.Session.Load().(*session)
	var addresses []string
	for _, address := range others.Addresses[:min(len(others.Addresses), homes.MostConnections)] {
		addresses = append(addresses, strings.Clone(address[:min(len(address), longestAddress)]))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case len(addresses) > 0 && len(c.others) == 0:
		conn.Beat(witnessedBeat)
	case len(addresses) == 0 && len(c.others) > 0:
		conn.Beat(wire.DeviceBeat)
	}
	c.others = addresses
}

// tellSilence has the devices that are also connected to a neighbour check on it. It moves nobody.
func (s *Server) tellSilence(address string) {
	for _, c := range s.roster.sessions() {
		c.mu.Lock()
		concerned := slices.Contains(c.others, address)
		c.mu.Unlock()
		if concerned {
			_ = wire.DeviceSilent.Send(c.conn, &wire.Gateways{Addresses: []string{address}}) // Its beat will be missed anyway.
		}
	}
}
