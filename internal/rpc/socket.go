package rpc

import (
	"bufio"
	"net"
	"sync"
	"sync/atomic"
)

const (
	recordBytes = 16 << 10 // The most that one TLS record holds.
	burstBytes  = 256 << 10
)

// Buffers are borrowed for one burst, so that an idle connection holds none.
var (
	burstWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, burstBytes) }}
	burstReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, burstBytes) }}
)

// socket sits beneath TLS, which by itself makes a system call for every record.
type socket struct {
	net.Conn

	readAhead bool // Much more is known to be coming. Only the reading goroutine uses these two.
	in        *bufio.Reader
	midFrame  atomic.Bool // Bytes have come since the last frame ended, and since the watchdog's last tick.

	mu    sync.Mutex // TLS may write an alert while it reads.
	out   *bufio.Writer
	held  []byte // Encrypted in haste, and not taken by the kernel. It leaves first.
	hasty bool
}

func (s *socket) Read(b []byte) (int, error) {
	defer s.midFrame.Store(true)
	if s.in == nil {
		if !s.readAhead {
			return s.Conn.Read(b)
		}
		s.in = burstReaders.Get().(*bufio.Reader)
		s.in.Reset(s.Conn)
	}
	n, err := s.in.Read(b)
	if s.in.Buffered() == 0 {
		s.in.Reset(nil)
		burstReaders.Put(s.in)
		s.in = nil
	}
	return n, err
}

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out != nil {
		return s.out.Write(b)
	}
	return uncorked{s}.Write(b)
}

// uncorked is the socket beneath its cork. It needs s.mu.
type uncorked struct{ s *socket }

func (w uncorked) Write(b []byte) (int, error) {
	s := w.s
	if s.hasty {
		sent := 0
		if len(s.held) == 0 {
			sent = s.Conn.(hastyWriter).WriteAtOnce(b)
		}
		s.held = append(s.held, b[sent:]...)
		return len(b), nil
	}
	if err := s.sendHeld(); err != nil {
		return 0, err
	}
	return s.Conn.Write(b)
}

// setHasty starts or ends a spell in which no write waits, and reports whether bytes are held.
func (s *socket) setHasty(hasty bool) (holds bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hasty = hasty
	return len(s.held) > 0
}

func (s *socket) sendHeld() (err error) {
	if len(s.held) > 0 {
		_, err = s.Conn.Write(s.held)
		s.held = nil
	}
	return err
}

func (s *socket) finishHaste() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sendHeld()
}

// cork gathers writes until uncork.
func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.out = burstWriters.Get().(*bufio.Writer)
	s.out.Reset(uncorked{s})
}

func (s *socket) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.out.Flush()
}

func (s *socket) uncork() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.out.Flush()
	s.out.Reset(nil)
	burstWriters.Put(s.out)
	s.out = nil
	return err
}
