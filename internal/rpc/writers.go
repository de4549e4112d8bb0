package rpc

import (
	"runtime"
	"sync"
	"time"

	"vouch/internal/stack"
)

const (
	// smallBacklog is the most that a connection may have queued and still go before those with more.
	smallBacklog = 64 << 10
	// callBytes take as long to send as the system call itself does.
	callBytes = 32 << 10
	// writerWork is about a millisecond's. Less is not worth waking another thread for.
	writerWork = 2 << 20
	// burstMemory is what is left of the earlier bursts' pace after each.
	burstMemory = 0.998
)

// writers serves all of the process's connections, so that a fan-out wakes one goroutine and not one for each member.
var writers writerPool

type writerPool struct {
	mu      sync.Mutex
	line    line[*Conn]
	running int
	// What the latest bursts took, and their work. Both fade.
	took, worked float64
}

// WriteQueue returns the work that waits only for this process's processors to send it, and how long they will need.
// What waits for a full link or a slow reader is no part of it.
func WriteQueue() (bytes int, wait time.Duration) { return writers.queue() }

func (w *writerPool) queue() (bytes int, wait time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.line.work, time.Duration(float64(w.line.work) * w.took / max(w.worked, writerWork) / float64(max(w.running, 1)))
}

// pace takes in a burst. It needs mu held.
func (w *writerPool) pace(took time.Duration, work int) {
	w.took, w.worked = burstMemory*w.took+float64(took), burstMemory*w.worked+float64(work)
}

// add takes a connection whose outbox the caller has made busy.
func (w *writerPool) add(c *Conn) {
	w.mu.Lock()
	w.line.add(c, c.Backlog())
	start := w.running == 0 || w.line.work > w.running*writerWork && w.running < mostWriters()
	if start {
		w.running++
	}
	w.mu.Unlock()
	if start {
		go w.run()
	}
}

// mostWriters leaves a processor for reading, however much there is to send.
func mostWriters() int { return runtime.GOMAXPROCS(0) - 1 }

func (w *writerPool) run() {
	stack.Reserve()
	for began, work := time.Now(), 0; ; {
		now := time.Now()
		w.mu.Lock()
		w.pace(now.Sub(began), work)
		c, ok := w.line.next()
		if !ok {
			w.running--
		}
		w.mu.Unlock()
		if !ok {
			return
		}
		began, work = now, callBytes+min(c.Backlog(), burstBytes)
		c.writeBurst()
	}
}

// line orders connections for a burst each. Those with small backlogs go first, but
// while both kinds wait each gets half of the work.
type line[C any] struct {
	small, large []place[C]
	work         int // Of all that wait, in bytes.
	smallAhead   int // The work done for small backlogs since the last large one.
}

type place[C any] struct {
	conn C
	work int
}

func (l *line[C]) add(conn C, backlog int) {
	kind := &l.small
	if backlog > smallBacklog {
		kind = &l.large
	}
	*kind = append(*kind, place[C]{conn, callBytes + backlog})
	l.work += callBytes + backlog
}

func (l *line[C]) next() (conn C, ok bool) {
	var first place[C]
	switch {
	case len(l.small) > 0 && (len(l.large) == 0 || l.smallAhead < burstBytes):
		first, l.small[0], l.small = l.small[0], first, l.small[1:]
		l.smallAhead += first.work
	case len(l.large) > 0:
		first, l.large[0], l.large = l.large[0], first, l.large[1:]
		l.smallAhead = 0
	default:
		l.smallAhead = 0
		return conn, false
	}
	l.work -= first.work
	return first.conn, true
}
