package rpc

import (
	"bufio"
	"net"
	"sync"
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

	mu  sync.Mutex // TLS may write an alert while it reads.
	out *bufio.Writer
}

func (s *socket) Read(b []byte) (int, error) {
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
	if s.out == nil {
		return s.Conn.Write(b)
	}
	return s.out.Write(b)
}

// cork gathers writes until uncork.
func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.out = burstWriters.Get().(*bufio.Writer)
	s.out.Reset(s.Conn)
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
