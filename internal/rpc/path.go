package rpc

import "time"

// Path is what the kernel knows of the way to a peer. It is zero where that is not known.
type Path struct {
	Queue time.Duration // How far the round trip is above its best.
	Alive time.Time     // When the peer's kernel last seemed to be, however busy the peer is.
	Empty bool          // All that was sent has reached the peer's kernel.
}

// Path asks the kernel.
func (c *Conn) Path() Path {
	path := pathOf(c.socket.Conn)
	path.Empty = path.Empty && c.Backlog() == 0
	return path
}
