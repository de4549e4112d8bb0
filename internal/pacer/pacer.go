// Package pacer fetches large blocks at the rate of the link that they cross, without filling its queue.
//
// What has been asked for cannot be held back, and everything else waits behind it. So a Window asks for only as
// many bytes as arrive in one round trip and some slack. On a fast link that is many blocks, and on a thin one a
// small part of one. journal/pacing-downloads.md has the trials.
package pacer

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"vouch/internal/blocktree"
	"vouch/internal/wire"
)

const (
	leastBytes, firstBytes, mostBytes = 2 * blocktree.LeafBytes, 4 * blocktree.LeafBytes, 32 * wire.BlockSize
	// leastMeasurable is the shortest queue from which a link's rate can be told.
	leastMeasurable = 20 * time.Millisecond
	queuesKept      = 6
	// After idleTime the link may be another, or shared with others.
	idleTime = time.Second
	// The quickest answer stands for the round trip. Its own queue must not lengthen that, so a window forgets it
	// only when idle, after roundTripMemory, or once it has given way to others' queue for longestYield.
	roundTripMemory, longestYield = 5 * time.Second, 2 * time.Second
	longestRoundTrip              = time.Second
	// stuckAfter is when a request stops counting, so that a block which is hard to find holds up no others.
	stuckAfter = 15 * time.Second
)

// Window bounds the bytes that are on their way over one link. The zero value is ready, and safe for concurrent use.
type Window struct {
	mu        sync.Mutex
	size, out int
	delivered int
	used      time.Time
	roundTrip time.Duration   // Zero if unknown.
	oneWay    time.Duration   // The least time from a gateway to here, with the difference of their clocks.
	opening   bool            // It has met no queue since it was idle.
	queues    []time.Duration // What the last few answers met.
	timed     time.Time       // When that was seen.
	roomy     time.Time       // When it was last above its least.
	jobs      int
	line      []*ticket
}

// place orders the line: what a file needs to open comes first, and then the oldest.
type place struct{ rank, job int }

// ticket is one request's room.
type ticket struct {
	place
	bytes     int // The most that it needs, and then what it may have.
	granted   chan struct{}
	began     time.Time
	delivered int // The window's count then.
	stuck     *time.Timer
}

// Answered hears how long a small question took.
func (w *Window) Answered(took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.forgetIfIdle()
	w.answered(took)
}

func (w *Window) answered(took time.Duration) {
	if w.roundTrip == 0 || took < w.roundTrip {
		w.roundTrip, w.timed = min(took, longestRoundTrip), time.Now()
	}
}

func (w *Window) forgetIfIdle() (idle bool) {
	if idle = w.out == 0 && time.Since(w.used) > idleTime; idle && time.Since(w.timed) > roundTripMemory {
		w.roundTrip = 0
	}
	return idle
}

func (w *Window) nextPlace(first bool) place {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.jobs++; first {
		return place{0, w.jobs}
	}
	return place{1, w.jobs}
}

// enter waits for room for some of so many bytes. Once they are awaited, or ctx has ended, it has room for all. leave follows.
func (w *Window) enter(ctx context.Context, p place, bytes int, awaited <-chan struct{}) *ticket {
	t := &ticket{place: p, bytes: bytes, granted: make(chan struct{})}
	w.change(func() {
		select {
		case <-awaited:
			w.grant(t)
		default:
			i, _ := slices.BinarySearchFunc(w.line, t, func(a, b *ticket) int { return cmp.Or(a.rank-b.rank, a.job-b.job) })
			w.line = slices.Insert(w.line, i, t)
		}
	})
	select {
	case <-t.granted:
		return t
	case <-awaited:
	case <-ctx.Done():
	}
	w.change(func() {
		if i := slices.Index(w.line, t); i >= 0 {
			w.line = slices.Delete(w.line, i, i+1)
			w.grant(t)
		}
	})
	return t
}

func (w *Window) grant(t *ticket) {
	w.out, t.began, t.delivered = w.out+t.bytes, time.Now(), w.delivered
	t.stuck = time.AfterFunc(stuckAfter, func() { w.change(func() { w.out, w.size = w.out-t.bytes, leastBytes }) })
	close(t.granted)
}

// leave takes what came, and sizes the window by the rate that it met.
func (w *Window) leave(t *ticket, block *wire.Block, slack time.Duration) {
	came := len(block.GetData())
	w.change(func() {
		if !t.stuck.Stop() {
			return
		}
		if w.out, w.delivered = w.out-t.bytes, w.delivered+came; came == 0 {
			return
		} else if w.size > leastBytes {
			w.roomy = time.Now()
		} else if time.Since(w.roomy) > longestYield {
			w.roomy, w.roundTrip = time.Now(), 0
		}
		took := max(time.Since(t.began), time.Microsecond)
		w.answered(took)
		queued := w.queued(block, took)
		w.resize(came, w.delivered-t.delivered, took, queued, max(slack, w.roundTrip/4))
	})
}

// queued returns how long an answer waited. Where it can, it leaves out the question's wait, which is behind uploads.
func (w *Window) queued(block *wire.Block, took time.Duration) time.Duration {
	oneWay := time.Duration(time.Now().UnixNano() - block.SentNs)
	if block.SentNs == 0 {
		return took - w.roundTrip
	} else if (oneWay-w.oneWay).Abs() > took || took <= w.roundTrip { // Another clock, or a new round trip.
		w.oneWay = oneWay
		return took - w.roundTrip
	}
	w.oneWay = min(w.oneWay, oneWay)
	return min(oneWay-w.oneWay, took-w.roundTrip)
}

// resize multiplies a window until answers first wait. Then it closes about half of the gap to the slack in each round trip.
// It heeds only a queue that lasts, since a late answer may say nothing of the link.
func (w *Window) resize(came, delivered int, took, queued, slack time.Duration) {
	w.queues = append(w.queues[max(len(w.queues)+1-queuesKept, 0):], queued)
	lasting := slices.Min(w.queues)
	if lasting < slack && 2*delivered < w.size && !w.opening {
		return // It is not what holds the blocks back.
	}
	w.size += int(float64(came) * float64(slack-lasting) / float64(2*max(took, leastMeasurable)))
	if w.opening = w.opening && (lasting < slack/2 || len(w.queues) < queuesKept); w.opening && queued < slack {
		w.size += came * int(min(max(slack/(3*max(queued, leastMeasurable)), 1), 4))
	}
	w.size = min(max(w.size, leastBytes), mostBytes)
}

func (w *Window) change(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.forgetIfIdle() {
		w.size, w.opening, w.queues = min(max(w.size/4, firstBytes), 2*wire.BlockSize), true, nil
	}
	w.used = time.Now()
	for do(); len(w.line) > 0; w.line = w.line[1:] {
		t := w.line[0]
		if room := w.size - w.out; t.bytes > room {
			if room < max(w.size/8, blocktree.LeafBytes) {
				return
			}
			t.bytes = max(min(room, w.size/5)/blocktree.LeafBytes, 1) * blocktree.LeafBytes
		}
		w.grant(t)
	}
}
