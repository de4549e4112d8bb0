package link

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"vouch/internal/wire"
)

const (
	windowBytes = 4 << 20
	// leastFetch keeps a device to half of the requests that a gateway allows it.
	leastFetch = 16 << 10

	quickFetch, slowFetch = 250 * time.Millisecond, time.Second
	mostSlowness          = 4
)

// fetchWindow bounds the content that is asked for on the main connection, since updates wait behind it.
type fetchWindow struct {
	room     *semaphore.Weighted
	slowness atomic.Int32 // Each step halves the window.
}

// get fetches a block of about size bytes.
func (n *connection) get(ctx context.Context, request *wire.GetBlockRequest, size int) (*wire.Block, error) {
	if size > bulkBytes {
		return transfer(ctx, n, cargo{down: size}, wire.GatewayGet, request)
	}
	w := &n.client.fetches
	slowness := w.slowness.Load()
	// At most half, so that one block that is hard to find holds up no others.
	place := int64(min(max(size, leastFetch)<<slowness, windowBytes/2))
	if err := w.room.Acquire(ctx, place); err != nil {
		return nil, err
	}
	defer w.room.Release(place)
	began := time.Now()
	block, err := transfer(ctx, n, cargo{down: size}, wire.GatewayGet, request)
	if err == nil {
		w.slowness.CompareAndSwap(slowness, slownessAfter(slowness, time.Since(began)))
	}
	return block, err
}

func slownessAfter(slowness int32, took time.Duration) int32 {
	if took < quickFetch {
		return max(slowness-1, 0)
	}
	return min(slowness+int32(min(took/slowFetch, mostSlowness)), mostSlowness)
}
