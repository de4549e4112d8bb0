package link

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"vouch/internal/clock"
	"vouch/internal/wire"
)

const (
	windowBytes, deepest = 4 << 20, 8
	// These keep a device to half of the requests that a gateway allows it: one that tells its time, and one of an earlier release.
	mostFetches, leastFetch = 1024, 16 << 10
	// On a narrow link a small block waits behind all that was asked for. So the window there
	// is narrowBytes, plus what came in about the last slowFetch: a long round trip is no slow link.
	narrowBytes = 256 << 10

	slowFetch = time.Second
)

type hurryKey struct{}

// Hurry has the fetches under the returned context go ahead of those that nobody is waiting for.
func Hurry(ctx context.Context) context.Context { return context.WithValue(ctx, hurryKey{}, true) }

// fetchWindow bounds the content that is queued on the main connection, since updates wait behind it. A fetch that
// is with its gateway, or only travelling, is in no such queue. So the window deepens by the time that fetches spend so.
type fetchWindow struct {
	room  *semaphore.Weighted
	line  chan struct{} // Held by the one unhurried fetch that is waiting for room.
	times atomic.Int32  // The last depth, rounded down.

	mu            sync.Mutex
	asked         int           // The weight of the fetches that are out.
	bytes, weight clock.Recent  // Of those that have come.
	took, queued  clock.Recent  // Their microseconds, and those of them behind other content.
	journey       time.Duration // The quickest so far, without the gateway's time.
}

func newFetchWindow() *fetchWindow {
	lately, justNow := clock.Recent{Span: slowFetch}, clock.Recent{Span: slowFetch / 4}
	return &fetchWindow{
		room: semaphore.NewWeighted(windowBytes), line: make(chan struct{}, 1),
		bytes: lately, weight: lately, took: justNow, queued: justNow, journey: math.MaxInt64,
	}
}

// depth returns how many times windowBytes may be asked for. It is never more than a second's worth, since
// a hurried fetch waits behind the others at the gateway, nor far more than is in use.
func (w *fetchWindow) depth(narrow bool) (depth float64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now := time.Now(); narrow {
		depth = min(float64(narrowBytes+w.bytes.Sum(now))/windowBytes, 1)
	} else {
		unqueued := float64(w.took.Sum(now)+1) / float64(w.queued.Sum(now)+1)
		depth = min(unqueued, 1+float64(min(w.weight.Sum(now), 2*w.asked))/windowBytes, deepest)
	}
	w.times.Store(int32(depth))
	return depth
}

// ask counts a fetch as out, until came is told what it brought.
func (w *fetchWindow) ask(weight int) (came func(bytes int, held time.Duration)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	began := time.Now()
	w.asked += weight
	return func(bytes int, held time.Duration) {
		w.mu.Lock()
		defer w.mu.Unlock()
		now := time.Now()
		took := now.Sub(began)
		w.asked -= weight
		if w.bytes.Add(now, bytes); held > 0 { // A gateway that does not say allows no more requests.
			away := max(took-held, 0)
			w.journey = min(w.journey, away)
			w.weight.Add(now, weight)
			w.took.Add(now, int(took.Microseconds()))
			w.queued.Add(now, int((away - w.journey).Microseconds()))
		}
	}
}

// enter waits for room. leave takes how many bytes came, and for how long the gateway says that it had the request.
func (w *fetchWindow) enter(ctx context.Context, size int, narrow bool) (leave func(bytes int, held time.Duration), _ error) {
	if ctx.Value(hurryKey{}) == nil {
		select {
		case w.line <- struct{}{}:
			defer func() { <-w.line }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	weight := max(size, leastFetch)
	// At most half, so that one block that is hard to find holds up no others.
	place := min(max(int64(float64(weight)/w.depth(narrow)), windowBytes/mostFetches), windowBytes/2)
	if err := w.room.Acquire(ctx, place); err != nil {
		return nil, err
	}
	came := w.ask(weight)
	return func(bytes int, held time.Duration) {
		came(bytes, held)
		w.room.Release(place)
	}, nil
}

// Depth says how many times the usual number of small fetches are worth having out at present.
func (c *Client) Depth() int { return int(c.fetches.times.Load()) }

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
		defer func() { leave(len(block.GetData()), time.Duration(block.GetHeldNs())) }()
	}
	return transfer(ctx, n, cargo{down: size}, wire.GatewayGet, request)
}
