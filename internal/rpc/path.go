package rpc

import "time"

// Path is what the kernel knows of the way to a peer. It is zero where that is not known.
type Path struct {
	Ended       bool          // The peer has closed its end.
	RoundTrip   time.Duration // At its best.
	PacketBytes int
	Window      int // The bytes that congestion control lets be in flight.
}

// Path asks the kernel.
func (c *Conn) Path() Path { return pathOf(c.socket.Conn) }

// KeepWindow asks for congestion control that keeps its window while the connection is idle, and reports whether it has that.
func (c *Conn) KeepWindow() bool { return keepWindow(c.socket.Conn) }
