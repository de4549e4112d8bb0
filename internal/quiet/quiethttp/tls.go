package quiethttp

import (
	"context"
	"crypto/tls"
	"net"
	"sync"

	"vouch/internal/spare"
)

// crypto/tls makes a system call for each record of 16 KiB, which would halve a download's speed. So those of one large write leave together.

const leastGathered = 32 << 10

// WithTLS is tls.NewListener for Serve.
func WithTLS(listener net.Listener, config *tls.Config) net.Listener {
	return tls.NewListener(gatheringListener{listener}, config)
}

type gatheringListener struct{ net.Listener }

func (l gatheringListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &gatheringConn{Conn: conn}, nil
}

type gatheringConn struct {
	net.Conn
	mu      sync.Mutex // TLS also writes while it reads.
	records []byte     // Nil unless they are being gathered.
}

type gatheringKey struct{}

func withGathering(ctx context.Context, conn net.Conn) context.Context {
	if secure, is := conn.(*tls.Conn); is {
		return context.WithValue(ctx, gatheringKey{}, secure.NetConn())
	}
	return ctx
}

func (c *gatheringConn) Write(record []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.records == nil {
		return c.Conn.Write(record)
	}
	c.records = append(c.records, record...)
	return len(record), nil
}

// gather sends all that write makes of some data, once that has returned.
func (c *gatheringConn) gather(write func([]byte) (int, error), data []byte) (int, error) {
	buffer := spare.Borrow(len(data) + len(data)/8)
	defer spare.GiveBack(buffer)
	c.mu.Lock()
	c.records = (*buffer)[:0]
	c.mu.Unlock()
	n, err := write(data)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil {
		_, err = c.Conn.Write(c.records)
	}
	if c.records = nil; err != nil { // TLS takes those records for sent.
		_ = c.Close()
		return 0, err
	}
	return n, nil
}
