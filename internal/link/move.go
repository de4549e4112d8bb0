package link

import (
	"context"
	"errors"
	"time"

	"vouch/internal/clock"
	"vouch/internal/wire"
)

const (
	// settleTime is how long a device stays put after trying to move, unless staying achieves nothing.
	settleTime = 2 * time.Second

	slowCommit   = 500 * time.Millisecond
	paceInterval = 5 * time.Second
)

// reason is why a device thinks of leaving its gateway.
type reason struct {
	address string // A gateway that may do better, or "" for any.
	failing bool   // This one says that it cannot serve the device.
	clogged bool   // Only a new connection will do, to this gateway if to no other.
}

// advised stays with a gateway that serves nobody. That would have sent the device away by now if another did better.
func (n *connection) advised(advice *wire.MoveAdvice) {
	if advice.Unserved == "" {
		n.consider(reason{address: advice.Address, failing: advice.Address == ""})
		return
	}
	n.client.mu.Lock()
	defer n.client.mu.Unlock()
	n.setUnserved(errors.New(advice.Unserved))
}

// setUnserved needs client.mu.
func (n *connection) setUnserved(why error) {
	changed := (why == nil) != (n.unserved == nil)
	if n.unserved = why; changed && n == n.client.current {
		n.client.postStatus()
	}
}

func (n *connection) doubt() { n.consider(reason{}) }

func (n *connection) whyLeft() wire.Left {
	if fault := n.fault.Load(); fault != nil {
		return *fault
	} else if n.Context().Err() != nil {
		return wire.Left_CLOSED
	}
	return wire.Left_REHOMED
}

func (why reason) left(silent bool) wire.Left {
	switch {
	case why.clogged:
		return wire.Left_CLOGGED
	case why.failing:
		return wire.Left_SENT_AWAY
	case why.address != "":
		return wire.Left_REHOMED
	case silent:
		return wire.Left_SILENT
	}
	return wire.Left_CALLS_FAILED
}

func (n *connection) consider(why reason) {
	n.fault.Store(new(why.left(n.Silent())))
	if n.extra.Load() {
		go n.client.doubtExtra(n)
		return
	}
	select {
	case n.doubted <- why:
	default:
	}
}

// stay uses n, or a better connection if it is doubted, until that one ends.
func (c *Client) stay(ctx context.Context, n *connection) *connection {
	var settled <-chan time.Time
	for {
		replaceable := n.replaceable
		if settled != nil { // Or two gateways that disagree on a home would pass the device to and fro.
			replaceable = nil
		}
		select {
		case <-ctx.Done():
			n.Close()
			return n
		case <-n.Context().Done():
			if IsDenied(context.Cause(n.Context())) {
				return n
			}
			spare := c.promote(true)
			if spare == nil {
				return n
			}
			n = spare
		case <-replaceable:
			if spare := c.promote(false); spare != nil {
				n, settled = spare, time.After(settleTime)
			}
		case <-settled:
			if settled = nil; n.Silent() {
				n.doubt()
			}
		case why := <-n.doubted:
			if spare := c.promote(!why.clogged); spare != nil {
				n = spare
			} else if settled == nil || why.failing || why.clogged || n.Silent() { // Any other cause that still holds will be heard of again.
				n = c.move(ctx, n, why)
				n.fault.Store(nil)
				settled = time.After(settleTime)
			}
		}
	}
}

// move leaves n only once another gateway has accepted the device. If n was
// merely slow and speaks again it is kept, with the requests in flight on it.
func (c *Client) move(ctx context.Context, n *connection, why reason) *connection {
	addresses, silent := []string{why.address}, n.Silent()
	if why.address == "" || silent {
		addresses = c.gatewaysExcept(n.address)
	}
	if why.clogged {
		addresses = append(addresses, n.address)
	}
	ctx, cancel := context.WithTimeout(ctx, greetTimeout+max(c.untilHandshake(), 0))
	defer cancel()
	defer context.AfterFunc(n.Context(), cancel)()
	if silent {
		go func() {
			for n.Silent() && ctx.Err() == nil {
				clock.Sleep(ctx, firstPause)
			}
			cancel()
		}()
	}
	better, err := c.connect(ctx, addresses, func(error) {})
	if err != nil {
		return n
	}
	if !silent && len(better.doubted) > 0 { // It said with its greeting that it is failing.
		better.Close()
		return n
	}
	if why.clogged {
		defer n.Close() // Which drops what is queued.
	}
	c.adopt(better, n)
	return better
}

// checkPace runs when a commit is late, which its own upload may explain.
func (n *connection) checkPace() {
	if n.narrow.Load() || n.sending.Load() <= clogBytes || !n.pacing.CompareAndSwap(false, true) {
		return
	}
	defer time.AfterFunc(paceInterval, func() { n.pacing.Store(false) })
	if n.stuck() && n.sending.Load() > clogBytes {
		n.clogged()
	}
}
