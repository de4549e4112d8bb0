package rpc

import (
	"bufio"
	"errors"
	"net"
	"sync"
	"sync/atomic"
)

const (
	recordBytes = 16 << 10 // The most that one TLS record holds.
	burstBytes  = 256 << 10
)

// Buffers are borrowed for one burst, so that an idle connection holds none.
var burstReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, burstBytes) }}

// hastyWriter writes what it can without waiting. The next Write reports any failure.
type hastyWriter interface{ WriteAtOnce(b []byte) int }

// socket sits beneath TLS, which by itself makes a system call for every record, and waits in it.
type socket struct {
	net.Conn

	readAhead bool // Much more is known to be coming. Only the reading goroutine uses these two.
	in        *bufio.Reader
	midFrame  atomic.Bool // Bytes have come since the last frame ended, and since the watchdog's last tick.

	gathering bool       // Set once the handshake is over. Write then only adds to records.
	mu        sync.Mutex // TLS may write while it reads. That leaves with the next frame.
	records   *[]byte    // Borrowed, or nil.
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
	if !s.gathering {
		return s.Conn.Write(b)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.makeRoom(len(b))
	if len(*s.records) > 2*burstBytes {
		return 0, errors.New("the peer asks too much of TLS itself")
	}
	*s.records = append(*s.records, b...)
	return len(b), nil
}

// makeRoom needs s.mu.
func (s *socket) makeRoom(bytes int) {
	var held []byte
	if s.records != nil {
		if held = *s.records; len(held)+bytes <= cap(held) {
			return
		}
	}
	larger := borrow(len(held) + bytes)
	*larger = append((*larger)[:0], held...)
	giveBack(s.records)
	s.records = larger
}

// gather returns the records that seal makes of so many bytes. The caller gives them back.
func (s *socket) gather(bytes int, seal func() error) (*[]byte, error) {
	const recordOverhead = 22
	s.mu.Lock()
	s.makeRoom(bytes + (bytes/recordBytes+1)*recordOverhead)
	s.mu.Unlock()
	err := seal()
	s.mu.Lock()
	defer s.mu.Unlock()
	records := s.records
	s.records = nil
	return records, err
}

// writeAtOnce returns what the kernel has not taken.
func (s *socket) writeAtOnce(b []byte) (rest []byte) {
	if hasty, ok := s.Conn.(hastyWriter); ok {
		return b[hasty.WriteAtOnce(b):]
	}
	return b
}
