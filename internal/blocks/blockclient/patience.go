package blockclient

import (
	"sync"
	"time"
)

// timing follows how long one kind of request takes, on any server. When all are slow
// the cause is load, here or on the network, and asking one more server would only add to it.
type timing struct {
	least, most time.Duration // Bounds on the patience. The latter is what a paused server can cost.

	mu              sync.Mutex
	mean, deviation time.Duration
}

func (t *timing) note(took time.Duration) {
	const memory = 16 // Requests.
	t.mu.Lock()
	defer t.mu.Unlock()
	t.deviation += ((took - t.mean).Abs() - t.deviation) / memory
	t.mean += (took - t.mean) / memory
}

// patience is how long a request has to take to be unusually slow.
func (t *timing) patience() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return min(max(2*t.mean+4*t.deviation, t.least), t.most)
}
