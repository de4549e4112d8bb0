package main

import (
	"context"
	"net"
	"os"
	"os/signal"
	"syscall"

	"golang.org/x/time/rate"
)

const (
	// cappable is the variable that names a server whose link capSignal caps.
	cappable  = "METABENCH_CAPPABLE"
	capSignal = syscall.SIGUSR1
	// cappedBytes a second is less than a leader sends at peak, and more than a follower does.
	cappedBytes = 1 << 20
	packetBytes = 16 << 10
)

// cappedLink is one queue for all that a server sends.
type cappedLink struct {
	net.Listener
	limit *rate.Limiter
}

func newCappedLink(listener net.Listener) cappedLink {
	link, signals := cappedLink{listener, rate.NewLimiter(rate.Inf, packetBytes)}, make(chan os.Signal, 1)
	signal.Notify(signals, capSignal)
	go func() {
		<-signals
		link.limit.SetLimit(cappedBytes)
	}()
	return link
}

func (l cappedLink) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return cappedConn{conn, l.limit}, err
}

func (l cappedLink) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	return cappedConn{conn, l.limit}, err
}

type cappedConn struct {
	net.Conn
	limit *rate.Limiter
}

func (c cappedConn) Write(b []byte) (int, error) {
	for left := len(b); left > 0; left -= packetBytes {
		_ = c.limit.WaitN(context.Background(), min(left, packetBytes)) // Cannot fail.
	}
	return c.Conn.Write(b)
}
