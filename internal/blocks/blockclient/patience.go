package blockclient

import (
	"sync"
	"time"
)

// longestPatience bounds what a paused server can cost one read.
const longestPatience = time.Second

// readTimes follows how long reads take, from any server. When all are slow the cause
// is load, here or on the network, and asking a second server would only add to it.
type readTimes struct {
	mu              sync.Mutex
	mean, deviation time.Duration
}

func (t *readTimes) note(took time.Duration) {
	const memory = 16 // Reads.
	t.mu.Lock()
	defer t.mu.Unlock()
	t.deviation += ((took - t.mean).Abs() - t.deviation) / memory
	t.mean += (took - t.mean) / memory
}

// patience is how long a read has to take to be unusually slow.
func (t *readTimes) patience(least time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return min(max(2*t.mean+4*t.deviation, least), longestPatience)
}
