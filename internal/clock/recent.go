package clock

import (
	"math"
	"time"
)

// Recent is a sum that forgets: bytes added at a steady rate come to Span's worth of them.
// With no Span it stays zero.
type Recent struct {
	Span time.Duration

	sum float64
	at  time.Time
}

// Add counts bytes at a time no earlier than the last.
func (r *Recent) Add(now time.Time, bytes int) {
	r.sum, r.at = r.remembered(now)+float64(bytes), now
}

// Sum returns what is still remembered.
func (r *Recent) Sum(now time.Time) int { return int(r.remembered(now)) }

// remembered keeps the fraction, or adding one at a time would never come to more than one.
func (r *Recent) remembered(now time.Time) float64 {
	if r.Span == 0 || r.sum == 0 {
		return 0
	}
	return r.sum * math.Exp(-float64(now.Sub(r.at))/float64(r.Span))
}
