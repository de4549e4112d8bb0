package rpc

import "sync"

// Gatherer keeps connections' frames back until Flush, so that each gets one packet from a spell of work.
type Gatherer struct {
	mu   sync.Mutex
	held []*Conn
}

// Hold makes whatever is sent on c wait, unless it is being written already. The caller owes a Flush.
func (g *Gatherer) Hold(c *Conn) {
	if c.out.claim() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.held = append(g.held, c)
	}
}

// Flush writes at the caller's expense, and never waits for a peer.
func (g *Gatherer) Flush() {
	g.mu.Lock()
	held := g.held
	g.held = nil
	g.mu.Unlock()
	for _, c := range held {
		if c.Backlog() > 0 || c.out.wrote(0) {
			c.writeBurst()
		}
	}
}

// claim reports whether the caller has made the outbox busy.
func (o *outbox) claim() (mine bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if mine = !o.busy; mine {
		o.packets, o.busy = o.first[:0], true
	}
	return mine
}
