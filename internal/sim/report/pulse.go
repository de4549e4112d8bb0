package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
)

// PulseInterval is the time that a Pulse covers.
const PulseInterval = 5 * time.Second

// Pulse is how a machine, or a load process on it, fared in the interval that ended at Second.
type Pulse struct {
	Host   string `json:"host"`
	Second int    `json:"second"`

	// Of a machine. Busy includes Stolen, and bytes are those of its network cards.
	Busy       float64 `json:"busy,omitzero"`
	Stolen     float64 `json:"stolen,omitzero"`
	BytesIn    uint64  `json:"bytes_in,omitzero"`
	BytesOut   uint64  `json:"bytes_out,omitzero"`
	Packets    uint64  `json:"packets,omitzero"` // Both ways.
	FreeMemory uint64  `json:"free_memory_bytes,omitzero"`
	FreeDisk   uint64  `json:"free_disk_bytes,omitzero"`

	// Of devices: the age of small files on arrival, and how many of them light ones had to ask for.
	Arrivals Latency `json:"arrivals_ms,omitzero"`
	Fetched  int     `json:"fetched,omitzero"`
	Connects int     `json:"connects,omitzero"`
}

// Glance sums up the pulses of one interval in a line.
func Glance(pulses []Pulse) string {
	var arrivals, fetched, connects int
	var memory, disk uint64
	for _, p := range pulses {
		memory, disk = least(memory, p.FreeMemory), least(disk, p.FreeDisk)
		arrivals, fetched, connects = arrivals+p.Arrivals.Count, fetched+p.Fetched, connects+p.Connects
	}
	seconds := PulseInterval.Seconds()
	spread := func(value func(Pulse) float64) string {
		known := slices.DeleteFunc(slices.Clone(pulses), func(p Pulse) bool { return value(p) == 0 })
		if len(known) == 0 {
			return "0"
		}
		slices.SortFunc(known, func(a, b Pulse) int { return cmp.Compare(value(b), value(a)) })
		if middle := known[len(known)/2]; middle.Host != known[0].Host {
			return fmt.Sprintf("%.0f (%s %.0f)", value(middle), known[0].Host, value(known[0]))
		}
		return fmt.Sprintf("%.0f", value(known[0]))
	}
	return fmt.Sprintf("%.0f arrivals/s, %d%% fetched; ms p50 %s, p99 %s; %% busy %s; MB/s %s; %d connects; least free: memory %s, disk %s",
		float64(arrivals)/seconds, 100*fetched/max(arrivals, 1),
		spread(func(p Pulse) float64 { return float64(p.Arrivals.P50) }), spread(func(p Pulse) float64 { return float64(p.Arrivals.P99) }),
		spread(func(p Pulse) float64 { return 100 * p.Busy }), spread(func(p Pulse) float64 { return float64(p.BytesIn+p.BytesOut) / 1e6 / seconds }), connects,
		humanize.IBytes(memory), humanize.IBytes(disk))
}
