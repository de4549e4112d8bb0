package gateway

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"vouch/internal/clock"
)

const (
	// queueingCheck is the longest pause between questions. They are spread, so that one bad moment meets few of them.
	queueingCheck = 500 * time.Millisecond
	// usualQueueing is not held against a gateway, or a burst would move its devices. With staleAfter it is well within the ten seconds.
	usualQueueing = 2 * time.Second
	// crawlLag leaves no share.
	crawlLag      = time.Minute
	explainsCrawl = time.Second
)

// queueing is how long a shard's events wait on their way here. A slow link never falls
// silent, so it is timed with an empty question whose answer comes behind them.
type queueing struct {
	mu    sync.Mutex
	asked time.Time // Zero unless a question is out.
	took  time.Duration
}

func (sh *shard) timeQueue() {
	for clock.Sleep(sh.server.life, queueingCheck/2+rand.N(queueingCheck/2)) {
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

func (q *queueing) wait() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.asked.IsZero() {
		return q.took
	}
	return max(q.took, time.Since(q.asked))
}

// excess is how much older than usual an event is as it arrives.
func (q *queueing) excess() time.Duration { return max(q.wait()-usualQueueing, 0) }

// newsLag is the median of the shards' waits. It passes this gateway's processors and link, and neither its devices nor its
// line: those would be as late at any other.
func (s *Server) newsLag() time.Duration {
	var waits []time.Duration
	for _, sh := range s.allShards() {
		waits = append(waits, sh.queue.wait())
	}
	if slices.Sort(waits); len(waits) == 0 {
		return 0
	}
	return waits[(len(waits)-1)/2]
}

// lag also counts a path that crawls, which passes empty questions.
func (s *Server) lag() time.Duration {
	lag := s.newsLag()
	if lag > explainsCrawl {
		s.blocks.ExcuseCrawl() // Which would be believed for long after the lag had ended.
	} else if s.blocks.Crawls() {
		return crawlLag
	}
	return lag
}
