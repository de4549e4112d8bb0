package report

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Rises has how far each of the servers' counters rose in each pulse, through the drain. Histograms' buckets are left out.
type Rises map[string][]float64

func (r Rises) add(name string, pulse int, rise float64) {
	r[name] = append(r[name], make([]float64, max(pulse+1-len(r[name]), 0))...)
	r[name][pulse] += rise
}

func (r Rises) merge(other Rises) {
	for name, rises := range other {
		for pulse, rise := range rises {
			r.add(name, pulse, rise)
		}
	}
}

// Count takes the rises of a server's counters up to some time after the start.
func (r *Record) Count(at time.Duration, duringRun bool, rises map[string]float64) {
	if r.Rises == nil {
		r.Counters, r.Rises = map[string]float64{}, Rises{}
	}
	for name, rise := range rises {
		if duringRun {
			r.Counters[name] += rise
		}
		if rise > 0 && !strings.Contains(name, "_bucket") {
			r.Rises.add(name, int((at-1)/PulseInterval), rise)
		}
	}
}

// reactions matches the counters of useful work, of work that was thrown away, and of each reason for moving a device.
var reactions = regexp.MustCompile(`^vouch_gateway_((?:ops|greetings|moves|sent_away|homes_left|refusals|unoffered|fallbacks|wasted\w*))_total(?:\{\w+="(.*)"\})?$`)

// course is a table of how the fleet reacted: a heading, and then rows of rates in up to twelve stretches of the run and its drain.
func (r *Report) course() (rows [][]string) {
	const mostColumns = 12
	series, pulses := Rises{}, 0
	for _, p := range r.Pulses {
		series.add("dials by devices", p.Second/int(PulseInterval.Seconds())-1, float64(p.Connects))
	}
	for name, rises := range r.Rises {
		if match := reactions.FindStringSubmatch(name); match != nil {
			series[strings.TrimSpace(strings.ReplaceAll(match[1]+" "+match[2], "_", " "))] = rises
		}
	}
	for _, rises := range series {
		pulses = max(pulses, len(rises))
	}
	width := (pulses + mostColumns - 1) / mostColumns
	heading := []string{"A second, from second"}
	for first := 0; first < pulses; first += width {
		heading = append(heading, fmt.Sprint(float64(first)*PulseInterval.Seconds()))
	}
	rows = append(rows, append(heading, "in all"))
	brief := func(n float64) string {
		if n < 10_000 {
			return humanize.FtoaWithDigits(n, map[bool]int{true: 1}[n < 10])
		}
		return strings.ReplaceAll(humanize.SIWithDigits(n, 1, ""), " ", "")
	}
	for _, name := range slices.Sorted(maps.Keys(series)) {
		row, all := []string{name}, 0.0
		for stretch := range slices.Chunk(slices.Concat(series[name], make([]float64, pulses-len(series[name]))), width) {
			sum := 0.0
			for _, rise := range stretch {
				sum += rise
			}
			row, all = append(row, brief(sum/float64(len(stretch))/PulseInterval.Seconds())), all+sum
		}
		rows = append(rows, append(row, brief(all)))
	}
	return rows
}
