// Package admission decides which work a gateway takes on, and in what order. It has no clock, lock or network.
//
// A Limit bounds the work in progress by what has lately been finished, and shrinks while that was late.
// A Line holds what does not fit, and lets in the folder that has lately taken least.
package admission

import (
	"time"

	"vouch/internal/clock"
)

const (
	// gain is how much of itself a limit can lose or gain while all of its work passes once.
	gain = 0.5
	// forgiven is how long after its last late work a limit is whole again.
	forgiven = 5 * time.Second
)

// Limit is an amount of work, in any unit. Its ceiling is Floor plus what was finished in the last Span, so whatever
// the capacity is, no burst can queue for much longer than that. Delay then steers it between Least and the ceiling.
type Limit struct {
	Floor, Least int
	Span         time.Duration // With none, the ceiling is fixed.
	Target       time.Duration // The delay at which it neither grows nor shrinks. With none, it stays at the ceiling.

	finished clock.Recent
	steered  float64 // The size, unless lateAt is long ago.
	lateAt   time.Time
}

// Ceiling is the size if no work is late.
func (l *Limit) Ceiling(now time.Time) int { return l.Floor + l.finished.Sum(now) }

// Size returns how much may be in progress.
func (l *Limit) Size(now time.Time) int { return int(l.size(now)) }

// AtOnce returns how much one piece of work may begin together. It follows the size down to the floor,
// since a burst that overflows a shared link's queue leaves the link idle while TCP recovers.
func (l *Limit) AtOnce(now time.Time) int { return max(l.Size(now), l.Floor) }

func (l *Limit) size(now time.Time) float64 {
	ceiling := float64(l.Ceiling(now))
	if now.Sub(l.lateAt) > forgiven {
		return ceiling
	}
	return min(l.steered, ceiling)
}

// Finish counts work that is through, however late.
func (l *Limit) Finish(now time.Time, work int) {
	l.finished.Span = l.Span
	l.finished.Add(now, work)
}

// Steer hears for how long some work queued. None counts for more than twice the target, so a few stragglers decide nothing.
func (l *Limit) Steer(now time.Time, work int, delay time.Duration) {
	if l.Target == 0 {
		return
	}
	excess := min(float64(max(delay, 0))/float64(l.Target)-1, 1)
	if l.steered = max(l.size(now)-gain*excess*float64(work), float64(l.Least)); excess >= 0 {
		l.lateAt = now
	}
}

// cut gives up the room that is not in use, so that steering takes effect at once.
func (l *Limit) cut(now time.Time, held int) {
	l.steered, l.lateAt = min(l.size(now), float64(held)), now
}
