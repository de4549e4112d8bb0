package report

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	plotWidth = 900.0
	panelGap  = 34.0
	highestMs = 100_000.0

	red, blue, green = "#d1495b", "#2f7fd1", "#2a9d6f"
)

type (
	plot struct {
		Top, Depth, Height float64
		Seconds            []tick
		Bands              []band
		Panels             []*panel
	}
	panel struct {
		Title  string
		Top    float64
		Levels []tick
		Curves []curve
		x, y   func(float64) float64
	}
	curve struct{ Name, Colour, Points string }
	tick  struct {
		At    float64
		Label string
	}
	band struct {
		X, Width, LabelY float64
		Name             string
	}
	// series is values by second.
	series map[float64]float64
)

// WritePlot draws latency, commits and machines' load over time, with the events marked, as SVG.
func (r *Report) WritePlot(out io.Writer) error { return render(out, "plot.svg", r.plot()) }

func (r *Report) plot() plot {
	p := plot{Top: panelGap, Height: panelGap}
	x := func(second float64) float64 { return math.Round(min(second/r.Seconds, 1) * plotWidth) }
	addPanel := func(title string, height float64, share func(float64) float64) *panel {
		top := p.Height
		y := func(value float64) float64 { return math.Round(top + height*(1-min(max(share(value), 0), 1))) }
		p.Panels, p.Height = append(p.Panels, &panel{Title: title, Top: top, x: x, y: y}), top+height+panelGap
		p.Depth = top + height - p.Top
		return p.Panels[len(p.Panels)-1]
	}

	latency := addPanel("Save to last, by the second in which it was due", 300, func(ms float64) float64 { return math.Log(ms) / math.Log(highestMs) })
	for ms := 1.0; ms <= highestMs; ms *= 10 {
		latency.level(ms, (time.Duration(ms) * time.Millisecond).String())
	}
	slowest, p99, p50, committed, most := series{}, series{}, series{}, series{}, 1.0
	for _, m := range r.Timeline {
		at := float64(m.Second) + 0.5
		if committed[at], most = float64(m.Committed), max(most, float64(m.Committed)); m.Count > 0 {
			slowest[at], p99[at], p50[at] = float64(m.Max), float64(m.P99), float64(m.P50)
		}
	}
	latency.trace("max", red, slowest)
	latency.trace("p99", blue, p99)
	latency.trace("p50", green, p50)

	commits := addPanel("Commits a second", 80, func(n float64) float64 { return n / most })
	commits.level(0, "0")
	commits.level(most, fmt.Sprint(most))
	commits.trace("", blue, committed)

	load := addPanel("Machines busy", 80, func(share float64) float64 { return share })
	for _, share := range []float64{0, 0.5, 1} {
		load.level(share, fmt.Sprint(100*share, "%"))
	}
	busiest, median := r.busyOverTime()
	load.trace("busiest", red, busiest)
	load.trace("median", green, median)

	for step := 0.0; step <= 10; step++ {
		p.Seconds = append(p.Seconds, tick{x(r.Seconds * step / 10), fmt.Sprintf("%.4g s", r.Seconds*step/10)})
	}
	for _, event := range r.Events {
		if !event.Scattered {
			p.Bands = append(p.Bands, band{x(event.From), max(x(event.To)-x(event.From), 2), p.Top + float64(14+14*(len(p.Bands)%5)), event.Name})
		}
	}
	return p
}

func (r *Report) busyOverTime() (busiest, median series) {
	shares := map[float64][]float64{}
	for _, pulse := range r.Pulses {
		if at := float64(pulse.Second) - PulseInterval.Seconds()/2; pulse.Busy > 0 && at < r.Seconds {
			shares[at] = append(shares[at], pulse.Busy)
		}
	}
	busiest, median = series{}, series{}
	for at, all := range shares {
		slices.Sort(all)
		busiest[at], median[at] = all[len(all)-1], all[len(all)/2]
	}
	return busiest, median
}

func (p *panel) level(value float64, label string) {
	p.Levels = append(p.Levels, tick{p.y(value), label})
}

func (p *panel) trace(name, colour string, values series) {
	var points strings.Builder
	for _, second := range slices.Sorted(maps.Keys(values)) {
		fmt.Fprintf(&points, "%g,%g ", p.x(second), p.y(values[second]))
	}
	p.Curves = append(p.Curves, curve{name, colour, points.String()})
}
