package rpc

import "time"

// path is what the kernel knows of the way to a peer.
type path struct {
	queue        time.Duration // How far the round trip is above its best.
	acknowledged time.Time     // When the peer's kernel last answered.
}

// ReachedSince reports whether the peer's machine is known to have answered since about then, however busy the peer is.
func (c *Conn) ReachedSince(then time.Time) bool {
	const kernelTick = 10 * time.Millisecond
	return pathOf(c.socket.Conn).acknowledged.Add(kernelTick).After(then)
}
