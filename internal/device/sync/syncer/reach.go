package syncer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/device/rules/fetch"
	"vouch/internal/link"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// outageGrace is long enough to move to another gateway, so that an
// application's read outlasts the move instead of failing.
const outageGrace = 3 * time.Second

// longestRefusal outlasts elections and restarts. Past it, an error serves an
// application better than a read that never returns.
const longestRefusal = 20 * time.Second

// longestOutage takes its place for a read that is under way. It is a minute, and time to connect again.
const longestOutage = 70 * time.Second

var (
	errPaused  = errors.New("syncing is paused: run `vouch resume`")
	errOffline = errors.New("the servers cannot be reached")
)

// reach turns the link's endless patience into calls that fail when offline.
type reach struct {
	mu     sync.Mutex
	online context.Context // Ends, with the reason, when the servers count as gone.
	end    context.CancelCauseFunc
	// expected outlasts online until an outage is longestOutage old, if that broke a connection.
	expected context.Context
	despair  context.CancelCauseFunc
	grace    *time.Timer // Runs during an outage.
	paused   bool
	why      error
	linked   linked
	// welcomed says that the core has heard of the last absence's end.
	welcomed bool
	gone     func() // Runs before online ends, so that a call which then fails finds the core offline.
}

func newReach(gone func()) *reach {
	r := &reach{gone: gone}
	r.resume()
	return r
}

func (r *reach) resume() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.paused, r.welcomed = false, false
	r.restore()
	r.doubt()
}

func (r *reach) pause() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.paused = true
	r.linked.set(false)
	r.restore()
	r.gone()
	r.end(errPaused)
	r.despair(errPaused)
}

func (r *reach) set(status link.Status) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.why = status.Err
	r.linked.set(status.Connected && r.welcomed && !r.paused)
	switch {
	case r.paused:
	case status.Connected:
		if r.restore(); !r.welcomed {
			time.AfterFunc(outageGrace, r.welcome) // A spare connection that takes over may bring none.
		}
	case r.grace == nil:
		r.doubt()
	}
}

// welcome lets commits go, now that the core knows to read the rules first.
func (r *reach) welcome() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.paused && r.grace == nil {
		r.welcomed = true
		r.linked.set(true)
	}
}

func (r *reach) restore() {
	if r.grace != nil {
		r.grace.Stop()
		r.grace = nil
	}
	if r.online == nil || r.online.Err() != nil {
		r.online, r.end = context.WithCancelCause(context.Background())
	}
	if r.expected == nil || r.expected.Err() != nil {
		r.expected, r.despair = context.WithCancelCause(context.Background())
	}
}

func (r *reach) doubt() {
	var grace *time.Timer
	grace = time.AfterFunc(outageGrace, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.grace != grace {
			return
		}
		why := errOffline
		if r.why != nil { // Not wrapped: the network's errno must not become an application's.
			why = fmt.Errorf("%w: %s", errOffline, r.why.Error())
		}
		if r.online.Err() == nil {
			r.linked.set(false)
			r.gone()
			r.end(why)
		}
		if r.welcomed {
			grace.Reset(longestOutage - outageGrace)
		} else {
			r.despair(why)
		}
		r.welcomed = false
	})
	r.grace = grace
}

// whenOffline has a function called once the servers count as gone.
func (r *reach) whenOffline(do func(why error)) (stop func() bool) {
	r.mu.Lock()
	online := r.online
	r.mu.Unlock()
	return context.AfterFunc(online, func() { do(context.Cause(online)) })
}

// whenHopeless is whenOffline for a call that waits out a short outage.
func (r *reach) whenHopeless(do func(why error)) (stop func() bool) {
	r.mu.Lock()
	expected := r.expected
	r.mu.Unlock()
	return context.AfterFunc(expected, func() { do(context.Cause(expected)) })
}

// patience runs from a call's first failure: its time on a slow link before that is none, and nor is a wait in line.
type patience struct {
	since     atomic.Pointer[time.Time]
	isPatient bool
}

func (p *patience) endsWith(refusal *rpc.Error) bool {
	if refusal.Code == rpc.Overloaded && refusal.Reason != wire.Leaderless {
		return false
	}
	p.since.CompareAndSwap(nil, new(time.Now()))
	lasted := time.Since(*p.since.Load())
	return lasted > longestOutage || lasted > longestRefusal && !p.isPatient
}

// whileOnline makes a call that gives up once the device is offline or paused,
// or the servers behind its gateway have been failing for long.
func whileOnline[Reply any](ctx context.Context, r *reach, call func(context.Context) (Reply, error)) (Reply, error) {
	p := patience{isPatient: fetch.IsPatient(ctx)}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	when := r.whenOffline
	if p.isPatient {
		when = r.whenHopeless
	}
	defer when(giveUp)()
	reply, err := call(link.WatchRefusals(ctx, func(err error) {
		if p.endsWith(rpc.AsError(err)) {
			giveUp(fmt.Errorf("%w: %s", errOffline, err.Error()))
		}
	}))
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return reply, err
}
