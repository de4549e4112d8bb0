package mount

import (
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"vouch/internal/device/vfs"
)

const refusedSamba = "Samba may only read here, and a change that it tried was refused. It closes the files of a client that has vanished as if they were whole, " +
	"and hides its users from each other, so it would spread half files and overwrite colleagues' saves. Make the share read only, or use `vouch smb`"

// isSambasChange also has status say why it is refused.
func (a *adapter) isSambasChange(header *fuse.InHeader) bool {
	switch header.Opcode {
	case opOpen:
		if (*fuse.OpenIn)(unsafe.Pointer(header)).Flags&(unix.O_ACCMODE|unix.O_TRUNC) == unix.O_RDONLY {
			return false
		}
	case opCreate, opMknod, opMkdir, opSymlink, opLink, opRename, opRename2, opUnlink, opRmdir, opSetattr, opSetxattr, opRemovexattr:
	default:
		return false
	}
	if host, isHosted := a.core.(vfs.Hosting); isHosted {
		return !host.Serves(a.processes.Owner(header.Pid)) && a.processes.IsSamba(header.Pid)
	}
	isSamba := a.processes.IsSamba(header.Pid)
	if isSamba {
		a.core.Explain(nodeOf(header.NodeId), refusedSamba)
	}
	return isSamba
}
