package rpctest

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

// A simulated connection is about as quick and as roomy as one on loopback.
const (
	latency     = 50 * time.Microsecond
	bufferBytes = 4 << 20
)

// conn is one end of a simulated connection. It has no deadlines, since package rpc sets none.
type conn struct {
	local, remote net.Addr
	in, out       *stream
}

func (c *conn) LocalAddr() net.Addr              { return c.local }
func (c *conn) RemoteAddr() net.Addr             { return c.remote }
func (c *conn) Read(b []byte) (int, error)       { return c.in.read(b) }
func (c *conn) Write(b []byte) (int, error)      { return c.out.write(b) }
func (c *conn) SetDeadline(time.Time) error      { return errors.ErrUnsupported }
func (c *conn) SetReadDeadline(time.Time) error  { return errors.ErrUnsupported }
func (c *conn) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }

func (c *conn) Close() error {
	c.in.change(func() { c.in.unread = true })
	c.out.change(func() { c.out.ended = true })
	return nil
}

// stream is one direction of a connection.
type stream struct {
	mu      sync.Mutex
	changed sync.Cond
	buffer  bytes.Buffer
	arrived int  // How much of that may be read.
	ended   bool // The writer has closed.
	unread  bool // The reader has.
}

func newStream() *stream {
	s := new(stream)
	s.changed.L = &s.mu
	return s
}

func (s *stream) change(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
	s.changed.Broadcast()
}

func (s *stream) read(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; !s.unread; s.changed.Wait() {
		if s.arrived > 0 {
			n := copy(b, s.buffer.Next(min(len(b), s.arrived)))
			s.arrived -= n
			s.changed.Broadcast()
			return n, nil
		} else if s.ended && s.buffer.Len() == 0 {
			return 0, io.EOF
		}
	}
	return 0, net.ErrClosed
}

func (s *stream) write(b []byte) (written int, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for written < len(b) {
		switch n := min(len(b)-written, bufferBytes-s.buffer.Len()); {
		case s.ended:
			return written, net.ErrClosed
		case s.unread:
			return written, syscall.EPIPE
		case n == 0:
			s.changed.Wait()
		default:
			s.buffer.Write(b[written : written+n])
			written += n
			time.AfterFunc(latency, func() { s.change(func() { s.arrived += n }) })
		}
	}
	return written, nil
}
