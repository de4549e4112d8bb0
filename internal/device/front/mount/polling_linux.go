package mount

import (
	"path/filepath"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// pollingNode is go-fuse's number for the file that declinePolling opens.
const pollingNode = ^uint64(0)

// declinePolling makes the kernel learn now that files here cannot be polled.
// Go asks with its scheduler held, which would deadlock a process that opens a
// file in its own mount. go-fuse serves this name for the purpose.
func declinePolling(dir string) error {
	fd, err := unix.Open(filepath.Join(dir, ".go-fuse-epoll-hack"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	return unix.Close(fd)
}

// spareFlush amends go-fuse's answer to that open. A client that is killed with the file open would wait
// for its own answer to a FLUSH, in its last thread, which may be the one whose end tells the guard.
func spareFlush(request, reply []byte) {
	in := (*fuse.InHeader)(unsafe.Pointer(&request[0]))
	if in.Opcode == opOpen && in.NodeId == pollingNode {
		(*fuse.OpenOut)(unsafe.Pointer(&reply[outHeaderSize])).OpenFlags |= fuse.FOPEN_NOFLUSH
	}
}
