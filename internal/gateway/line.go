package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// line lets a bounded amount of work go on at once, and knows how long the rest waits.
type line struct {
	room    *semaphore.Weighted
	waiting atomic.Int64
	waited  atomic.Int64 // Nanoseconds, by the last to leave.
}

func newLine(room int64) *line { return &line{room: semaphore.NewWeighted(room)} }

// enter waits for a place of this size, for up to longestWait.
func (l *line) enter(ctx context.Context, place int64) (leave func(), err error) {
	if place > 0 && !l.room.TryAcquire(place) {
		if err := l.wait(ctx, place); err != nil {
			return nil, err
		}
	}
	return func() { l.room.Release(place) }, nil
}

func (l *line) wait(ctx context.Context, place int64) error {
	ctx, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	began := time.Now()
	l.waiting.Add(1)
	err := l.room.Acquire(ctx, place)
	l.waiting.Add(-1)
	l.waited.Store(int64(time.Since(began)))
	return err
}

// delay is about how long work now waits.
func (l *line) delay() time.Duration {
	if l.waiting.Load() == 0 {
		return 0
	}
	return time.Duration(l.waited.Load())
}
