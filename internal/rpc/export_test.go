package rpc

// StopBeating breaks the promise of the last beat.
func (c *Conn) StopBeating() { c.alive.beat.Store(nil) }
