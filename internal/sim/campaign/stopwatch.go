package campaign

import (
	"sync"
	"time"
)

// stopwatch is the clock by which a client times the pauses within a save. While
// it is stopped only an application's own pauses count, so a loaded machine cannot
// stretch two steps of one save into two separate acts.
type stopwatch struct {
	mu        sync.Mutex
	behind    time.Duration
	stoppedAt time.Time // Zero while it runs.
}

func (s *stopwatch) now() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stoppedAt.IsZero() {
		return time.Now().Add(-s.behind)
	}
	return s.stoppedAt.Add(-s.behind)
}

func (s *stopwatch) stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stoppedAt = time.Now()
}

func (s *stopwatch) resume() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.stoppedAt.IsZero() {
		s.behind, s.stoppedAt = s.behind+time.Since(s.stoppedAt), time.Time{}
	}
}

func (s *stopwatch) sleep(d time.Duration) {
	s.mu.Lock()
	if !s.stoppedAt.IsZero() {
		s.stoppedAt = s.stoppedAt.Add(d)
	}
	s.mu.Unlock()
	time.Sleep(d)
}
