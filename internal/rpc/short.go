package rpc

import (
	"net"
	"syscall"
	"time"
)

const (
	topUpTime           = 5 * time.Millisecond
	leastUnacknowledged = 88 << 10
	// peakTime outlasts a spell of late acknowledgments, which would otherwise be taken for a slower link.
	peakTime = 2 * time.Second
	// firstRate is taken for the path's until that is measured, in bytes a second.
	firstRate = 12e6
)

type kernelConn interface {
	net.Conn
	syscall.Conn
	hastyWriter
}

// shortConn has the kernel hold little more than its path carries in a round trip. TCP alone would fill the
// narrowest link's queue until packets are lost, and those of other connections too.
type shortConn struct {
	kernelConn
	span    time.Duration
	recent  int // The bytes acknowledged in about the last span of waiting.
	allowed int // Their peak, which fades.
}

// short returns a connection as it is where its Path is not known.
func short(conn net.Conn, queue time.Duration) net.Conn {
	kernel, ok := direct(conn).(kernelConn)
	if !ok {
		return conn
	}
	roundTrip := pathOf(conn).RoundTrip
	first := int(firstRate * roundTrip.Seconds())
	return &shortConn{kernelConn: kernel, span: roundTrip + max(roundTrip/2, queue), allowed: first}
}

type shortListener struct {
	net.Listener
	queue time.Duration
}

// ShortQueues is Dialer.Queue for the connections that a listener accepts.
func ShortQueues(listener net.Listener, queue time.Duration) net.Listener {
	return shortListener{listener, queue}
}

func (l shortListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return short(conn, l.queue), err
}

// room returns how many of some bytes the kernel may be given now, and how many it holds.
func (c *shortConn) room(bytes int) (room, held int) {
	held = unacknowledged(c)
	return min(bytes, max(max(c.allowed, leastUnacknowledged)-held, 0)), held
}

// WriteAtOnce implements hastyWriter.
func (c *shortConn) WriteAtOnce(b []byte) int {
	room, _ := c.room(len(b))
	return c.kernelConn.WriteAtOnce(b[:room])
}

func (c *shortConn) Write(b []byte) (written int, _ error) {
	for {
		began := time.Now()
		room, held := c.room(len(b) - written)
		n, err := c.kernelConn.Write(b[written:][:room])
		if written += n; err != nil || written == len(b) {
			return written, err
		}
		time.Sleep(topUpTime)
		waited := time.Since(began)
		c.recent = faded(c.recent, waited, c.span) + held + room - unacknowledged(c)
		c.allowed = max(faded(c.allowed, waited, peakTime), c.recent)
	}
}

func faded(bytes int, waited, span time.Duration) int {
	return int(float64(bytes) * max(1-float64(waited)/float64(span), 0))
}
