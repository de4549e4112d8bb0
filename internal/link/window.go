package link

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"vouch/internal/wire"
)

const (
	windowBytes = 4 << 20
	// leastFetch keeps a device to half of the requests that a gateway allows it.
	leastFetch = 16 << 10
	// On a narrow link a small block waits behind all that was asked for. So the window there
	// is narrowBytes, plus what came in about the last slowFetch: a long round trip is no slow link.
	narrowBytes = 256 << 10

	slowFetch = time.Second
)

type hurryKey struct{}

// Hurry has the fetches under the returned context go ahead of those that nobody is waiting for.
func Hurry(ctx context.Context) context.Context { return context.WithValue(ctx, hurryKey{}, true) }

// fetchWindow bounds the content that is asked for on the main connection, since updates wait behind it.
type fetchWindow struct {
	room *semaphore.Weighted
	line chan struct{} // Held by the one unhurried fetch that is waiting for room.

	mu     sync.Mutex
	recent float64 // Bytes fetched, which fade.
	at     time.Time
}

func newFetchWindow() *fetchWindow {
	return &fetchWindow{room: semaphore.NewWeighted(windowBytes), line: make(chan struct{}, 1)}
}

// fetched adds to the recent bytes, and returns them.
func (w *fetchWindow) fetched(bytes int) float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	w.recent, w.at = w.recent*math.Exp(-float64(now.Sub(w.at))/float64(slowFetch))+float64(bytes), now
	return w.recent
}

// enter waits for room. leave takes how many bytes came.
func (w *fetchWindow) enter(ctx context.Context, size int, narrow bool) (leave func(bytes int), _ error) {
	if ctx.Value(hurryKey{}) == nil {
		select {
		case w.line <- struct{}{}:
			defer func() { <-w.line }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	weight := float64(max(size, leastFetch))
	if narrow {
		weight *= max(windowBytes/(narrowBytes+w.fetched(0)), 1)
	}
	// At most half, so that one block that is hard to find holds up no others.
	place := min(int64(weight), windowBytes/2)
	if err := w.room.Acquire(ctx, place); err != nil {
		return nil, err
	}
	return func(bytes int) {
		w.fetched(bytes)
		w.room.Release(place)
	}, nil
}

// get fetches a block of about size bytes. A small one that is late follows its folder.
func (n *connection) get(ctx context.Context, request *wire.GetBlockRequest, size int) (block *wire.Block, err error) {
	if size <= bulkBytes {
		var done func()
		ctx, done = n.whileRouted(ctx, request.Folder)
		defer done()
		defer func() { err = whyEnded(ctx, err) }()
		leave, err := n.client.fetches.enter(ctx, size, n.narrow.Load())
		if err != nil {
			return nil, err
		}
		defer func() { leave(len(block.GetData())) }()
	}
	return transfer(ctx, n, cargo{down: size}, wire.GatewayGet, request)
}
