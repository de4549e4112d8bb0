package download

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"vouch/internal/rpc"
)

const (
	// A front has so many downloads under way, and so many for one visitor.
	mostInAll, mostForOne = 256, 64
	longestWait           = 2 * time.Minute
)

var errBusy = rpc.Errorf(rpc.Overloaded, "too many downloads are under way")

// turns bounds a front's memory, and keeps one visitor from taking it all. The rest wait in order.
type turns struct {
	all *semaphore.Weighted

	mu       sync.Mutex
	visitors map[string]*line
}

type line struct {
	*semaphore.Weighted
	length int // Under way or waiting.
}

// take runs work in its turn, and tells it whether it had to wait for that.
func (t *turns) take(ctx context.Context, visitor string, work func(waited bool) error) error {
	ctx, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	own, waited := t.count(visitor, 1), false
	defer t.count(visitor, -1)
	for _, limit := range []*semaphore.Weighted{own.Weighted, t.all} {
		if !limit.TryAcquire(1) {
			if waited = true; limit.Acquire(ctx, 1) != nil {
				return errBusy
			}
		}
		defer limit.Release(1)
	}
	return work(waited)
}

func (t *turns) count(visitor string, by int) *line {
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.visitors[visitor]
	if own == nil {
		own = &line{Weighted: semaphore.NewWeighted(mostForOne)}
		t.visitors[visitor] = own
	}
	if own.length += by; own.length == 0 {
		delete(t.visitors, visitor)
	}
	return own
}
