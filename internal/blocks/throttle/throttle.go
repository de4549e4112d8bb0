// Package throttle limits the bytes that a block server fetches for repair. Each fetch pays
// for the most that its block is thought to be, and settles the difference once that has arrived.
package throttle

import (
	"context"
	"sync"
	"time"
)

// How far ahead of the rate a fetch may begin. Urgent ones may go further, so the others wait while there are any.
const spareLead, urgentLead = time.Second, 2 * time.Second

// Throttle is safe for concurrent use.
type Throttle struct {
	rate int64

	mu       sync.Mutex
	paidTill time.Time     // When the rate will have covered all that has begun.
	refunded chan struct{} // Closed when paidTill goes back.
}

// New allows so many bytes a second.
func New(rate int64) *Throttle { return &Throttle{rate: rate, refunded: make(chan struct{})} }

func (t *Throttle) cost(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(t.rate)
}

// Begin waits for a fetch's turn, and reports false if it would have to outwait ctx. Otherwise call End.
func (t *Throttle) Begin(ctx context.Context, bytes int, urgent bool) bool {
	lead := spareLead
	if urgent {
		lead = urgentLead
	}
	for {
		wait, refunded := t.pay(bytes, lead)
		if wait <= 0 {
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-refunded:
		case <-time.After(wait):
		}
	}
}

// pay charges for a block, unless that has to wait.
func (t *Throttle) pay(bytes int, lead time.Duration) (wait time.Duration, refunded <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	ahead := max(t.paidTill.Sub(now), 0)
	if ahead <= lead {
		t.paidTill = now.Add(ahead + t.cost(bytes))
	}
	return ahead - lead, t.refunded
}

// End says how many bytes a fetch paid for, and how many it took.
func (t *Throttle) End(paid, bytes int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.paidTill = t.paidTill.Add(t.cost(bytes) - t.cost(paid))
	close(t.refunded)
	t.refunded = make(chan struct{})
}
