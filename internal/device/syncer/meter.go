package syncer

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// slice is how many bytes wait at a time, so that transfers take turns.
const slice = 64 << 10

// meter counts the content that moves one way, and paces it.
type meter struct {
	total atomic.Int64
	limit atomic.Pointer[limit] // Nil if there is none.
}

// limit queues small saves apart from large transfers, which make up for what the small ones used.
type limit struct {
	small, large *rate.Limiter
	replaced     chan struct{}
}

func (m *meter) setLimit(bytesPerSecond uint64) {
	var next *limit
	if perSecond := rate.Limit(bytesPerSecond); perSecond > 0 {
		next = &limit{rate.NewLimiter(perSecond, slice), rate.NewLimiter(perSecond, slice), make(chan struct{})}
	}
	if previous := m.limit.Swap(next); previous != nil {
		close(previous.replaced)
	}
}

// pass returns once the limit has room for this many bytes.
func (m *meter) pass(ctx context.Context, bytes int, small bool) error {
	for ; bytes > 0; bytes -= slice {
		n := min(bytes, slice)
		if l := m.limit.Load(); l != nil {
			turn := l.large.ReserveN(time.Now(), n)
			if small {
				turn = l.small.ReserveN(time.Now(), n)
			}
			select {
			case <-time.After(turn.Delay()):
			case <-l.replaced:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		m.total.Add(int64(n))
	}
	return nil
}
