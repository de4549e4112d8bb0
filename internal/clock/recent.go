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
	r.sum, r.at = float64(r.Sum(now)+bytes), now
}

// Sum returns what is still remembered.
func (r *Recent) Sum(now time.Time) int {
	if r.Span == 0 || r.sum == 0 {
		return 0
	}
	return int(r.sum * math.Exp(-float64(now.Sub(r.at))/float64(r.Span)))
}
