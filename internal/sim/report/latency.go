package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"vouch/internal/sim/check"
)

// Milliseconds is a latency.
type Milliseconds float64

// Infinite stands for a save that never arrived, since JSON has no infinity.
const Infinite Milliseconds = 1e308

func milliseconds(d time.Duration) Milliseconds {
	if d == check.Infinite {
		return Infinite
	}
	return Milliseconds(d.Microseconds()) / 1000
}

func (m Milliseconds) duration() time.Duration { return time.Duration(math.Round(float64(m) * 1e6)) }

func (m Milliseconds) String() string {
	if m == Infinite {
		return "never"
	}
	return fmt.Sprintf("%.1f", float64(m))
}

// Latency sums up some saves. Percentiles are by nearest rank.
type Latency struct {
	Count int          `json:"count"`
	P50   Milliseconds `json:"p50"`
	P99   Milliseconds `json:"p99"`
	Max   Milliseconds `json:"max"`
}

// Summarize sorts durations, and sums them up.
func Summarize(durations []time.Duration) Latency {
	slices.Sort(durations)
	return Latency{Count: len(durations), P50: rank(durations, 0.5), P99: rank(durations, 0.99), Max: rank(durations, 1)}
}

func rank(sorted []time.Duration, share float64) Milliseconds {
	if len(sorted) == 0 {
		return 0
	}
	return milliseconds(sorted[int(math.Ceil(share*float64(len(sorted))))-1])
}

// toLast sums up save-to-last over the saves that match.
func toLast(timings []check.Timing, matches func(*check.Timing) bool) Latency {
	var durations []time.Duration
	for i := range timings {
		if matches(&timings[i]) {
			durations = append(durations, timings[i].ToLast)
		}
	}
	return Summarize(durations)
}

// Group is the save-to-last of one class of saves.
type Group struct {
	Name string `json:"name"`
	Latency
}

func groupBy[K cmp.Ordered](timings []check.Timing, key func(*check.Timing) K, name func(K) string) []Group {
	classes := map[K][]time.Duration{}
	for i := range timings {
		class := key(&timings[i])
		classes[class] = append(classes[class], timings[i].ToLast)
	}
	groups := []Group{}
	for _, class := range slices.Sorted(maps.Keys(classes)) {
		groups = append(groups, Group{name(class), Summarize(classes[class])})
	}
	return groups
}

// sizeClass rounds a size up to 4 KiB times a power of 16.
func sizeClass(t *check.Timing) int64 {
	class := int64(4 << 10)
	for class < t.Size {
		class *= 16
	}
	return class
}

// rates holds each folder's saves a second.
type rates map[int32]float64

func folderRates(timings []check.Timing, duration time.Duration) rates {
	r := rates{}
	for i := range timings {
		r[timings[i].Folder]++
	}
	for folder := range r {
		r[folder] /= duration.Seconds()
	}
	return r
}

// class rounds the rate of a save's folder up to a power of ten, of at least 1.
func (r rates) class(t *check.Timing) int {
	class := 1
	for float64(class) < r[t.Folder] {
		class *= 10
	}
	return class
}

func rateName(class int) string { return fmt.Sprintf("in folders of up to %d saves/s", class) }

// isSmall holds for the saves that the latency goals speak of.
func isSmall(t *check.Timing) bool { return t.Size <= check.SmallFile }

func sizeName(class int64) string    { return "up to " + humanize.IBytes(uint64(class)) }
func members(t *check.Timing) int32  { return t.Members }
func membersName(count int32) string { return fmt.Sprint(count, " members") }

func keep(timings []check.Timing, matches func(*check.Timing) bool) []check.Timing {
	return slices.DeleteFunc(slices.Clone(timings), func(t check.Timing) bool { return !matches(&t) })
}
