package mount

import (
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// isOutsidersChange reports a request that could destroy work, from a program outside the client's
// pid namespace. Nothing can be learnt of such a program: neither what it has read, nor how it ends.
func isOutsidersChange(header *fuse.InHeader) bool {
	if header.Pid != 0 {
		return false
	}
	switch header.Opcode {
	case opOpen:
		return (*fuse.OpenIn)(unsafe.Pointer(header)).Flags&(unix.O_ACCMODE|unix.O_TRUNC) != unix.O_RDONLY
	case opSetattr:
		in := (*fuse.SetAttrIn)(unsafe.Pointer(header))
		return in.Valid&fuse.FATTR_SIZE != 0 && in.Valid&fuse.FATTR_FH == 0
	case opCreate, opMknod, opLink, opRename, opRename2, opUnlink:
		return true
	}
	return false
}

// refusal fails a change of names or attributes that the disk cannot record, since a restart would undo it.
func (a *adapter) refusal(header *fuse.InHeader) unix.Errno {
	switch header.Opcode {
	case opUnlink, opRmdir:
		return a.core.Refusal(true)
	case opSetattr:
		if (*fuse.SetAttrIn)(unsafe.Pointer(header)).Valid&fuse.FATTR_SIZE != 0 {
			return 0 // That is a draft's to record.
		}
		return a.core.Refusal(false)
	case opMkdir, opMknod, opSymlink, opLink, opRename, opRename2, opSetxattr, opRemovexattr:
		return a.core.Refusal(false)
	}
	return 0
}

// noteFailure tells the core of an error that a healthy disk would not have given. It dates from the request:
// a read ahead can fail long after its program has given up on that file and begun another.
func (a *adapter) noteFailure(request *fuse.InHeader, reply []byte, asked time.Time) {
	if len(reply) < int(outHeaderSize) {
		return
	}
	switch unix.Errno(-(*fuse.OutHeader)(unsafe.Pointer(&reply[0])).Status) {
	case unix.EIO, unix.ENOSPC, unix.EDQUOT, unix.EMFILE, unix.ENFILE, unix.ENOMEM:
		a.core.NoteError(a.processes.Owner(request.Pid), request.Opcode == opRead, time.Since(asked))
	}
}
