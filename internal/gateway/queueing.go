package gateway

import (
	"sync"
	"time"

	"vouch/internal/clock"
)

const (
	queueingCheck = 500 * time.Millisecond
	// usualQueueing is not held against a gateway, or a burst would move its devices. With staleAfter it is well within the ten seconds.
	usualQueueing = 2 * time.Second
)

// queueing is how long a shard's events wait on their way here. A slow link never falls
// silent, so it is timed with an empty question whose answer comes behind them.
type queueing struct {
	mu    sync.Mutex
	asked time.Time // Zero unless a question is out.
	took  time.Duration
}

func (sh *shard) timeQueue() {
	for clock.Sleep(sh.server.life, queueingCheck) {
		sh.queue.measure(func() { _ = sh.server.meta.Select(sh.id, nil, nil) }) // It fails only as the events end.
	}
}

func (q *queueing) measure(ask func()) {
	q.mu.Lock()
	q.asked = time.Now()
	q.mu.Unlock()
	ask()
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.asked.IsZero() {
		q.asked, q.took = time.Time{}, time.Since(q.asked)
	}
}

// forget is for a new run of events, which may come from another server.
func (q *queueing) forget() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.asked, q.took = time.Time{}, 0
}

// excess is how much older than usual an event is as it arrives.
func (q *queueing) excess() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	waited := q.took
	if !q.asked.IsZero() {
		waited = max(waited, time.Since(q.asked))
	}
	return max(waited-usualQueueing, 0)
}
