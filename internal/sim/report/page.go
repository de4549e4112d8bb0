package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"
	"time"
)

//go:embed page.html
var pageSource string

var page = template.Must(template.New("page").Parse(pageSource))

// The plot's size, and the latencies at its foot and head.
const (
	plotWidth, plotHeight = 900.0, 300.0
	lowestMs, highestMs   = 1.0, 100_000.0
)

type (
	curve struct{ Name, Points string }
	tick  struct {
		At    float64
		Label string
	}
	band struct {
		X, Width, LabelY float64
		Name             string
	}
)

// WriteHTML writes a page of latency over time, with the events marked.
func (r *Report) WriteHTML(out io.Writer) error {
	x := func(second float64) float64 { return math.Round(min(second/r.Seconds, 1) * plotWidth) }
	y := func(ms Milliseconds) float64 {
		return math.Round(plotHeight * (1 - math.Log(min(max(float64(ms), lowestMs), highestMs))/math.Log(highestMs)))
	}
	trace := func(name string, value func(Moment) Milliseconds) curve {
		var points strings.Builder
		for _, moment := range r.Timeline {
			if moment.Count > 0 {
				fmt.Fprintf(&points, "%g,%g ", x(float64(moment.Second)+0.5), y(value(moment)))
			}
		}
		return curve{name, points.String()}
	}
	var seconds, levels []tick
	for step := 0.0; step <= 10; step++ {
		seconds = append(seconds, tick{x(r.Seconds * step / 10), fmt.Sprintf("%.4g s", r.Seconds*step/10)})
	}
	for ms := lowestMs; ms <= highestMs; ms *= 10 {
		levels = append(levels, tick{y(Milliseconds(ms)), (time.Duration(ms) * time.Millisecond).String()})
	}
	var bands []band
	for i, event := range r.Events {
		bands = append(bands, band{x(event.From), max(x(event.To)-x(event.From), 2), float64(14 + 14*(i%5)), event.Name})
	}
	var text strings.Builder
	if err := r.WriteText(&text); err != nil {
		return err
	}
	return page.Execute(out, map[string]any{
		"Report": r, "Text": text.String(), "Seconds": seconds, "Levels": levels, "Bands": bands,
		"Curves": []curve{
			trace("max", func(m Moment) Milliseconds { return m.Max }),
			trace("p99", func(m Moment) Milliseconds { return m.P99 }),
			trace("p50", func(m Moment) Milliseconds { return m.P50 }),
		},
	})
}
