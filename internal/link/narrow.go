package link

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// clogTime is how long an empty request may wait behind content.
	clogTime = 2 * time.Second
	// clogBytes is the least upload that can explain such a wait.
	clogBytes = 64 << 10
	// narrowMemory is how long a link counts as narrow after it was last slow.
	narrowMemory = time.Minute
	// A download of wideBytes within wideTime shows that the slowness was another gateway's, and not the link's.
	wideBytes, wideTime = 512 << 10, 250 * time.Millisecond
)

// narrowness is whether the link is too slow for content and updates to share a connection.
// Nobody knows until it clogs, and what is queued by then can be dropped only with the connection.
type narrowness struct {
	on     atomic.Bool
	kept   atomic.Bool // By a limit that the device has set itself.
	slowAt atomic.Pointer[time.Time]
	upAt   atomic.Pointer[time.Time] // When it was an upload that was slow, which no download disproves.
}

func (w *narrowness) noteSlow(up bool) {
	if w.slowAt.Store(new(time.Now())); up {
		w.upAt.Store(new(time.Now()))
	}
}

// isOver takes in a transfer that was not slow.
func (w *narrowness) isOver(took time.Duration, received int64) bool {
	last := w.slowAt.Load()
	if received >= wideBytes && took < wideTime {
		last = w.upAt.Load()
	}
	return !w.kept.Load() && (last == nil || time.Since(*last) > narrowMemory)
}

// KeepNarrow has content travel apart from updates, however fast the link is, until it is called with false.
func (c *Client) KeepNarrow(keep bool) {
	if c.narrowness.kept.Store(keep); keep {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.narrowness.noteSlow(true)
		c.narrowness.on.Store(true)
		c.narrowMain()
		c.arrange()
	}
}

// narrowMain tells the gateway, if the connection was opened before the link was kept narrow. The caller holds c.mu.
func (c *Client) narrowMain() {
	if n := c.current; n != nil && c.narrowness.kept.Load() && !n.narrow.Swap(true) {
		go n.helloUntilHeard()
	}
}

// clogLimit allows a far link the round trips in which TCP opens its window, which say nothing of its width.
func clogLimit(roundTrip time.Duration) time.Duration {
	const opening = 6
	return min(max(clogTime, opening*roundTrip), 2*clogTime)
}

// stuck reports whether a gateway that is not silent takes over clogLimit to answer an empty request.
func (n *connection) stuck() bool {
	ctx, cancel := context.WithTimeout(n.Context(), clogLimit(n.Path().RoundTrip))
	defer cancel()
	_, err := wire.GatewayHeads.Do(ctx, n.Conn, &wire.HeadsRequest{})
	return errors.Is(err, context.DeadlineExceeded) && !n.Silent()
}

// checkClog runs when a frame is found half received, which on a fast link is rare.
func (n *connection) checkClog() {
	if !n.probing.CompareAndSwap(false, true) {
		return
	}
	defer n.probing.Store(false)
	if n.stuck() {
		n.clogged()
	}
}

func (n *connection) clogged() {
	n.client.narrowness.noteSlow(n.sending.Load() > clogBytes)
	if n.narrow.Load() {
		return
	}
	if !n.client.narrowness.on.Swap(true) {
		n.client.cfg.Logger.Info("updates are waiting behind content, which will travel apart while the link is slow")
	}
	n.consider(wire.Left_CLOGGED)
}

// seekSecondOpinion tries other gateways for as long as a download is late, since what is slow may be the path from this one, and not the device's link.
func (n *connection) seekSecondOpinion() (stop func()) {
	ctx, cancel := context.WithCancel(n.Context())
	timer := time.AfterFunc(clogTime, func() {
		for len(n.client.gatewaysExcept(n)) > 0 {
			if n.consider(wire.Left_CLOGGED); !clock.Sleep(ctx, clogTime) {
				return
			}
		}
	})
	return func() { timer.Stop(); cancel() }
}

// transferApart keeps a narrow link's main connection free of content. Each direction and
// size has a lane, so that a small save waits for no download and no large file.
func transferApart[Request, Reply any](ctx context.Context, n *connection, load cargo, method rpc.Call[Request, Reply], request *Request) (*Reply, error) {
	w, began := &n.client.narrowness, time.Now()
	taken := n.bulk.take(n, load.lane)
	if load.up == 0 && !w.kept.Load() && !n.second.Load() {
		defer n.seekSecondOpinion()()
	}
	var reply *Reply
	var received int64
	conn, err := taken.client.Connect(ctx)
	if err == nil {
		received = -conn.Received()
		reply, err = method.Do(ctx, conn, request)
		received += conn.Received()
		if load.small() && rpc.CodeOf(context.Cause(conn.Context())) == rpc.Overloaded {
			reply, err = method.Do(ctx, n.Conn, request) // The gateway has no room for the lane. Late news is better than no saves.
		}
	}
	idle := n.bulk.release(taken)
	if time.Since(began) > slowFetch {
		w.noteSlow(load.up > 0)
	} else if idle && w.isOver(time.Since(began), received) && n.narrow.Swap(false) {
		w.on.Store(false)
		go func() { _ = n.hello(n.Context()) }() // If this fails, content only goes on being fetched.
	}
	return reply, err
}

func (n *connection) hello(ctx context.Context) error {
	request := &wire.HelloRequest{Build: n.client.cfg.Build, Narrow: n.narrow.Load(), Homes: true, TellsHeld: true, Extra: n.extra.Load(), Instance: n.client.cfg.Instance}
	n.describePlace(request)
	if kept := n.client.keptRestrictions(); len(kept.Restrictions)+len(kept.Earlier) > 0 {
		request.RestrictionsOf, request.RestrictionsSignature = &kept.Restored, kept.Signature
	}
	_, err := wire.GatewayHello.Do(ctx, n.Conn, request)
	return err
}
