package meta

import (
	"sync"
	"time"
)

// A round of proposals costs each server a fsync, some packets and many wake-ups, however few commits
// it carries. So commits gather while the last round is under way: an idle server makes none wait, and
// a busy or distant one makes fewer and larger rounds.
const (
	// While commits come in company, rounds are at least shortestGap apart, however fast the disks are.
	shortestGap = 3 * time.Millisecond
	// The next round leaves anyway after half of what a round last took, within these bounds. So about two
	// are under way however slow the servers are, and one slow shard holds up no other.
	leastPatience, mostPatience = 4 * time.Millisecond, 8 * time.Millisecond
	// fullRoundBytes of commits leave at once.
	fullRoundBytes = 64 << 10
)

// rounds decides when commits leave.
type rounds struct {
	submit  func(calls []commitCall, ended func())
	overdue func()

	mu      sync.Mutex
	waiting []commitCall
	bytes   int
	took    time.Duration // The round that ended last.
	last    *round        // Nil once the next may leave.
}

type round struct {
	left  time.Time
	alone bool // It carries one call.
	ended bool
	timer *time.Timer // Lets the next one leave.
}

func (q *rounds) join(call commitCall, bytes int) {
	if bytes >= fullRoundBytes { // Nobody should wait for its scouting.
		go q.submit([]commitCall{call}, func() {})
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting, q.bytes = append(q.waiting, call), q.bytes+bytes
	if q.last == nil || q.bytes >= fullRoundBytes {
		q.launch()
	}
}

// launch sends off whatever waits.
func (q *rounds) launch() {
	if q.last = nil; q.waiting == nil {
		return
	}
	r := &round{left: time.Now(), alone: len(q.waiting) == 1}
	r.timer = time.AfterFunc(min(max(q.took/2, leastPatience), mostPatience), func() {
		q.mu.Lock()
		if q.last == r {
			q.launch()
		}
		late := !r.ended
		q.mu.Unlock()
		if late {
			q.overdue()
		}
	})
	go q.submit(q.waiting, func() { q.end(r) })
	q.last, q.waiting, q.bytes = r, nil, 0
}

func (q *rounds) end(r *round) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if r.ended {
		return
	}
	if r.ended, q.took = true, time.Since(r.left); q.last != r {
		return
	}
	if wait := shortestGap - q.took; wait > 0 && (!r.alone || q.waiting != nil) {
		r.timer.Reset(wait)
	} else {
		r.timer.Stop()
		q.launch()
	}
}

// busy reports whether a round is under way. It ends in an answer, or a call of overdue.
func (q *rounds) busy() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.last != nil && !q.last.ended
}
