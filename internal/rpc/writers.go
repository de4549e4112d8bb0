package rpc

import (
	"runtime"
	"sync"

	"vouch/internal/stack"
)

const (
	// smallBacklog is the most that a connection may have queued and still go before those with more.
	smallBacklog = 64 << 10
	// callBytes take as long to send as the system call itself does.
	callBytes = 32 << 10
	// writerWork is about a millisecond's. Less is not worth waking another thread for.
	writerWork = 2 << 20
)

// writers serves all of the process's connections, so that a fan-out wakes one goroutine and not one for each member.
var writers writerPool

type writerPool struct {
	mu      sync.Mutex
	line    line[*Conn]
	running int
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
	for {
		w.mu.Lock()
		c, ok := w.line.next()
		if !ok {
			w.running--
		}
		w.mu.Unlock()
		if !ok {
			return
		}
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
