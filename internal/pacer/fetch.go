package pacer

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blocktree"
	"vouch/internal/wire"
)

// Get asks the servers for a block, or a part of one.
type Get func(context.Context, *wire.GetBlockRequest) (*wire.Block, error)

// Job is a block to fetch.
type Job struct {
	Request *wire.GetBlockRequest // With its size. If it names a part, only that is needed.
	Get     Get
	Slack   func() time.Duration // How long others may have to wait behind it.
	First   bool                 // Its file cannot be opened without it.
	Plain   bool                 // It is known to travel neither compressed nor as a patch.
	Awaited <-chan struct{}      // Closed once a program waits for it.
}

type unsureKey struct{}

// MayComeWhole reports the context of a Get whose answer may be all of the block, whatever part it names.
func MayComeWhole(ctx context.Context) bool { return ctx.Value(unsureKey{}) == true }

// Block returns all of a block, as Get would.
func (w *Window) Block(ctx context.Context, job Job) (*wire.Block, error) {
	parts := blocktree.NewPartial(wire.Hash(job.Request.Hash), int(job.Request.Size))
	whole, err := w.Fetch(ctx, job, parts.Add)
	if whole != nil || err != nil {
		return whole, err
	}
	return &wire.Block{Hash: job.Request.Hash, Data: parts.Bytes()}, nil
}

// Fetch passes the parts of a block to add, unchecked, as they come. If the block comes whole instead, it returns that.
func (w *Window) Fetch(ctx context.Context, job Job, add func(*wire.Range, *wire.Part) error) (*wire.Block, error) {
	at, end := uint32(0), job.Request.Size
	if end <= wire.MaxInlineBlockBytes { // It may be a small save, which waits for nothing.
		request := job.Request.CloneVT()
		request.Part = nil
		return job.Get(ctx, request)
	} else if part := job.Request.Part; part != nil {
		at, end = part.Offset, part.Offset+part.Length
	}
	var whole atomic.Pointer[wire.Block]
	parts, fetching := errgroup.WithContext(ctx)
	get := func(t *ticket, part *wire.Range, unsure bool) error {
		request := job.Request.CloneVT()
		if request.Part = part; part.Length == request.Size {
			request.Part = nil
		}
		block, err := job.Get(context.WithValue(fetching, unsureKey{}, unsure), request)
		if w.leave(t, block, job.Slack()); err == nil && len(block.Proof) > 0 {
			return add(part, &wire.Part{Data: block.Data, Proof: block.Proof})
		} else if err == nil {
			whole.Store(block)
		}
		return err
	}
	for start, p := at, w.nextPlace(job.First); at < end && whole.Load() == nil; {
		t := w.enter(fetching, p, int(end-at), job.Awaited)
		part := &wire.Range{Offset: at, Length: uint32(t.bytes)}
		if at += part.Length; part.Offset > start {
			parts.Go(func() error { return get(t, part, false) })
		} else if err := get(t, part, !job.Plain); err != nil { // The first goes alone, since each might be answered with the whole.
			_ = parts.Wait() // It has none.
			return nil, err
		}
	}
	err := parts.Wait()
	return whole.Load(), err
}
