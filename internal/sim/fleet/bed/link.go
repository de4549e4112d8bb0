package bed

import (
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/sim/report"
)

// buffer is the longest that a packet waits for a capped link. One that would wait longer is dropped.
const buffer = 50 * time.Millisecond

// link is one direction of a host's card, or of a site's way out: first come, first served, at a fixed rate.
type link struct {
	cut  atomic.Bool
	line line // What it has taken, and has yet to send.

	mu     sync.Mutex
	mbit   float64   // Zero is no cap.
	free   time.Time // When it will have sent all that it took.
	counts report.Link
}

// take returns when a packet that is offered at the given time will have crossed.
func (l *link) take(offered time.Time, bytes int) (crossed time.Time, taken bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	wait := max(l.free.Sub(offered), 0)
	if wait > buffer || l.cut.Load() {
		l.counts.Dropped++
		return offered, false
	}
	l.counts.Packets++
	l.counts.Bytes += int64(bytes)
	l.counts.LargestPacket = max(l.counts.LargestPacket, bytes)
	if l.mbit == 0 {
		return offered, true
	}
	l.free = offered.Add(wait + time.Duration(float64(8*bytes)/l.mbit*float64(time.Microsecond)))
	return l.free, true
}

func (l *link) noteOverdue() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts.Overdue++
}

func (l *link) limit(mbit float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mbit = mbit
}

// reset sets the cap, and returns the counts since the last call.
func (l *link) reset(mbit float64) (counts report.Link) {
	l.mu.Lock()
	defer l.mu.Unlock()
	counts, l.counts, l.mbit, l.free = l.counts, report.Link{}, mbit, time.Time{}
	return counts
}
