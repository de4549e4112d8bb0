package mount

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"vouch/internal/device/vfs"
)

// transfer is a read, or a write of cached pages. The program may not be waiting
// for it, and the kernel holds its handle's RELEASE back until it is answered.
type transfer struct {
	node   uint64
	handle vfs.Handle
	done   chan struct{} // Closed once any RELEASE that it held back is done too.
}

// transfers are those that have been read and are not done.
type transfers struct {
	mu   sync.Mutex
	list []*transfer
}

// anyNode is no node's number.
const anyNode = 0

// begin returns nil if a request is no transfer.
func (s *transfers) begin(header *fuse.InHeader) *transfer {
	var handle uint64
	switch write := (*fuse.WriteIn)(unsafe.Pointer(header)); {
	case header.Opcode == opRead:
		handle = (*fuse.ReadIn)(unsafe.Pointer(header)).Fh
	case header.Opcode == opWrite && write.WriteFlags&fuse.WRITE_CACHE != 0:
		handle = write.Fh
	default:
		return nil
	}
	t := &transfer{node: header.NodeId, handle: handleOf(handle), done: make(chan struct{})}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.list = append(s.list, t)
	return t
}

func (s *transfers) end(t *transfer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.list = slices.DeleteFunc(s.list, func(other *transfer) bool { return other == t })
	close(t.done)
}

// of lists a node's transfers.
func (s *transfers) of(node uint64) (found []*transfer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.list {
		if node == anyNode || t.node == node {
			found = append(found, t)
		}
	}
	return found
}
