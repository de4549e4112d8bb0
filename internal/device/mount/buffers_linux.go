package mount

import "golang.org/x/sys/unix"

const (
	// messageBytes holds the largest request or reply, with its headers.
	messageBytes = maxTransfer + pageSize
	spareBuffers = 16
)

// buffers lends each reader room for a request and a reply. It is mapped, not
// allocated: most requests touch one page of it, where the heap would clear
// all of it and count it towards the next collection.
type buffers chan []byte

func (b buffers) take() ([]byte, error) {
	select {
	case buffer := <-b:
		return buffer, nil
	default:
		return unix.Mmap(-1, 0, 2*messageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	}
}

func (b buffers) giveBack(buffer []byte) {
	select {
	case b <- buffer:
	default:
		_ = unix.Munmap(buffer)
	}
}

// free returns the spare ones to the system.
func (b buffers) free() {
	for {
		select {
		case buffer := <-b:
			_ = unix.Munmap(buffer)
		default:
			return
		}
	}
}
