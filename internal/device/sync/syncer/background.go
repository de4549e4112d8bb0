package syncer

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

// A block that has been asked for cannot be held back, and a read waits behind it. So no more whole
// blocks are on their way unawaited than leastBlocks, plus those that came in about the last backlogTime.
const (
	leastBlocks = 2
	backlogTime = 2 * time.Second
	// stuckAfter is when a block stops counting, so that one which is hard to find holds up no others.
	stuckAfter = 15 * time.Second
)

// background lets such blocks go in order. The zero value is ready.
type background struct {
	mu      sync.Mutex
	waiting []chan struct{}
	running int
	recent  float64 // Blocks that came, which fade.
	at      time.Time
}

// enter returns in its turn, or once ctx ends or the block is wanted. leave follows the fetch.
func (b *background) enter(ctx context.Context, wanted <-chan struct{}) (leave func(came bool)) {
	turn := make(chan struct{})
	b.change(func() { b.waiting = append(b.waiting, turn) })
	select {
	case <-turn:
	case <-wanted:
	case <-ctx.Done():
	}
	b.change(func() {
		if i := slices.Index(b.waiting, turn); i >= 0 {
			b.waiting, b.running = slices.Delete(b.waiting, i, i+1), b.running+1
		}
	})
	stuck := time.AfterFunc(stuckAfter, func() { b.change(func() { b.running-- }) })
	return func(came bool) {
		b.change(func() {
			if came {
				b.recent++
			}
			if stuck.Stop() {
				b.running--
			}
		})
	}
}

func (b *background) change(do func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	b.recent, b.at = b.recent*math.Exp(-float64(now.Sub(b.at))/float64(backlogTime)), now
	for do(); len(b.waiting) > 0 && b.running < leastBlocks+int(b.recent); b.running++ {
		close(b.waiting[0])
		b.waiting = b.waiting[1:]
	}
}
