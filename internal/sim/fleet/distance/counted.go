package distance

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"

	"vouch/internal/rpc"
)

// socket is all that rpc uses of the connections that it dials. A wrapper that
// hid any of it would put a simulated device on other paths than a real one.
type socket interface {
	net.Conn
	syscall.Conn
	WriteAtOnce([]byte) int
}

// Counter adds up the bytes of many sockets.
type Counter struct{ Received, Sent atomic.Int64 }

// Take returns the counts since the last call.
func (c *Counter) Take() (received, sent int64) { return c.Received.Swap(0), c.Sent.Swap(0) }

type countedSocket struct {
	socket
	counter *Counter
}

func (c countedSocket) Read(b []byte) (int, error) {
	n, err := c.socket.Read(b)
	c.counter.Received.Add(int64(n))
	return n, err
}

func (c countedSocket) Write(b []byte) (int, error) {
	n, err := c.socket.Write(b)
	c.counter.Sent.Add(int64(n))
	return n, err
}

func (c countedSocket) WriteAtOnce(b []byte) int {
	n := c.socket.WriteAtOnce(b)
	c.counter.Sent.Add(int64(n))
	return n
}

func dialCounted(ctx context.Context, address string, counter *Counter) (net.Conn, error) {
	conn, err := rpc.DialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	return countedSocket{conn.(socket), counter}, nil
}
