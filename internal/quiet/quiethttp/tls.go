package quiethttp

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/quiet"
	"vouch/internal/spare"
)

// crypto/tls makes a system call for each record of 16 KiB, which would halve a download's speed. So those of one large write leave together.

const leastGathered = 32 << 10

// Sending costs as much as sealing, so it runs beside that. With fewer writes between them, each would wait for the other to wake.
const mostUnsent = 4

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
	sender  *sender    // Nil unless gathered records may be unsent.
}

// sender writes in order, until it fails. Each write has the limit to itself, however long it has waited.
type sender struct {
	unsent  chan *[]byte
	failure atomic.Pointer[error]
	running sync.WaitGroup
}

func startSender(conn net.Conn) *sender {
	s := &sender{unsent: make(chan *[]byte, mostUnsent)}
	s.running.Go(func() {
		for records := range s.unsent {
			_ = conn.SetWriteDeadline(time.Now().Add(quiet.Limit)) // If it fails, so does the write.
			if _, err := conn.Write(*records); err != nil {        // TLS takes those records for sent, so none may follow.
				s.failure.CompareAndSwap(nil, &err)
				_ = conn.Close()
			}
			spare.GiveBack(records)
		}
	})
	return s
}

// drain needs the lock. A failure has closed the connection, so the next write meets it.
func (c *gatheringConn) drain() {
	if c.sender != nil {
		close(c.sender.unsent)
		c.sender.running.Wait()
		c.sender = nil
	}
}

// flush returns once all that was gathered has been sent. It takes nil.
func (c *gatheringConn) flush() {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.drain()
	}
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
		if c.sender != nil {
			c.drain()
			_ = c.SetWriteDeadline(time.Now().Add(quiet.Limit)) // As in the sender.
		}
		return c.Conn.Write(record)
	}
	c.records = append(c.records, record...)
	return len(record), nil
}

// gather queues all that write makes of some data, once that has returned. Its error may be an earlier one's.
func (c *gatheringConn) gather(write func([]byte) (int, error), data []byte) (int, error) {
	buffer := spare.Borrow(len(data) + len(data)/8)
	c.mu.Lock()
	c.records = (*buffer)[:0]
	c.mu.Unlock()
	n, err := write(data)
	c.mu.Lock()
	defer c.mu.Unlock()
	records := c.records
	if c.records = nil; err != nil {
		_ = c.Close()
		return 0, err
	} else if c.sender == nil {
		c.sender = startSender(c.Conn)
	}
	if len(records) > cap(*buffer) { // The pool must not get one of another size.
		buffer = spare.Borrow(len(records))
		copy(*buffer, records)
	}
	*buffer = (*buffer)[:len(records)]
	if c.sender.unsent <- buffer; c.sender.failure.Load() != nil {
		return 0, *c.sender.failure.Load()
	}
	return n, nil
}
