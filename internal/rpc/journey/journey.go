// Package journey works out how long a commit has been on its way, so that its saves are not dated by its arrival.
//
// Both ends measure the age of their connection on steady clocks. The least difference between the two
// that has been seen stands for no delay, so neither's time of day matters.
package journey

import (
	"sync"
	"time"
)

const (
	// usual is a journey that dates and the brake already allow for.
	usual = time.Second
	// Two working clocks drift apart by less than one part in this many.
	driftOneIn = 5000
)

// Timer is one connection's. The zero value is ready.
type Timer struct {
	mu        sync.Mutex
	least, at time.Duration
}

// Left returns when a commit left, given the connection's age by each end as it left and as it came.
// A device that gives no age is taken to be prompt.
func (t *Timer) Left(sent, came time.Duration) time.Duration {
	if sent <= 0 {
		return came
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.least, t.at = min(came-sent, t.least+(came-t.at)/driftOneIn), came
	return sent + t.least
}

// Now returns what a device's clock, which said sentNs as a commit left, says after a journey. Zero is unknown.
func Now(sentNs int64, journey time.Duration) int64 {
	if sentNs == 0 || journey < usual {
		return sentNs
	}
	return sentNs + int64(journey)
}
