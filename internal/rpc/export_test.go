package rpc

// StopBeating breaks the promise of the last beat.
func (c *Conn) StopBeating() { c.alive.beats.Add(1) }

// Dozes reports that the watchdog has no tick coming.
func (c *Conn) Dozes() bool {
	c.alive.doze.mu.Lock()
	defer c.alive.doze.mu.Unlock()
	return c.alive.doze.on
}
