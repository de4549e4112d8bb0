package neighbours

import (
	"context"
	"time"

	"vouch/internal/blockcodec"
	"vouch/internal/blocktree"
	"vouch/internal/pacer"
	"vouch/internal/swarm"
	"vouch/internal/wire"
)

// siteSlack is the queue that large blocks keep at a site's link. Small saves wait behind it, and need the rest of the buffer.
const siteSlack = 20 * time.Millisecond

// Slack is that of a pacer.Job. The whole site may be waiting for one, so it does not give way to the trade on the member's own link.
func (x *Exchange) Slack() time.Duration {
	x.mu.Lock()
	defer x.mu.Unlock()
	return siteSlack + x.member.Queue()
}

// Flight is a block on its way here.
type Flight struct {
	need    swarm.Need
	parts   *blocktree.Partial
	wake    chan struct{}
	stop    context.CancelFunc // With the next two, guarded by Exchange.mu. It ends what is being brought in.
	toBring swarm.Pieces
	whole   bool
	done    chan struct{}
	data    []byte // Once done, if it came.
}

// Begin returns a block's flight. If the caller is the first, Fly must follow.
func (x *Exchange) Begin(need swarm.Need, sources []*wire.Source) (fl *Flight, first bool) {
	x.decide(func(now time.Time) {
		if fl = x.flights[need.Key]; fl == nil {
			fl = &Flight{need: need, parts: blocktree.NewPartial(need.Key.Hash, need.Size), wake: make(chan struct{}, 1), stop: func() {}, done: make(chan struct{})}
			x.flights[need.Key], first = fl, true
			x.member.Want(now, need, sources)
		}
	})
	return fl, first
}

// got needs mu.
func (x *Exchange) got(now time.Time, fl *Flight, pieces swarm.Pieces) {
	if x.member.Got(now, fl.need.Key, pieces) {
		fl.whole = true
		fl.order(0)
	}
}

// order needs the exchange locked.
func (fl *Flight) order(toBring swarm.Pieces) {
	fl.stop()
	fl.toBring = toBring
	raise(fl.wake)
}

// Fly returns the block, or whatever else the servers sent for it.
func (x *Exchange) Fly(ctx context.Context, fl *Flight, window *pacer.Window, job pacer.Job) (block *wire.Block, err error) {
	key := fl.need.Key
	for awaited, whole := job.Awaited, false; block == nil && err == nil && !whole; {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-awaited:
			awaited = nil
			x.hurry(key)
		case <-fl.wake:
			bringing, stop := context.WithCancel(ctx)
			x.mu.Lock()
			pieces := fl.toBring
			fl.toBring, fl.stop, whole = 0, stop, fl.whole
			if x.mu.Unlock(); pieces != 0 {
				if block, err = x.bring(bringing, fl, window, job, pieces); bringing.Err() != nil {
					err = ctx.Err()
				}
			}
			stop()
		}
	}
	state := wire.SiteNote_DECLINES
	if fl.data = fl.parts.Bytes(); fl.data != nil {
		block, err = &wire.Block{Hash: key.Hash[:], Data: fl.data}, nil
	} else if block.GetPatch() != nil {
		state = wire.SiteNote_PATCHED
	} else if err == nil {
		block.Hash = key.Hash[:]
		fl.data, _ = blockcodec.Decode(block, nil) // The caller finds it wrong too.
	}
	if fl.data != nil {
		x.stock.Keep(key, fl.data)
	}
	x.decide(func(time.Time) {
		if delete(x.flights, key); fl.data != nil && !x.member.Mute {
			state = wire.SiteNote_HAS
		}
		x.member.End(key, state)
	})
	close(fl.done)
	return block, err
}

func (x *Exchange) hurry(key wire.BlockKey) {
	x.decide(func(now time.Time) { x.member.Hurry(now, key) })
}

// bring fetches pieces from the servers, and offers each as it comes. It returns the block if that comes whole.
func (x *Exchange) bring(ctx context.Context, fl *Flight, window *pacer.Window, job pacer.Job, pieces swarm.Pieces) (*wire.Block, error) {
	job.Request = job.Request.CloneVT()
	job.Request.Part = pieces.Span(fl.need.Size)
	return window.Fetch(ctx, job, func(r *wire.Range, part *wire.Part) error {
		if err := fl.parts.Add(r, part); err != nil {
			return err
		}
		var whole swarm.Pieces
		for piece := range swarm.Touched(r).Runs(1) {
			if fl.parts.Part(piece.Span(fl.need.Size)) != nil {
				whole |= piece
			}
		}
		x.decide(func(now time.Time) { x.got(now, fl, whole) })
		return nil
	})
}

// await returns what another caller's flight brings, which may be nothing.
func (x *Exchange) await(ctx context.Context, fl *Flight, awaited <-chan struct{}) ([]byte, error) {
	for {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-fl.done:
			return fl.data, nil
		case <-awaited:
			awaited = nil
			x.hurry(fl.need.Key)
		}
	}
}
