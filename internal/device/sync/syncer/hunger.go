package syncer

import (
	"sync"
	"time"
)

const (
	lacksProcessor = "it gets too little processor time for its folders"

	// hopelessTurn is a wait for a processor with which no change can show promptly, since that takes ten turns or more.
	// Such a device cannot wait for a late change to tell it so.
	hopelessTurn = promptly / 10
	// longestRecovery is how long it may take to connect again and catch up.
	longestRecovery = time.Minute
)

// hunger remembers that a device was short of processor time. What piled up meanwhile is in queues that it cannot see.
type hunger struct {
	isStarved func() bool
	turn      func() time.Duration // It never waits.

	mu             sync.Mutex
	felt, behindAt time.Time
}

func (h *hunger) note() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.felt = time.Now()
	h.behindAt = h.felt
}

// lingers reports whether the device has yet to keep up for a while since then.
func (h *hunger) lingers(isBehind bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.behindAt) > promptly {
		return false
	}
	if isBehind && time.Since(h.felt) < longestRecovery {
		h.behindAt = time.Now()
	}
	return true
}
