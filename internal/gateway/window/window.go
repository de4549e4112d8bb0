// Package window bounds the bytes that are on their way somewhere, and shares them among folders.
//
// A window's size is its floor plus what was delivered in the last span. So whatever the capacity
// is, what has been let in takes about a span to get through, and nothing has to be configured or
// steered. Work that does not fit waits, and each folder's waits in proportion to its bytes.
package window

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A key is let in while it holds under half of the window, and counts for at most a quarter.
// So work of any size passes whole, and a few heavy keys cannot shut the others out.
const (
	mostHeld    = 2
	mostCounted = 4
)

// Window is safe for concurrent use. K tells apart those who share it.
type Window[K comparable] struct {
	floor int

	mu        sync.Mutex
	delivered Recent
	held      int
	shares    map[K]*share[K] // Those that hold or wait.
	heavy     []*share[K]     // Those that may hold more than they count for.
	queued    []*share[K]     // Those that wait.
	waiting   int
}

type share[K comparable] struct {
	key     K
	held    int
	waiters []*waiter // In order of arrival.
	turn    time.Time // Since when the first of them has been first.
}

type waiter struct {
	bytes, limit int
	since        time.Time
	entered      chan struct{}
}

// New returns an empty window. With no span, its size is fixed.
func New[K comparable](floor int, span time.Duration) *Window[K] {
	return &Window[K]{floor: floor, delivered: Recent{Span: span}, shares: map[K]*share[K]{}}
}

// Take waits for the key's turn, and until it holds less than limit, if that is not zero.
func (w *Window[K]) Take(ctx context.Context, key K, bytes, limit int) (*Place[K], error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, s := time.Now(), w.share(key)
	if w.open(s, limit, now) {
		return w.place(s, bytes), nil
	}
	me := &waiter{bytes: bytes, limit: limit, since: now, entered: make(chan struct{})}
	if s.waiters, w.waiting = append(s.waiters, me), w.waiting+1; len(s.waiters) == 1 {
		s.turn, w.queued = now, append(w.queued, s)
	}
	w.mu.Unlock()
	select {
	case <-me.entered:
	case <-ctx.Done():
	}
	w.mu.Lock()
	if i := slices.Index(s.waiters, me); i >= 0 {
		w.dequeue(s, i)
		w.add(s, 0)
		w.letIn()
		return nil, ctx.Err()
	}
	return &Place[K]{window: w, share: s, bytes: max(bytes, 1)}, nil
}

// TryTake is Take with no wait. It returns nil if there is no room.
func (w *Window[K]) TryTake(key K, bytes, limit int) *Place[K] {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := w.share(key)
	if !w.open(s, limit, time.Now()) {
		w.add(s, 0)
		return nil
	}
	return w.place(s, bytes)
}

// Force counts bytes that are on their way already, whether they fit or not.
func (w *Window[K]) Force(key K, bytes int) *Place[K] {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.place(w.share(key), bytes)
}

// Waited returns for how long the key's oldest work has been waiting.
func (w *Window[K]) Waited(key K) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if s := w.shares[key]; s != nil && len(s.waiters) > 0 {
		return time.Since(s.waiters[0].since)
	}
	return 0
}

// State is a window at one moment.
type State struct {
	Size, Held int
	Waiting    int
	Waited     time.Duration // By the oldest work that waits.
	Full       bool          // Otherwise work waits only because its own key holds too much.
}

// State costs a step for each key that waits.
func (w *Window[K]) State() State {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	state := State{Size: w.size(now), Held: w.held, Waiting: w.waiting}
	state.Full = w.full(state.Size)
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

func (s *share[K]) below(size, limit int) bool {
	return s.held < size/mostHeld && (limit == 0 || s.held < limit)
}

// open overtakes nobody who could go: after letIn, all who wait are at their own limits, or the window is full.
func (w *Window[K]) open(s *share[K], limit int, now time.Time) bool {
	size := w.size(now)
	return len(s.waiters) == 0 && s.below(size, limit) && !w.full(size)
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
		w.add(s, max(first.bytes, 1))
		s.turn = now
		close(first.entered)
	}
}

// next returns the share that has waited longest for each byte that it asks for. Small
// work therefore goes first, busy keys get equal bytes, and none waits for ever.
func next[K comparable](queued []*share[K], size int, now time.Time) (best *share[K]) {
	var most float64
	for _, s := range queued {
		first := s.waiters[0]
		claim := float64(now.Sub(s.turn)+time.Millisecond) / float64(1+min(first.bytes, size/mostCounted))
		if claim > most && s.below(size, first.limit) {
			best, most = s, claim
		}
	}
	return best
}

func (w *Window[K]) dequeue(s *share[K], i int) {
	if s.waiters, w.waiting = slices.Delete(s.waiters, i, i+1), w.waiting-1; len(s.waiters) == 0 {
		w.queued = without(w.queued, s)
	}
}

func (w *Window[K]) share(key K) *share[K] {
	s := w.shares[key]
	if s == nil {
		s = &share[K]{key: key}
		w.shares[key] = s
	}
	return s
}

// add changes what a share holds, and forgets one that is idle.
func (w *Window[K]) add(s *share[K], bytes int) {
	wasHeavy := s.held > w.floor/mostCounted
	s.held, w.held = s.held+bytes, w.held+bytes
	if heavy := s.held > w.floor/mostCounted; heavy && !wasHeavy {
		w.heavy = append(w.heavy, s)
	} else if wasHeavy && !heavy {
		w.heavy = without(w.heavy, s)
	}
	if s.held == 0 && len(s.waiters) == 0 {
		delete(w.shares, s.key)
	}
}

func without[T comparable](list []T, item T) []T {
	i := slices.Index(list, item)
	return slices.Delete(list, i, i+1)
}
