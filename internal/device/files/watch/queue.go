package watch

import (
	"context"
	"errors"
	"strings"
	"sync"
)

const (
	// MaxBytes is how much may wait for one reader: about 100,000 lines.
	MaxBytes     = 16 << 20
	changeBytes  = 96 // Apart from its paths.
	batchChanges = 1024
)

// ErrOverflow ends a queue, after every change that came before the first that did not fit.
var ErrOverflow = errors.New("changes came faster than they were read, and later ones are missing: watch again, and then look at the files")

// Queue holds the changes that one reader has yet to take. Adding to it never waits.
type Queue struct {
	top   string
	ready chan struct{}

	mu         sync.Mutex
	changes    []Change
	bytes      int
	overflowed bool
}

// NewQueue takes the changes at or beneath a path. The empty path is everything.
func NewQueue(top string) *Queue { return &Queue{top: top, ready: make(chan struct{}, 1)} }

func within(path, top string) bool {
	rest, found := strings.CutPrefix(path, top)
	return found && (top == "" || rest == "" || rest[0] == '/')
}

// concerns also counts a directory whose move takes the whole of top away, or brings it.
func (q *Queue) concerns(c Change) bool {
	return within(c.Path, q.top) || c.Verb == Move && (within(c.From, q.top) || within(q.top, c.From) || within(q.top, c.Path))
}

func (c Change) size() int { return changeBytes + len(c.Path) + len(c.From) }

// Add ignores a change that is elsewhere.
func (q *Queue) Add(c Change) {
	if !q.concerns(c) {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.overflowed = q.overflowed || q.bytes+c.size() > MaxBytes; !q.overflowed {
		q.changes, q.bytes = append(q.changes, c), q.bytes+c.size()
	}
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

// Next waits for the oldest changes.
func (q *Queue) Next(ctx context.Context) ([]Change, error) {
	for {
		if batch, err := q.take(); len(batch) > 0 || err != nil {
			return batch, err
		}
		select {
		case <-q.ready:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (q *Queue) take() ([]Change, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.changes) == 0 && q.overflowed {
		return nil, ErrOverflow
	}
	n := min(len(q.changes), batchChanges)
	batch := q.changes[:n:n]
	if q.changes = q.changes[n:]; len(q.changes) == 0 {
		q.changes = nil
	}
	for _, c := range batch {
		q.bytes -= c.size()
	}
	return batch, nil
}
