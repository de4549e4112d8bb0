package placement

import (
	"slices"

	"vouch/internal/wire"
)

// ZonesToOutlast is how many zones a cluster needs, to go on saving in two after it has lost one.
const ZonesToOutlast = Quorum + 1

// Zone is servers that can fail together.
type Zone struct{ name, server string }

// ZoneOf returns a server's zone. One that names none is a zone of its own.
func ZoneOf(server *wire.Server) Zone {
	if key := server.ZoneKey(); key != "" {
		return Zone{name: key}
	}
	return Zone{server: server.Name}
}

// CountZones returns how many zones the servers are in.
func CountZones(servers []*wire.Server) int {
	zones := map[Zone]bool{}
	for _, server := range servers {
		zones[ZoneOf(server)] = true
	}
	return len(zones)
}

func started(servers []*wire.Server) []*wire.Server {
	return slices.DeleteFunc(slices.Clone(servers), (*wire.Server).GetAwaited)
}

// Widens reports a server that would bring a new zone to a layout which is not yet Zoned.
func (l *Layout) Widens(server *wire.Server) bool {
	return !l.Zoned() && CountZones(append(started(l.Servers), server)) > l.zones
}

// Zones counts those in which a server has run.
func (l *Layout) Zones() int { return l.zones }

// Zoned reports whether saves have to outlast the loss of a zone. One that is being drained counts until it is removed.
func (l *Layout) Zoned() bool { return l.zones >= ZonesToOutlast }

// Safe reports whether copies on these servers are enough for a commit to name a block.
func (l *Layout) Safe(holders []*wire.Server) bool {
	return len(holders) >= Quorum && !l.Huddled(holders)
}

// Huddled reports whether a zoned cluster has several copies of a block, all in one zone.
func (l *Layout) Huddled(holders []*wire.Server) bool {
	return l.Zoned() && len(holders) >= Quorum &&
		!slices.ContainsFunc(holders, func(s *wire.Server) bool { return ZoneOf(s) != ZoneOf(holders[0]) })
}

// LastResorts lists the draining servers that may have to take a save, since the others could not outlast a zone's loss.
func (l *Layout) LastResorts(p Partition) []*wire.Server {
	if !l.Zoned() || l.activeZones >= ZonesToOutlast {
		return nil
	}
	return l.Order(p)[len(l.Writable(p)):]
}
