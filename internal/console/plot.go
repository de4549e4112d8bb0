package console

import (
	"fmt"
	"math"
	"strings"

	"vouch/internal/wire"
)

// point is what the gateways did between two samples.
type point struct {
	CommitsPerSecond float64
	AcknowledgeMS    float64 // 99th percentiles.
	ToLastMS         float64
}

// between skips a gateway that was down at either moment, or restarted.
func between(before, now *sample) point {
	earlier := map[string]*wire.GatewayStats{}
	for _, server := range before.Health.Servers {
		earlier[server.Name] = server.Gateway
	}
	var commits uint64
	var acknowledge wire.Histogram
	for _, server := range now.Health.Servers {
		was, is := earlier[server.Name], server.Gateway
		if was != nil && is != nil && is.Commits >= was.Commits && is.Deliveries >= was.Deliveries {
			commits += is.Commits - was.Commits
			addGrowth(&acknowledge, was.CommitLatency, is.CommitLatency)
		}
	}
	return point{CommitsPerSecond: float64(commits) / now.At.Sub(before.At).Seconds(), AcknowledgeMS: p99(&acknowledge)}
}

func addGrowth(total, was, is *wire.Histogram) {
	if total.Counts == nil {
		total.UpperBoundsS, total.Counts = is.GetUpperBoundsS(), make([]uint64, len(is.GetCounts()))
	}
	for i := range min(len(total.Counts), len(was.GetCounts()), len(is.GetCounts())) {
		total.Counts[i] += is.Counts[i] - min(is.Counts[i], was.Counts[i])
	}
}

// p99 returns, in milliseconds, the top of the bucket that holds that percentile.
func p99(h *wire.Histogram) float64 {
	var total, seen uint64
	for _, count := range h.Counts {
		total += count
	}
	for i, count := range h.Counts {
		if seen += count; total > 0 && seen*100 >= total*99 {
			return 1000 * h.UpperBoundsS[min(i, len(h.UpperBoundsS)-1)]
		}
	}
	return 0
}

// plot is a line in a box that is keptPoints wide and 100 high.
type plot struct {
	Title, Unit, About string
	Now, Top           float64
	Line               string
}

func newPlot(title, unit, about string, points []point, value func(point) float64) plot {
	p := plot{Title: title, Unit: unit, About: about, Top: 1}
	for _, point := range points {
		p.Now = value(point)
		p.Top = max(p.Top, roundUp(p.Now))
	}
	var line strings.Builder
	for i, point := range points {
		fmt.Fprintf(&line, "%d,%.1f ", keptPoints-len(points)+i+1, 100-100*value(point)/p.Top)
	}
	p.Line = line.String()
	return p
}

// roundUp keeps one significant digit.
func roundUp(x float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(max(x, 1))))
	return math.Ceil(x/unit) * unit
}
