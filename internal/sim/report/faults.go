package report

import (
	"fmt"
	"slices"
	"time"

	"vouch/internal/sim/check"
	"vouch/internal/sim/workload"
)

// Tally is what full devices counted of the faults that they met.
type Tally struct {
	Flips          int
	Repairs        []Repair
	FromNeighbours int64
	WrongPieces    int64
}

// Repair runs from the client's first read of a flipped bit until no file of the folder has it, or the device is switched off.
type Repair struct {
	Path         string
	Found, Ended check.Time
}

// Add counts another tally in.
func (t *Tally) Add(other Tally) {
	*t = Tally{t.Flips + other.Flips, append(t.Repairs, other.Repairs...), t.FromNeighbours + other.FromNeighbours, t.WrongPieces + other.WrongPieces}
}

// Damage is the fate of flipped bits. One that was never found was in a file that was replaced first, or on a device that restarted.
type Damage struct {
	Flipped  int     `json:"bits_flipped"`
	Repaired Latency `json:"found_to_repaired_ms"`
}

// Neighbours is what full devices gave each other.
type Neighbours struct {
	Bytes       int64 `json:"bytes"`
	WrongPieces int64 `json:"wrong_pieces"`
}

func (r *Report) addTallies(records []*Record, start check.Time) {
	var sum Tally
	for _, record := range records {
		sum.Add(record.Tally)
		if record.Machine == nil {
			r.DeviceFaults += record.Faults
		}
	}
	took := make([]time.Duration, len(sum.Repairs))
	for i, repair := range sum.Repairs {
		if took[i] = repair.Ended.Sub(repair.Found); repair.Ended == check.Never {
			took[i] = check.Infinite
		}
		if took[i] > check.Deadline {
			r.Warnings = append(r.Warnings, fmt.Sprintf("a slow repair of %s, found at %.1f s. Until repaired, ms: %s", repair.Path, repair.Found.Sub(start).Seconds(), milliseconds(took[i])))
		}
	}
	r.Damage, r.Neighbours = Damage{sum.Flips, Summarize(took)}, Neighbours{sum.FromNeighbours, sum.WrongPieces}
}

// around is the time whose saves are put down to an event.
func around(hit workload.Hit, start check.Time) check.Span {
	return check.Span{From: start.Add(hit.From - time.Second), To: start.Add(hit.To + aftermath)}
}

// outsideEvents sums up the saves that were around no event. A scattered one excuses none.
func outsideEvents(timings []check.Timing, hits []workload.Hit, start check.Time) Latency {
	var spans []check.Span
	for _, hit := range hits {
		if !hit.Scattered {
			spans = append(spans, around(hit, start))
		}
	}
	return toLast(timings, func(t *check.Timing) bool {
		return !slices.ContainsFunc(spans, func(s check.Span) bool { return s.From <= t.Due && t.Due < s.To })
	})
}
