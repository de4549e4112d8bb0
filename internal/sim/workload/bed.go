package workload

import (
	"time"

	"vouch/internal/config"
)

// Bed describes the machines and the network that a run on one machine imitates.
// A run on many machines has real ones, and does not use it.
type Bed struct {
	// How many servers of each role, if not the default.
	Meta    int `toml:"meta"`
	Block   int `toml:"block"`
	Gateway int `toml:"gateway"`
	// RoundTrip is between devices and servers. TCP sees it.
	RoundTrip config.Duration `toml:"round_trip"`
	// ZoneRoundTrip is between servers in different zones.
	ZoneRoundTrip config.Duration `toml:"zone_round_trip"`
	// DistantRoundTrip is added between the Distant hosts and all others.
	Distant          []string        `toml:"distant"`
	DistantRoundTrip config.Duration `toml:"distant_round_trip"`
	PacketBytes      int             `toml:"packet_bytes"`
	// These are by host: a server's name, or light1, full1 and so on for the machines of devices.
	MbitIn  map[string]float64 `toml:"mbit_in"`
	MbitOut map[string]float64 `toml:"mbit_out"`
	Cores   map[string]float64 `toml:"cores"`
}

// NeedsHosts reports whether each part of the run must have a machine of its own.
func (w Workload) NeedsHosts() bool {
	b := w.Bed
	return w.Sites.Count > 0 || b.ZoneRoundTrip.Duration != 0 || b.RoundTrip.Duration != 0 || b.PacketBytes != 0 || len(b.Distant)+len(b.MbitIn)+len(b.MbitOut)+len(b.Cores) > 0
}

func (b Bed) check() (p problems) {
	for key, count := range map[string]int{"meta": b.Meta, "block": b.Block, "gateway": b.Gateway} {
		p.unless(count >= 0, "bed.%s is %d, but cannot be negative", key, count)
	}
	for key, trip := range map[string]config.Duration{"round_trip": b.RoundTrip, "zone_round_trip": b.ZoneRoundTrip, "distant_round_trip": b.DistantRoundTrip} {
		p.unless(trip.Duration >= 0 && trip.Duration <= time.Second, "bed.%s is %s, but must be from 0 to 1s", key, trip)
	}
	if b.PacketBytes != 0 {
		p.between("bed.packet_bytes", float64(b.PacketBytes), 576, 65535)
	}
	for host, mbit := range b.MbitIn {
		p.between("bed.mbit_in."+host, mbit, 0.01, 1e5)
	}
	for host, mbit := range b.MbitOut {
		p.between("bed.mbit_out."+host, mbit, 0.01, 1e5)
	}
	for host, cores := range b.Cores {
		p.between("bed.cores."+host, cores, 0.01, 1000)
	}
	return p
}
