package window

import (
	"sync"
	"time"
)

// mostOfOne is the part of a window that one receiver counts for. Two are less than a key may hold.
const mostOfOne = 5

// Receiver keeps one receiver's own slowness from filling a window. It counts for only a fifth of it,
// and for nothing while it is silent, or late when most are prompt. The zero value is ready.
type Receiver struct {
	mu      sync.Mutex
	counted int
	owed    int       // Answers.
	heard   time.Time // The last answer, or when one was first owed.
	slow    bool
}

// Send counts bytes that are on their way already, whether they fit or not, for at most patience.
// Call answer once, when they have arrived or never will.
func (w *Window[K]) Send(key K, to *Receiver, bytes int, patience time.Duration) (answer func(arrived bool)) {
	sent, leadBefore := time.Now(), w.lead.Load()
	bytes = to.owe(sent, bytes, w.Size()/mostOfOne, patience)
	place := w.force(key, bytes).Expire(patience)
	return func(arrived bool) {
		if !arrived {
			place.Leave()
			return
		}
		place.Deliver(bytes)
		now := time.Now()
		if now.Sub(sent) <= w.delivered.Span/mostHeld {
			w.lead.Add(1)
			to.answer(now, bytes, false)
		} else {
			to.answer(now, bytes, w.lead.Add(-1) > leadBefore)
		}
	}
}

func (r *Receiver) owe(now time.Time, bytes, most int, patience time.Duration) (counted int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.owed++; r.owed == 1 {
		r.heard = now
	}
	if !r.slow && now.Sub(r.heard) < patience {
		counted = max(min(bytes, most-r.counted), 0)
	}
	r.counted += counted
	return counted
}

func (r *Receiver) answer(now time.Time, counted int, slow bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.owed, r.counted, r.heard, r.slow = r.owed-1, r.counted-counted, now, slow
}
