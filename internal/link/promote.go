package link

import "slices"

// mainIsNeedless reports whether no folder needs it, and two other connections would be left. Two that
// witness each other take fewer beats than one alone, and no handshake when either fails. The caller holds c.mu.
func (c *Client) mainIsNeedless() bool {
	return len(c.spares()) >= 2 && !c.narrowness.on.Load() && c.needs()[c.current.address] != inUse
}

// spares lists the extra connections that could become the main one. The caller holds c.mu.
func (c *Client) spares() (spares []*connection) {
	for _, h := range c.homes {
		if c.usable(h) && !h.extra.Silent() {
			spares = append(spares, h.extra)
		}
	}
	return spares
}

// promote makes an extra connection the main one, which takes no round trip.
// It returns nil if none is fit, or if the old one has not failed and is still needed.
func (c *Client) promote(failed bool) *connection {
	c.mu.Lock()
	defer c.mu.Unlock()
	spares := c.spares()
	if len(spares) == 0 || !failed && !c.mainIsNeedless() {
		return nil
	}
	old := c.current
	n := spares[max(0, slices.IndexFunc(spares, func(n *connection) bool { return !c.zones.shared(n.address, old.address) }))]
	n.extra.Store(false)
	n.fault.Store(nil)
	select {
	case <-n.doubted: // From when it was last the main one.
	default:
	}
	n.advice, c.homes[n.address].extra = old.advice, nil
	c.replaceMain(n, old)
	go n.helloUntilHeard()
	return n
}

// demote keeps a main connection that has failed as an extra one, but does not go straight back to it. The caller holds c.mu.
func (c *Client) demote(old *connection) {
	if old.address == c.current.address || c.needs()[old.address] == 0 || old.fault.Load() == nil && old.Context().Err() == nil {
		old.retire()
		return
	}
	h := c.home(old.address)
	if old.Context().Err() == nil {
		old.extra.Store(true)
		c.keep(h, old)
		old.giveUpCalls()
		go old.helloUntilHeard()
	}
	c.avoid(h)
}

// helloUntilHeard tells a gateway whether it has the main connection, which brings a welcome.
func (n *connection) helloUntilHeard() {
	n.greeting.Lock()
	defer n.greeting.Unlock()
	var pause backoff
	for err := n.hello(n.Context()); err != nil && n.Context().Err() == nil; err = n.hello(n.Context()) {
		pause.wait(n.Context(), err)
	}
}
