// Package distance tells a server that is far away from one that is busy. Load only ever lengthens a
// round trip, so the shortest one on a connection is its distance.
package distance

import (
	"context"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
)

const (
	leastSamples             = 5
	firstPause, longestPause = 10 * time.Millisecond, 5 * time.Minute
	// A shorter detour than this is not worth uneven work.
	leastDetour = 10 * time.Millisecond
)

// Far reports a round trip that is much longer than another. Zero is unknown, and is neither near nor far.
func Far(trip, nearest time.Duration) bool { return nearest > 0 && trip >= 2*nearest+leastDetour }

// Gauge holds the distance to one server. The zero value is ready, and safe for concurrent use.
type Gauge struct{ trip atomic.Int64 }

// RoundTrip is zero until it has been measured. It outlasts a connection, until the next one has been.
func (g *Gauge) RoundTrip() time.Duration { return time.Duration(g.trip.Load()) }

// Measure times ask, ever less often, until its connection ends. A refusal is as good as an answer.
func (g *Gauge) Measure(connection context.Context, ask func()) {
	shortest := longestPause
	for samples, pause := 1, firstPause; ; samples, pause = samples+1, min(2*pause, longestPause) {
		began := time.Now()
		if ask(); connection.Err() != nil {
			return
		}
		if shortest = min(shortest, time.Since(began)); samples >= leastSamples {
			g.trip.Store(int64(max(shortest, 1)))
		}
		if !clock.Sleep(connection, pause) {
			return
		}
	}
}
