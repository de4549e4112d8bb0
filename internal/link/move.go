package link

import (
	"context"
	"errors"
	"time"

	"vouch/internal/clock"
	"vouch/internal/wire"
)

const (
	// settleTime is how long a device waits after trying to move, before it moves for balance or looks at a silence again.
	settleTime = 2 * time.Second

	slowCommit   = 500 * time.Millisecond
	paceInterval = 5 * time.Second
)

// advised stays with a gateway that serves nobody. That would have sent the device away by now if another did better.
func (n *connection) advised(advice *wire.MoveAdvice) {
	if advice.Unserved == "" {
		if advice.Address == "" { // An earlier release names one for balance alone.
			n.consider(wire.Left_SENT_AWAY)
		}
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

func (n *connection) doubt() { n.consider(wire.Left_SILENT) }

func (n *connection) whyLeft() wire.Left {
	if fault := n.fault.Load(); fault != nil {
		return *fault
	} else if n.Context().Err() != nil {
		return wire.Left_CLOSED
	}
	return wire.Left_REHOMED
}

// consider takes one of the three faults of an open connection: it is silent, it is clogged, or its gateway says to leave.
func (n *connection) consider(why wire.Left) {
	n.fault.Store(&why)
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
			n.fault.Store(&why)
			if spare := c.promote(why != wire.Left_CLOGGED); spare != nil {
				n = spare
			} else {
				n = c.move(ctx, n, why)
				n.fault.Store(nil)
				settled = time.After(settleTime)
			}
		}
	}
}

// move leaves n only once another gateway has accepted the device. If n was
// merely slow and speaks again it is kept, with the requests in flight on it.
func (c *Client) move(ctx context.Context, n *connection, why wire.Left) *connection {
	addresses, silent := c.gatewaysExcept(n), n.Silent()
	if why == wire.Left_SILENT && !silent {
		return n
	} else if why == wire.Left_CLOGGED && !n.narrow.Load() { // Only a new connection will do, to this gateway if to no other.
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
	if why == wire.Left_CLOGGED {
		better.second.Store(better.address != n.address)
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
