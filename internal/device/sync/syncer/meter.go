package syncer

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"vouch/internal/clock"
	"vouch/internal/device/rules/fetch"
)

const (
	// slice is how many bytes wait at a time, so that transfers take turns.
	slice = 64 << 10
	// longestRest is what one update's content may delay the news behind it.
	longestRest = time.Second
	// narrowLimit is the least rate at which all the content that a gateway sends unasked takes about a second.
	narrowLimit = 4 << 20
)

// meter counts the content that moves one way, and paces it.
type meter struct {
	total         atomic.Int64
	servers, site atomic.Int64          // Its parts.
	limit         atomic.Pointer[limit] // Nil if there is none.
	folders       lines[uint64]
	blocks        background
}

// limit queues small saves, and what a program waits for, apart from large transfers, which make up for what those used.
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

// passInTurn is pass for a large block. Each folder has one waiting at a time, so folders get equal shares.
func (m *meter) passInTurn(ctx context.Context, folder uint64, bytes int) error {
	if m.limit.Load() != nil {
		defer m.folders.join(folder)()
	}
	return m.pass(ctx, bytes, false)
}

// charge counts bytes that came unasked, and has transfers make up for them. It rests
// for their own time at most, which is what keeps a gateway from sending more.
func (m *meter) charge(ctx context.Context, bytes int) {
	m.total.Add(int64(bytes))
	m.servers.Add(int64(bytes))
	l := m.limit.Load()
	if l == nil || bytes == 0 {
		return
	}
	for left := bytes; left > 0; left -= slice {
		l.large.ReserveN(time.Now(), min(left, slice))
	}
	clock.Sleep(ctx, min(time.Duration(float64(bytes)/float64(l.large.Limit())*float64(time.Second)), longestRest))
}

// pass returns once the limit has room for this many bytes.
func (m *meter) pass(ctx context.Context, bytes int, small bool) error {
	return m.passAs(ctx, &m.servers, bytes, small)
}

// passInSite is pass for a block between neighbours.
func (m *meter) passInSite(ctx context.Context, bytes int) error {
	return m.passAs(ctx, &m.site, bytes, false)
}

func (m *meter) passAs(ctx context.Context, part *atomic.Int64, bytes int, small bool) error {
	for ; bytes > 0; bytes -= slice {
		n := min(bytes, slice)
		if l := m.limit.Load(); l != nil {
			turn := l.large.ReserveN(time.Now(), n)
			if small || fetch.IsAwaited(ctx) {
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
		part.Add(int64(n))
	}
	return nil
}
