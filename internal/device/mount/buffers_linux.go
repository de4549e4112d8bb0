package mount

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// messageBytes holds the largest request or reply, with its headers.
	messageBytes = maxTransfer + pageSize
	spareBuffers = 16
)

// buffers holds the spare ones.
type buffers chan *buffer

// buffer is room for a request and a reply. It is mapped, not allocated: most
// requests touch one page of it, where the heap would clear all of it and count
// it towards the next collection.
type buffer struct {
	memory []byte
	users  atomic.Int32
	home   buffers
}

func (b *buffer) request() []byte { return b.memory[:messageBytes:messageBytes] }
func (b *buffer) reply() []byte   { return b.memory[messageBytes:] }

func (s buffers) take() (*buffer, error) {
	var b *buffer
	select {
	case b = <-s:
	default:
		memory, err := unix.Mmap(-1, 0, 2*messageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		if err != nil {
			return nil, err
		}
		b = &buffer{memory: memory, home: s}
	}
	b.users.Store(1)
	return b, nil
}

// lend lets the core keep a write's bytes after its answer.
func (b *buffer) lend() (giveBack func()) {
	b.users.Add(1)
	return b.giveBack
}

func (b *buffer) isLent() bool { return b.users.Load() > 1 }

func (b *buffer) giveBack() {
	if b.users.Add(-1) > 0 {
		return
	}
	select {
	case b.home <- b:
	default:
		_ = unix.Munmap(b.memory)
	}
}

// free returns the spare ones to the system.
func (s buffers) free() {
	for {
		select {
		case b := <-s:
			_ = unix.Munmap(b.memory)
		default:
			return
		}
	}
}
