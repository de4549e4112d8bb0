package rpc

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"

	"vouch/internal/spare"
)

const (
	recordBytes = 16 << 10 // The most that one TLS record holds.
	burstBytes  = 256 << 10
)

// hastyWriter writes what it can without waiting. The next Write reports any failure.
type hastyWriter interface{ WriteAtOnce(b []byte) int }

// socket sits beneath TLS, which by itself makes a system call for every record, and waits in it.
type socket struct {
	net.Conn

	in       inbox       // Only the reading goroutine uses it.
	midFrame atomic.Bool // Bytes have come since the last frame ended, and since the watchdog's last tick.

	turn func() // Ends the one that the handshake holds, if any.

	gathering bool       // Set once the handshake is over. Write then only adds to records.
	mu        sync.Mutex // TLS may write while it reads. That leaves with the next frame.
	records   *[]byte    // Borrowed, or nil.
}

func (s *socket) Read(b []byte) (int, error) {
	defer s.midFrame.Store(true)
	return s.in.read(s.Conn, b)
}

func (s *socket) Write(b []byte) (int, error) {
	if !s.gathering {
		s.endTurn()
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
	larger := spare.Borrow(len(held) + bytes)
	*larger = append((*larger)[:0], held...)
	spare.GiveBack(s.records)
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
