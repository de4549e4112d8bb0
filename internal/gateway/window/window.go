// Package window bounds the bytes that are on their way somewhere, and shares them among folders.
//
// A window's size is its floor plus what was delivered in the last span. So whatever the capacity
// is, what has been let in takes about a span to get through, and nothing has to be configured or
// steered. Work that does not fit waits, and the folder that has lately taken least goes next.
package window

import (
	"context"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

// A key is let in while it holds under half of the window, and counts for at most a quarter.
// So work of any size passes whole, and a few heavy keys cannot shut the others out.
const (
	mostHeld    = 2
	mostCounted = 4
)

// memory is about how long what a key has taken counts against it.
const memory = 3 * time.Second

// Window is safe for concurrent use. K tells apart those who share it.
type Window[K comparable] struct {
	floor int
	lead  atomic.Int64 // Receivers' prompt answers, less their late ones.

	mu        sync.Mutex
	delivered Recent
	held      int
	shares    map[K]*share // Those that hold or wait, or did lately.
	heavy     []*share     // Those that may hold more than they count for.
	queued    []*share     // Those that wait.
	waiting   int
	swept     time.Time
}

type share struct {
	held    int
	waiters []*waiter // The promised first, and then in order of arrival.
	taken   Recent
}

// Work is what asks for a place.
type Work struct {
	Bytes int
	// Promised work goes ahead of all that is not.
	Promised bool
}

type waiter struct {
	Work
	since   time.Time
	entered chan struct{}
}

// New returns an empty window. With no span, its size is fixed.
func New[K comparable](floor int, span time.Duration) *Window[K] {
	return &Window[K]{floor: floor, delivered: Recent{Span: span}, shares: map[K]*share{}}
}

// Take waits for the key's turn.
func (w *Window[K]) Take(ctx context.Context, key K, work Work) (*Place[K], error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, s := time.Now(), w.share(key)
	if w.open(s, work, now) {
		return w.admit(s, work, now), nil
	}
	me := &waiter{Work: work, since: now, entered: make(chan struct{})}
	if s.waiters, w.waiting = slices.Insert(s.waiters, s.ahead(work), me), w.waiting+1; len(s.waiters) == 1 {
		w.queued = append(w.queued, s)
	}
	w.mu.Unlock()
	select {
	case <-me.entered:
	case <-ctx.Done():
	}
	w.mu.Lock()
	if i := slices.Index(s.waiters, me); i >= 0 {
		w.dequeue(s, i)
		w.letIn()
		return nil, ctx.Err()
	}
	return &Place[K]{window: w, share: s, bytes: max(work.Bytes, 1)}, nil
}

// TryTake is Take with no wait. It returns nil if there is no room.
func (w *Window[K]) TryTake(key K, work Work) *Place[K] {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, s := time.Now(), w.share(key)
	if !w.open(s, work, now) {
		return nil
	}
	return w.admit(s, work, now)
}

func (w *Window[K]) admit(s *share, work Work, now time.Time) *Place[K] {
	s.taken.Add(now, work.Bytes)
	return w.place(s, work.Bytes)
}

func (w *Window[K]) force(key K, bytes int) *Place[K] {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.place(w.share(key), bytes)
}

// State is a window at one moment.
type State struct {
	Held    int
	Waiting int
	Waited  time.Duration // The longest, by any key's next work.
	Full    bool          // Otherwise work waits only because its own key holds too much.
}

// State costs a step for each key that waits.
func (w *Window[K]) State() State {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	state := State{Held: w.held, Waiting: w.waiting, Full: w.full(w.size(now))}
	for _, s := range w.queued {
		state.Waited = max(state.Waited, now.Sub(s.waiters[0].since))
	}
	return state
}

// Size returns how many bytes fit at present.
func (w *Window[K]) Size() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.size(time.Now())
}

func (w *Window[K]) size(now time.Time) int { return w.floor + w.delivered.Sum(now) }

func (w *Window[K]) full(size int) bool {
	counted := w.held
	for _, s := range w.heavy {
		counted -= max(s.held-size/mostCounted, 0)
	}
	return counted >= size
}

// ahead counts the waiters that go before such work.
func (s *share) ahead(work Work) int {
	if !work.Promised {
		return len(s.waiters)
	}
	return sort.Search(len(s.waiters), func(i int) bool { return !s.waiters[i].Promised })
}

// open overtakes nobody who could go: after letIn, all who wait are at their own limits, or the window is full.
func (w *Window[K]) open(s *share, work Work, now time.Time) bool {
	size := w.size(now)
	return s.ahead(work) == 0 && s.held < size/mostHeld && !w.full(size)
}

// letIn admits work for as long as there is room.
func (w *Window[K]) letIn() {
	if len(w.queued) == 0 {
		return
	}
	now := time.Now()
	for size := w.size(now); !w.full(size); {
		s := next(w.queued, size, now)
		if s == nil {
			return
		}
		first := s.waiters[0]
		w.dequeue(s, 0)
		w.add(s, max(first.Bytes, 1))
		s.taken.Add(now, first.Bytes)
		close(first.entered)
	}
}

// next returns the share that has lately taken least, among those with promised work if there are any.
// A quiet key therefore hardly waits, whatever it asks for, and busy ones get equal bytes.
func next(queued []*share, size int, now time.Time) (best *share) {
	var least int
	for _, s := range queued {
		first, taken := s.waiters[0], s.taken.Sum(now)
		if s.held >= size/mostHeld {
			continue
		}
		if best == nil || first.Promised && !best.waiters[0].Promised || first.Promised == best.waiters[0].Promised && taken < least {
			best, least = s, taken
		}
	}
	return best
}

func (w *Window[K]) dequeue(s *share, i int) {
	if s.waiters, w.waiting = slices.Delete(s.waiters, i, i+1), w.waiting-1; len(s.waiters) == 0 {
		w.queued = without(w.queued, s)
	}
}

// share also forgets idle keys, now and then.
func (w *Window[K]) share(key K) *share {
	if s := w.shares[key]; s != nil {
		return s
	}
	if now := time.Now(); now.Sub(w.swept) > memory {
		w.swept = now
		maps.DeleteFunc(w.shares, func(_ K, s *share) bool { return s.held == 0 && len(s.waiters) == 0 && now.Sub(s.taken.at) > 3*memory })
	}
	s := &share{taken: Recent{Span: memory}}
	w.shares[key] = s
	return s
}

func (w *Window[K]) add(s *share, bytes int) {
	wasHeavy := s.held > w.floor/mostCounted
	s.held, w.held = s.held+bytes, w.held+bytes
	if heavy := s.held > w.floor/mostCounted; heavy && !wasHeavy {
		w.heavy = append(w.heavy, s)
	} else if wasHeavy && !heavy {
		w.heavy = without(w.heavy, s)
	}
}

func without[T comparable](list []T, item T) []T {
	i := slices.Index(list, item)
	return slices.Delete(list, i, i+1)
}
