package console

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"vouch/internal/health"
	"vouch/internal/meta/activity"
	"vouch/internal/wire"
)

const (
	// lateAfter is how old a sample is once the next has taken as long as their pace. A survey is slow when servers do not answer.
	lateAfter = 2 * sampleEvery
	// staleAfter outlasts the slowest survey, in which nothing answers.
	staleAfter = 20 * time.Second
)

// summary is the report, with the tables that explain it.
type summary struct {
	health.Report
	At      int64
	Stale   bool
	Tiles   []tile
	Plots   []plot
	Damaged table[*wire.DeviceHealth]
	Busy    table[*wire.Activity]
	Lagging table[*wire.ConnectedDevice]
	// BusySince is when Busy's counts begin, if a restart has cut them short.
	BusySince int64
}

type tile struct {
	health.Figure
	Label, Link string
	Bad         bool
}

// table lists the worst of something. Unless it is Whole, having no rows proves nothing.
type table[Row any] struct {
	Rows  []Row
	Whole bool
}

func worst[Row any](rows []Row, whole bool) table[Row] {
	return table[Row]{rows[:min(listed, len(rows))], whole}
}

func (c *console) overview(context.Context, *http.Request) (any, error) {
	return summarize(c.watch.current(), time.Now()), nil
}

func summarize(latest *sample, now time.Time) summary {
	r := health.Judge(latest.Facts)
	if len(r.Problems) == 0 && now.Sub(latest.At) > lateAfter {
		r.Doubts = append(r.Doubts, "some servers are slow to answer, so this page may be out of date")
	}
	problem := func(kind health.Kind, label, link string) tile {
		return tile{r.Counts[kind], label, link, r.Counts[kind].N > 0}
	}
	const troubled = "/devices?show=problems"
	var busySince int64
	if since := latest.Recent.GetSinceNs(); now.Sub(time.Unix(0, since)) < activity.Window {
		busySince = since
	}
	s := summary{
		BusySince: busySince,
		Report:    r, At: latest.At.UnixNano(), Stale: now.Sub(latest.At) > staleAfter,
		Tiles: []tile{
			{Figure: r.Devices.Enrolled, Label: "devices enrolled", Link: "/devices"},
			{Figure: r.Devices.Connected, Label: "connected", Link: "/devices"},
			problem(health.Behind, "behind", troubled),
			problem(health.Sick, "sick", troubled),
			problem(health.LostSaves, "with lost work", troubled),
			problem(health.MassChanges, "with a mass change", troubled),
			problem(health.Braked, "braked", troubled),
			problem(health.Holding, "with held files", troubled),
			problem(health.MissingCopies, "copies missing", ""),
		},
		Plots: []plot{
			newPlot("Commits", "a second", "unknown", "Across the gateways that answer.", latest.Points, func(p point) float64 { return p.CommitsPerSecond }),
			newPlot("Save to acknowledgment", "ms, p99", "none timed", "From a commit's arrival at a gateway.", latest.Points, func(p point) float64 { return p.AcknowledgeMS }),
			newPlot("Save to last member", "ms, p99", "none timed", "Until it is readable on every connected member.", latest.Points, func(p point) float64 { return p.ToLastMS }),
		},
		Damaged: worst(latest.Fleet.GetDamaged(), latest.Fleet != nil),
		Busy:    worst(byDevice(latest.Recent.GetDevices()), latest.Recent != nil && r.Counts[health.StoppedGroups] == health.Exactly(0)),
		Lagging: worst(latest.Lagging(), r.Counts[health.Behind].Exact),
	}
	if r.Vault != nil {
		s.Tiles = append(s.Tiles, tile{health.Exactly(uint64(r.Vault.LagS)), "seconds of the vault's lag", "", r.Counts[health.LateShards].N > 0})
	}
	return s
}

func byDevice(recent []*wire.Activity) []*wire.Activity {
	sums := map[string]*wire.Activity{}
	for _, a := range recent {
		if sums[a.Device] == nil {
			sums[a.Device] = &wire.Activity{Device: a.Device}
		}
		sums[a.Device].Add(a)
	}
	return slices.SortedFunc(maps.Values(sums), wire.Busier)
}
