package link

import (
	"context"
	"time"

	"vouch/internal/wire"
)

const (
	slowCommit   = 500 * time.Millisecond
	paceInterval = 5 * time.Second
	slowMargin   = 100 * time.Millisecond
)

// checkPace runs when a commit is late. That is usually the servers behind the
// gateway, or the device's own link, and then moving would only add to the
// load. It is the gateway if an empty request takes longer than a whole
// greeting once did, and another gateway still greets that quickly.
func (n *connection) checkPace() {
	c := n.client
	c.mu.Lock()
	patience := c.quickestGreeting + slowMargin
	c.mu.Unlock()
	if !n.pacing.CompareAndSwap(false, true) {
		return
	}
	defer time.AfterFunc(paceInterval, func() { n.pacing.Store(false) })
	ctx, cancel := context.WithTimeout(n.Context(), patience)
	defer cancel()
	if _, err := wire.GatewayHeads.Do(ctx, n.Conn, &wire.HeadsRequest{}); err != nil && ctx.Err() != nil {
		n.consider(move{patience: 2 * patience})
	}
}
