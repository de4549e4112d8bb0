package runqueue

import (
	"runtime"
	"sync"
	"time"
)

const (
	betweenTurns = 100 * time.Millisecond
	// turnRemembered is how long a wait that has ended stands for the next.
	turnRemembered = 5 * time.Second
)

// turns sends a goroutine to the back of the run queue, and only while someone asks.
type turns struct {
	mu    sync.Mutex
	sent  time.Time
	isOut bool
	took  time.Duration
}

var program turns

// Turn returns how long this program's work has lately waited each time that the network woke it. It does not wait itself.
func Turn() time.Duration { return program.latest() }

func (t *turns) latest() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	since := time.Since(t.sent).Abs()
	switch {
	case t.isOut:
		return max(t.took, since)
	case since > t.took+turnRemembered:
		t.took = 0
	}
	if since > betweenTurns {
		t.sent, t.isOut = time.Now(), true
		go t.take()
	}
	return t.took
}

func (t *turns) take() {
	runtime.Gosched()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.took, t.isOut = time.Since(t.sent), false
}
