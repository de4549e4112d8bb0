package gateway

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// Slots for work that waits on other servers. Catch-up has few, so that it cannot crowd out saves.
	backgroundSlots = 32
	logSlots        = 32
	fetchSlots      = 128

	// storeWindow is how much content may be on its way to the block servers for commits. Worked on all
	// at once, they would delay heartbeats and updates until devices took the gateway for dead.
	storeWindow = 8 << 20
	leastPlace  = 64 << 10
)

// load is the work in progress.
type load struct {
	connections atomic.Int64
	devices     atomic.Int64 // Main connections.
	commits     atomic.Int64
	bytes       atomic.Int64

	lag       atomic.Int64 // Nanoseconds, as told to the other gateways.
	following atomic.Int64 // The part of that which is between the shards and here.
	strained  instant      // When it last sent devices away for lagging.
	juries    juries

	ops, content, large *valve
	stores, fetches     *line // For the block servers.
	returns             appointments
	background          *semaphore.Weighted
	logs                *semaphore.Weighted // Apart from background, so that news waits behind no content.
}

func newLoad() *load {
	return &load{
		ops: newValve(commitPolicy), content: newValve(contentPolicy), large: newValve(largePolicy), stores: newLine(storeWindow),
		background: semaphore.NewWeighted(backgroundSlots), logs: semaphore.NewWeighted(logSlots), fetches: newLine(fetchSlots),
	}
}

// backlog is about how long work now waits for a turn with the block servers.
func (l *load) backlog() time.Duration { return max(l.stores.delay(), l.fetches.delay()) }

// commitDelay is about how long a commit now waits for its turn.
func (l *load) commitDelay() time.Duration {
	return l.ops.delay() + l.stores.delay()
}
