package syncer

import (
	"context"
	"sync/atomic"
	"time"

	"vouch/internal/link"
	"vouch/internal/wire"
)

// quickPut is the longest that a block takes alone on a link that one connection may not fill. Its round trip is then a small part.
const quickPut = 400 * time.Millisecond

// inOrder sends a file's blocks one after another on a slow link. Side by side they would all arrive at the end, and none could spread meanwhile.
// The next is queued on the same connection before the last has arrived, so the link never rests.
type inOrder struct {
	site        func() string // May be nil. Only in one does it matter.
	next, going lines[uint64] // By file.
	quick       atomic.Bool
}

// begin returns in a block's turn, with the context to put it under. sent follows its answer.
func (o *inOrder) begin(ctx context.Context, file uint64, bytes int) (_ context.Context, sent func(error)) {
	if bytes <= wire.MaxInlineBlockBytes || o.site == nil || o.site() == "" {
		return ctx, func(error) {}
	}
	makeWay, answered := o.next.join(file), make(chan struct{})
	began, limit := time.Now(), quickPut
	if o.quick.Load() {
		makeWay()
		limit *= fileSlots
	} else {
		ctx = link.InOrder(ctx)
		go func() {
			defer o.going.join(file)()
			select {
			case <-answered:
			case <-time.After(quickPut / 2):
			}
			makeWay()
			<-answered
		}()
	}
	return ctx, func(err error) {
		o.quick.Store(err == nil && time.Since(began) < limit)
		close(answered)
	}
}
