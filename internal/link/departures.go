package link

import (
	"context"
	"sync"
)

// departures has a series' commits leave in order, and one way at a time: all offered, or all on credit.
// An offer would pass a commit that waits with its content, and could take the room that this one needs. The zero value is ready.
type departures struct {
	mu      sync.Mutex
	next    uint32
	offered bool
	ahead   int                      // Those that await their turn, or on credit their answer.
	waiting map[uint32]chan struct{} // By number.
}

// leave returns once a commit may. If offers says so, it has called offer. arrive must follow, unless it fails.
func (d *departures) leave(ctx context.Context, number uint32, offers func() bool, offer func()) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for {
		if offered := offers(); number == 0 || number == d.next && (d.ahead == 0 || offered == d.offered) {
			if d.next, d.offered, d.ahead = number+1, offered, d.ahead+1; offered {
				offer()
			}
			d.wakeNext()
			return nil
		}
		if d.waiting == nil {
			d.waiting = map[uint32]chan struct{}{}
		}
		woken := make(chan struct{})
		d.waiting[number] = woken
		d.mu.Unlock()
		select {
		case <-woken:
		case <-ctx.Done():
		}
		if d.mu.Lock(); ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
}

func (d *departures) arrive() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ahead--
	d.wakeNext()
}

func (d *departures) wakeNext() {
	if woken := d.waiting[d.next]; woken != nil {
		close(woken)
		delete(d.waiting, d.next)
	}
}
