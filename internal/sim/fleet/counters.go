package fleet

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"vouch/internal/sim/report"
)

// askTimeout is long, since a slow server's counters and profiles matter most.
const askTimeout = 10 * time.Second

var counterLine = regexp.MustCompile(`(?m)^(vouch_\w+_(?:total|sum|count|bucket)(?:\{.*\})?) (\S+)$`)

// ask reads a page of the server's monitor.
func (s *server) ask(ctx context.Context, page string, lasts time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, lasts+askTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+s.HTTP+page, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// readings are a server's counters, as last seen.
type readings map[string]float64

// advance returns how far each counter on a page of metrics has risen.
func (r readings) advance(page string) map[string]float64 {
	rises := map[string]float64{}
	for _, match := range counterLine.FindAllStringSubmatch(page, -1) {
		name := strings.Clone(match[1])
		value, _ := strconv.ParseFloat(match[2], 64) // The server wrote it.
		if rises[name] = value; value >= r[name] {   // Otherwise the server restarted, and counts from zero.
			rises[name] -= r[name]
		}
		r[name] = value
	}
	return rises
}

// count records the rise of the server's counters at each pulse, at the end of the run and when ctx ends.
// What rose while the server did not answer is put down to the next reading.
func (s *server) count(ctx context.Context) {
	m, last, length := s.machine, readings{}, s.machine.Plan.Duration.Duration
	read := func() map[string]float64 {
		page, _ := s.ask(context.WithoutCancel(ctx), "/metrics", 0) // Part is better than none.
		return last.advance(string(page))
	}
	m.sleepUntil(ctx, 0)
	read()
	for at, more := time.Duration(0), true; more; {
		next := max(at, m.recorder.Now().Sub(m.start)).Truncate(report.PulseInterval) + report.PulseInterval
		if at < length {
			next = min(next, length)
		}
		at, more = next, m.sleepUntil(ctx, next)
		rises := read()
		m.note(func(r *report.Record) { r.Count(at, at <= length, rises) })
	}
}
