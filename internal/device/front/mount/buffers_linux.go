package mount

import "golang.org/x/sys/unix"

const (
	// messageBytes holds the largest request or reply, with its headers.
	messageBytes = maxTransfer + pageSize
	spareBuffers = 16
)

// buffers holds the spare ones.
type buffers chan buffer

// buffer is room for a request and a reply. It is mapped, not allocated: most
// requests touch one page of it, where the heap would clear all of it and count
// it towards the next collection.
type buffer []byte

func (b buffer) request() []byte { return b[:messageBytes:messageBytes] }
func (b buffer) reply() []byte   { return b[messageBytes:] }

func (s buffers) take() (buffer, error) {
	select {
	case b := <-s:
		return b, nil
	default:
		return unix.Mmap(-1, 0, 2*messageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	}
}

func (s buffers) giveBack(b buffer) {
	select {
	case s <- b:
	default:
		_ = unix.Munmap(b)
	}
}

// free returns the spare ones to the system.
func (s buffers) free() {
	for {
		select {
		case b := <-s:
			_ = unix.Munmap(b)
		default:
			return
		}
	}
}
