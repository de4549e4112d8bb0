package mount

import (
	"errors"
	"os"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"vouch/internal/device/front/tether"
	"vouch/internal/device/vfs"
)

// openFlags are the flags of open that matter to the core.
const openFlags = unix.O_ACCMODE | os.O_APPEND | os.O_CREATE | os.O_EXCL | os.O_TRUNC

// The protocol versions from which a handle that skips the page cache is safe beside those that use it.
const (
	// The kernel writes out and drops cached pages before a direct write, and lets such a handle be mapped.
	directWrites = 39
	// It also drops them afterwards, in case a reader fetched the old bytes meanwhile.
	coherentDirectWrites = 46
)

// These mark the number of a handle, and make up tether.HandleMarks.
const (
	directHandle  = 1 << 63 // It skips the page cache.
	readingHandle = 1 << 61 // Its closes may send no FLUSH.
)

func handleOf(number uint64) vfs.Handle {
	return vfs.Handle(number &^ tether.HandleMarks)
}

func (a *adapter) opened(out *fuse.OpenOut, flags uint32, handle vfs.Handle, untraced bool) {
	// A node's content changes only through the mount, so its pages stay good.
	out.Fh, out.OpenFlags = uint64(handle), fuse.FOPEN_KEEP_CACHE
	if flags&unix.O_ACCMODE == unix.O_RDONLY && flags&(unix.O_TRUNC|unix.O_CREAT) == 0 {
		if out.Fh |= readingHandle; !untraced { // Or only a FLUSH can tell that its read locks have ended.
			out.OpenFlags |= fuse.FOPEN_NOFLUSH
		}
	}
	// The core's own writes fill a page cache already. Skipping this one saves a copy.
	// Databases read what they write, but never open with O_TRUNC.
	fills := flags&unix.O_ACCMODE == unix.O_WRONLY || flags&unix.O_TRUNC != 0
	if _, isHosted := a.core.(vfs.Hosting); isHosted { // Samba's clients have caches of their own.
		fills = true
	}
	if handle.IsWatched() { // The cache would hide its reads, and add others.
		out.OpenFlags &^= fuse.FOPEN_KEEP_CACHE
	}
	if (fills || handle.IsWatched()) && a.minorVersion.Load() >= directWrites {
		out.Fh |= directHandle
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
}

func (a *adapter) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	defer a.notices.changed(in.NodeId, name)
	opener := a.processes.Owner(in.Pid)
	opened, ok := a.processes.Admit(opener)
	if !ok {
		return status(unix.ENFILE)
	}
	defer opened()
	attr, handle, err := a.core.Create(opener, nodeOf(in.NodeId), name, int(in.Flags)&openFlags, permissions(in.Mode))
	a.opened(&out.OpenOut, in.Flags, handle, err == nil && a.untraced.opens(opener, in.Pid, handle))
	if err == nil {
		a.known.Opened(handle, attr.Node, opener, int(in.Flags)&openFlags)
	}
	return a.entry(&out.EntryOut, in.NodeId, name, attr, err)
}

// noteShown tells the next client what a reader has, which the kernel may not have asked about since it was written.
func (a *adapter) noteShown(node vfs.Node) {
	if attr, err := a.core.GetAttr(node); err == nil {
		a.known.Shown(attr)
	}
}

// mayBePassed reports a node that has lost its name, which the kernel may still have though a later marker shows.
func (a *adapter) mayBePassed(node vfs.Node) bool {
	if a.notices.unheard.Load() == 0 {
		return false
	}
	attr, err := a.core.GetAttr(node)
	return err == nil && attr.Links == 0
}

func (a *adapter) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if node, isRetry := a.retrying.Load(in.Pid); node == in.NodeId {
		a.core.AllowReopening(nodeOf(in.NodeId))
	} else if !isRetry && a.mayBePassed(nodeOf(in.NodeId)) {
		a.retrying.Store(in.Pid, in.NodeId)
		return status(unix.ESTALE) // The kernel looks the name up again.
	}
	opener := a.processes.Owner(in.Pid)
	if in.Flags&unix.O_ACCMODE != unix.O_RDONLY {
		opened, ok := a.processes.Admit(opener)
		if !ok {
			return status(unix.ENFILE)
		}
		defer opened()
	}
	handle, err := a.core.OpenFile(opener, nodeOf(in.NodeId), int(in.Flags)&openFlags)
	a.opened(out, in.Flags, handle, err == nil && a.untraced.opens(opener, in.Pid, handle))
	if err == nil {
		a.known.Opened(handle, vfs.Node(in.NodeId), opener, int(in.Flags)&openFlags)
		if out.Fh&readingHandle != 0 {
			a.noteShown(nodeOf(in.NodeId))
		}
	}
	if errors.Is(err, unix.ESTALE) {
		a.retrying.Store(in.Pid, in.NodeId)
	} else {
		a.retrying.Delete(in.Pid)
	}
	if a.notices.onItsWay(notice{node: nodeOf(in.NodeId)}) { // As after a write that failed.
		out.OpenFlags &^= fuse.FOPEN_KEEP_CACHE
	}
	return status(err)
}

func (a *adapter) Read(_ <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	read := a.core.ReadPages
	if in.ReadFlags&fuse.READ_LOCKOWNER != 0 { // Only a read that skips the cache has an owner.
		read = a.core.Read
	}
	n, err := read(a.ctx, handleOf(in.Fh), buffer, int64(in.Offset))
	if err != nil {
		return nil, status(err)
	}
	if n > 0 && handleOf(in.Fh).IsWatched() {
		a.core.NoteRead(a.processes.Owner(in.Pid), handleOf(in.Fh), int64(in.Offset)+int64(n))
	}
	return fuse.ReadResultData(buffer[:n]), fuse.OK
}

// Writev gets one piece, since the loop reads each request into one buffer.
func (a *adapter) Writev(_ <-chan struct{}, in *fuse.WriteIn, data [][]byte) (uint32, fuse.Status) {
	var writer vfs.Process
	if in.WriteFlags&fuse.WRITE_CACHE == 0 {
		writer = a.processes.Owner(in.Pid)
	}
	err := a.core.Write(a.untilKilled(in.Unique), writer, handleOf(in.Fh), data[0], int64(in.Offset))
	if in.WriteFlags&fuse.WRITE_CACHE == 0 && in.Fh&directHandle != 0 && a.minorVersion.Load() < coherentDirectWrites {
		a.dropPages(in)
	}
	// The kernel follows a synchronous write with FSYNC only if it went through the cache.
	if err == nil && in.Flags&unix.O_DSYNC != 0 {
		err = a.core.SyncWrite(handleOf(in.Fh))
	}
	return in.Size, status(err)
}

// dropPages precedes the answer to a direct write, whose writer holds no page's lock.
func (a *adapter) dropPages(in *fuse.WriteIn) {
	pages := fuse.NotifyInvalInodeOut{Ino: in.NodeId, Off: int64(in.Offset), Length: int64(in.Size)}
	a.send(notification(fuse.NOTIFY_INVAL_INODE, bytesOf(&pages)))
}

func (a *adapter) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	const zeroing = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_ZERO_RANGE
	if in.Mode&^(zeroing|unix.FALLOC_FL_KEEP_SIZE) != 0 {
		return fuse.ENOTSUP
	}
	return status(a.core.Allocate(a.untilKilled(in.Unique), a.processes.Owner(in.Pid), handleOf(in.Fh),
		int64(in.Offset), int64(in.Length), in.Mode&unix.FALLOC_FL_KEEP_SIZE != 0, in.Mode&zeroing != 0))
}

// Lseek is asked only for SEEK_DATA and SEEK_HOLE.
func (a *adapter) Lseek(_ <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	offset, err := a.core.Seek(nodeOf(in.NodeId), int64(in.Offset), in.Whence == unix.SEEK_HOLE)
	out.Offset = uint64(offset)
	return status(err)
}

func (a *adapter) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return status(a.core.Sync(handleOf(in.Fh)))
}

func (a *adapter) Flush(_ <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	if in.Fh&readingHandle != 0 {
		a.untraced.owners.Add(a.processes.Owner(in.Pid), in.LockOwner)
		return fuse.OK
	}
	if a.lost[handleOf(in.Fh)] {
		return fuse.EIO
	}
	closer := a.processes.Closer(in.Pid)
	a.untraced.owners.Add(closer.Process, in.LockOwner)
	return status(a.core.Flush(handleOf(in.Fh), closer))
}

func (a *adapter) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	a.known.Released(handleOf(in.Fh))
	a.core.Release(handleOf(in.Fh))
	a.untraced.openers.Delete(handleOf(in.Fh))
}

// Ioctl answers as a disk does when asked whether a file is a terminal. A hosted device hears from Samba so.
func (a *adapter) Ioctl(_ <-chan struct{}, in *fuse.IoctlIn, _ []byte, _ *fuse.IoctlOut, _ []byte) fuse.Status {
	if host, isHosted := a.core.(vfs.Hosting); isHosted {
		return status(host.Order(handleOf(in.Fh), in.Cmd))
	}
	return fuse.Status(unix.ENOTTY)
}

func (a *adapter) GetXAttr(_ <-chan struct{}, in *fuse.InHeader, name string, out []byte) (uint32, fuse.Status) {
	value, err := a.core.GetXattr(nodeOf(in.NodeId), name)
	return sized(out, value, err)
}

func (a *adapter) ListXAttr(_ <-chan struct{}, in *fuse.InHeader, out []byte) (uint32, fuse.Status) {
	names, err := a.core.ListXattr(nodeOf(in.NodeId))
	return sized(out, []byte(strings.Join(append(names, ""), "\x00")), err)
}

func sized(out, value []byte, err error) (uint32, fuse.Status) {
	if err == nil && copy(out, value) < len(value) {
		err = unix.ERANGE
	}
	return uint32(len(value)), status(err)
}

var xattrModes = map[uint32]vfs.XattrMode{
	0: vfs.XattrAny, unix.XATTR_CREATE: vfs.XattrCreate, unix.XATTR_REPLACE: vfs.XattrReplace,
}

func (a *adapter) SetXAttr(_ <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	mode, known := xattrModes[in.Flags]
	if !known {
		return fuse.EINVAL
	}
	// The value lies in the request's buffer, which is used again.
	return status(a.core.SetXattr(nodeOf(in.NodeId), name, append([]byte{}, value...), mode))
}

func (a *adapter) RemoveXAttr(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return status(a.core.RemoveXattr(nodeOf(in.NodeId), name))
}
