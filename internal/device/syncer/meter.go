package syncer

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"vouch/internal/wire"
)

// slice is how many bytes wait at a time, so that a new limit applies promptly.
const slice = 64 << 10

// meter counts the content that moves one way, and paces it. Small saves queue
// apart from large transfers, which make up for what the small ones used.
type meter struct {
	total        atomic.Int64
	small, large *rate.Limiter
}

func newMeter() *meter {
	return &meter{small: rate.NewLimiter(rate.Inf, slice), large: rate.NewLimiter(rate.Inf, slice)}
}

func (m *meter) setLimit(bytesPerSecond uint64) {
	limit := rate.Limit(bytesPerSecond)
	if bytesPerSecond == 0 {
		limit = rate.Inf
	}
	m.small.SetLimit(limit)
	m.large.SetLimit(limit)
}

// pass returns once the limit has room for this many bytes.
func (m *meter) pass(ctx context.Context, bytes int, small bool) error {
	queue := m.large
	if small {
		queue = m.small
	}
	for ; bytes > 0; bytes -= slice {
		n := min(bytes, slice)
		if err := queue.WaitN(ctx, n); err != nil {
			return err
		}
		if small {
			m.large.ReserveN(time.Now(), n)
		}
		m.total.Add(int64(n))
	}
	return nil
}

func blockBytes(blocks ...*wire.Block) int {
	total := 0
	for _, block := range blocks {
		total += len(block.Data)
	}
	return total
}
