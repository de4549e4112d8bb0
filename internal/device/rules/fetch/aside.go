package fetch

import (
	"context"
	"sync/atomic"
)

type placesKey struct{}

// places bounds the fetches that are moving bytes. Only one that has not begun waits
// for a place: one that has may be what the holders of all places are waiting for.
type places struct {
	taken  atomic.Int32
	freed  chan struct{} // Holds one signal.
	inSite atomic.Bool   // One has stepped aside.
}

// take waits for a place. It has one caller at a time.
func (p *places) take() {
	for p.taken.Load() >= prefetchWorkers {
		<-p.freed
	}
	p.taken.Add(1)
}

func (p *places) leave() {
	p.taken.Add(-1)
	select {
	case p.freed <- struct{}{}:
	default:
	}
}

// StepAside says that a fetch only waits for a neighbour to have its block, so a later one may begin. over ends that, and never waits.
// A block takes a second or so to spread through an office, and eight at a time would not fill a link.
func StepAside(ctx context.Context) (over func()) {
	p, bounded := ctx.Value(placesKey{}).(*places)
	if !bounded {
		return func() {}
	}
	p.inSite.Store(true)
	p.leave()
	return func() { p.taken.Add(1) }
}
