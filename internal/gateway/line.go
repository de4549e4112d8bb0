package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"vouch/internal/wire"
)

const (
	// lineWindow is how much content may be on its way to the block servers for commits.
	lineWindow = 8 << 20
	leastPlace = 64 << 10
	// longestWait leaves a commit time for its work, within workTimeout.
	longestWait = 20 * time.Second
)

// line makes commits take turns at storing their content. Past capacity they
// wait here, where they cost only memory. Worked on all at once, they would
// delay heartbeats and updates until devices took the gateway for dead.
type line struct {
	window  *semaphore.Weighted
	waiting atomic.Int64
	waited  atomic.Int64 // Nanoseconds, by the last to leave.
}

func newLine() *line { return &line{window: semaphore.NewWeighted(lineWindow)} }

// enter waits for a turn to store these blocks.
func (l *line) enter(ctx context.Context, blocks []*wire.Block) (leave func(), err error) {
	if len(blocks) == 0 {
		return func() {}, nil
	}
	place := int64(min(max(wire.DataBytes(blocks...), leastPlace), wire.MaxCarriedBytes))
	if !l.window.TryAcquire(place) {
		if err := l.wait(ctx, place); err != nil {
			return nil, err
		}
	}
	return func() { l.window.Release(place) }, nil
}

func (l *line) wait(ctx context.Context, place int64) error {
	ctx, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	began := time.Now()
	l.waiting.Add(1)
	err := l.window.Acquire(ctx, place)
	l.waiting.Add(-1)
	l.waited.Store(int64(time.Since(began)))
	return err
}

// delay is about how long a commit now waits.
func (l *line) delay() time.Duration {
	if l.waiting.Load() == 0 {
		return 0
	}
	return time.Duration(l.waited.Load())
}
