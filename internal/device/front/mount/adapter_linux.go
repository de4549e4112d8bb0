package mount

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"vouch/internal/device/front/process"
	"vouch/internal/device/front/tether/known"
	"vouch/internal/device/vfs"
	"vouch/internal/wire"
)

const (
	pageSize = 4096
	// preferredWrite is st_blksize, which sizes the buffers of C's stdio.
	preferredWrite = 128 << 10
)

// adapter translates FUSE requests into calls on the core. What it leaves
// unanswered, the kernel does itself: copies, and opening directories.
type adapter struct {
	fuse.RawFileSystem
	ctx       context.Context // Ends at unmount.
	core      vfs.FileSystem
	processes *process.Table
	notices   *invalidator
	owner     fuse.Owner
	names     lifetimes
	send      func(message []byte) // To the kernel, at once.
	untraced  *untraced
	fetchers  fetchers
	known     *known.Ledger
	lost      map[vfs.Handle]bool // Open files that did not outlast an earlier client.
	admitted  chan struct{}       // Closed once other programs may use the mount.
	// retrying holds the threads whose last open met a stale node, and that node.
	retrying sync.Map
	// minorVersion is the kernel's version of the protocol.
	minorVersion atomic.Uint32
}

func newAdapter(ctx context.Context, core vfs.FileSystem, processes *process.Table, notices *invalidator) *adapter {
	return &adapter{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), ctx: ctx, core: core, processes: processes, notices: notices,
		names: lifetimesOn(kernelRelease()), untraced: newUntraced(), admitted: make(chan struct{}),
	}
}

func status(err error) fuse.Status {
	if err == nil {
		return fuse.OK
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != unix.EBADF { // The kernel has no handle that the core lacks, unless it is lost.
		return fuse.Status(errno)
	}
	return fuse.EIO
}

func typeBits(mode fs.FileMode) uint32 {
	switch mode.Type() {
	case fs.ModeDir:
		return unix.S_IFDIR
	case fs.ModeSymlink:
		return unix.S_IFLNK
	default:
		return unix.S_IFREG
	}
}

func permissions(mode uint32) fs.FileMode { return fs.FileMode(mode).Perm() }

func (a *adapter) attr(attr vfs.Attr) fuse.Attr {
	out := fuse.Attr{
		Ino:   attr.Inode,
		Size:  uint64(attr.Size),
		Mode:  typeBits(attr.Mode) | uint32(attr.Mode.Perm()),
		Nlink: attr.Links,
		Owner: a.owner,
		// Not what is stored here: tar takes a file with no blocks for one big hole, without looking.
		Blocks:  uint64(max(attr.Size-attr.Holes, min(attr.Size, 1))+511) / 512,
		Blksize: preferredWrite,
	}
	out.SetTimes(&attr.Mtime, &attr.Mtime, &attr.Ctime)
	return out
}

func (a *adapter) entry(out *fuse.EntryOut, directory uint64, name string, attr vfs.Attr, err error) fuse.Status {
	if err == nil {
		a.known.Found(nodeOf(directory), name, attr, 1)
		out.NodeId, out.Attr = uint64(numberIn(directory, name, attr)), a.attr(attr)
		if out.SetEntryTimeout(a.names.present); attr.Node.IsPast() {
			out.SetEntryTimeout(time.Second)
		}
		if out.SetAttrTimeout(cacheFor); attr.Links > 1 || attr.PerProgram || isAlias(directory) {
			out.SetEntryTimeout(0) // Only a lookup asks whether the name matters.
		}
		if attr.Unsynced || attr.ShowsLock || attr.AwaitsNames || isAlias(out.NodeId) {
			out.SetAttrTimeout(0)
		}
	}
	return status(err)
}

func uncached(out *fuse.EntryOut) {
	out.SetEntryTimeout(0)
	out.SetAttrTimeout(0)
}

func (a *adapter) attributes(out *fuse.AttrOut, attr vfs.Attr, err error) fuse.Status {
	if err == nil {
		a.known.Shown(attr)
		out.Attr = a.attr(attr)
		if out.SetTimeout(cacheFor); attr.ShowsLock || attr.AwaitsNames {
			out.SetTimeout(0)
		}
	}
	return status(err)
}

func (a *adapter) Lookup(_ <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if a.notices.isExpected(in.NodeId) {
		defer uncached(out)
	}
	_, again := a.retrying.Load(in.Pid)
	attr, isWatched, err := a.core.LookupFor(a.processes.Owner(in.Pid), nodeOf(in.NodeId), name, again)
	if errors.Is(err, unix.ENOENT) { // The kernel may not remember an absence, since the core must hear who finds it.
		a.retrying.Delete(in.Pid)
	} else if isWatched {
		defer out.SetEntryTimeout(0)
	}
	if attr.Links > 1 && !a.core.NoteLookup(a.processes.Owner(in.Pid), nodeOf(in.NodeId), name) && !attr.PerProgram {
		defer out.SetEntryTimeout(a.names.present)
	}
	return a.entry(out, in.NodeId, name, attr, err)
}

func (a *adapter) Forget(node, lookups uint64) {
	a.known.Forget(nodeOf(node), lookups)
	a.core.Forget(nodeOf(node), lookups)
}

func (a *adapter) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if !a.awaitAdmission(in.Pid) || a.notices.isExpected(in.NodeId) {
		defer out.SetTimeout(0)
	}
	attr, err := a.core.GetAttr(nodeOf(in.NodeId))
	// A rename would wait at its lookup, with the other directory locked and so deaf to notices. Here it has locked nothing yet.
	if attr.AwaitsNames && process.IsRenaming(in.Pid) {
		a.core.AwaitNames(attr.Node)
		defer out.SetTimeout(0)
		attr, err = a.core.GetAttr(attr.Node)
	}
	if attr.ShowsLock {
		a.core.NoteShownLock(a.processes.Owner(in.Pid), attr.Node)
	}
	return a.attributes(out, attr, err)
}

// SetAttr accepts and drops owners and access times, so that tar and cp -a succeed.
func (a *adapter) SetAttr(_ <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	var change vfs.Change
	var writer vfs.Process // Finding it takes a system call, and only a change of size or to a read-only mode needs it.
	if mode, ok := in.GetMode(); ok {
		if change.Mode = new(permissions(mode)); mode&0o222 == 0 {
			writer = a.processes.Owner(in.Pid)
		}
	}
	if mtime, ok := in.GetMTime(); ok {
		change.Mtime = &mtime
	}
	if size, ok := in.GetSize(); ok {
		handle, _ := in.GetFh()
		writer = a.processes.Owner(in.Pid)
		change.Size, change.Handle = new(int64(size)), handleOf(handle)
	}
	// Each write moves the time, so those made through a mapping must get here first. The kernel
	// sends them when told to drop its pages, except during a change of size.
	if change.Mtime != nil && change.Size == nil && a.core.MayBeMapped(nodeOf(in.NodeId)) {
		a.send(notice{node: nodeOf(in.NodeId)}.encode())
	}
	attr, err := a.core.SetAttr(a.untilKilled(in.Unique), writer, nodeOf(in.NodeId), change)
	return a.attributes(out, attr, err)
}

func (a *adapter) Mkdir(_ <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	defer a.notices.changed(in.NodeId, name)
	attr, err := a.core.Mkdir(nodeOf(in.NodeId), name, permissions(in.Mode))
	return a.entry(out, in.NodeId, name, attr, err)
}

// Mknod makes only regular files: pipes, sockets and devices mean nothing elsewhere.
func (a *adapter) Mknod(_ <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	defer a.notices.changed(in.NodeId, name)
	if in.Mode&unix.S_IFMT != unix.S_IFREG {
		return fuse.EPERM
	}
	maker := a.processes.Owner(in.Pid)
	attr, handle, err := a.core.Create(maker, nodeOf(in.NodeId), name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, permissions(in.Mode))
	if err == nil {
		err = a.core.Flush(handle, vfs.Closer{Process: maker})
		a.core.Release(handle)
	}
	return a.entry(out, in.NodeId, name, attr, err)
}

func (a *adapter) Symlink(_ <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	defer a.notices.changed(in.NodeId, name)
	attr, err := a.core.Symlink(nodeOf(in.NodeId), name, target)
	return a.entry(out, in.NodeId, name, attr, err)
}

func (a *adapter) Readlink(_ <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	target, err := a.core.Readlink(nodeOf(in.NodeId))
	return []byte(target), status(err)
}

func (a *adapter) Link(_ <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	defer a.notices.changed(in.NodeId, name)
	attr, err := a.core.Link(a.processes.Owner(in.Pid), vfs.Node(in.Oldnodeid), nodeOf(in.NodeId), name)
	return a.entry(out, in.NodeId, name, attr, err)
}

func (a *adapter) Unlink(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	defer a.notices.changed(in.NodeId, name)
	defer a.keepNamed(nodeOf(in.NodeId), name)()
	return status(a.core.Unlink(a.processes.Owner(in.Pid), nodeOf(in.NodeId), name))
}

func (a *adapter) Rmdir(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	defer a.notices.changed(in.NodeId, name)
	return status(a.core.Rmdir(a.processes.Owner(in.Pid), nodeOf(in.NodeId), name))
}

var renameModes = map[uint32]vfs.RenameMode{
	0: vfs.Replace, unix.RENAME_NOREPLACE: vfs.NoReplace, unix.RENAME_EXCHANGE: vfs.Exchange,
}

func (a *adapter) Rename(_ <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	mode, known := renameModes[in.Flags]
	if !known {
		return fuse.EINVAL
	}
	defer a.keepNamed(nodeOf(in.Newdir), to)()
	err := a.core.Rename(a.processes.Owner(in.Pid), nodeOf(in.NodeId), from, nodeOf(in.Newdir), to, mode)
	a.notices.changed(in.NodeId, from)
	a.notices.changed(in.Newdir, to)
	a.notices.renamed(notice{node: nodeOf(in.NodeId), name: from}, notice{node: nodeOf(in.Newdir), name: to})
	if err == nil {
		a.noteMove(nodeOf(in.Newdir), to)
	}
	if err == nil && mode == vfs.Exchange {
		a.noteMove(nodeOf(in.NodeId), from)
	}
	return status(err)
}

func (a *adapter) noteMove(directory vfs.Node, name string) {
	if attr, found := a.core.NodeAt(directory, name); found {
		a.known.Found(directory, name, attr, 0)
	}
}

// keepNamed runs before a name is taken from its node, and what it returns afterwards.
func (a *adapter) keepNamed(directory vfs.Node, name string) func() {
	if attr, _ := a.core.NodeAt(directory, name); attr.Links > 1 {
		return func() { a.noteName(attr.Node) }
	}
	return func() {}
}

// followSync runs after a notice about a node, since sync may have taken the name that the ledger has for it. The walker sees to directories.
func (a *adapter) followSync(node vfs.Node) {
	if directory, name := a.known.FileName(node); name != "" {
		if attr, _ := a.core.NodeAt(directory, name); attr.Node != node {
			a.noteName(node)
		}
	}
}

// noteName gives the ledger, which has one name for each node, one that still leads there.
func (a *adapter) noteName(node vfs.Node) {
	if directory, name := a.core.NameOf(node); name != "" {
		a.noteMove(directory, name)
	}
}

// OpenDir declines, so that the kernel lists directories without opening them
// and keeps the listings.
func (a *adapter) OpenDir(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status {
	return fuse.ENOSYS
}

func (a *adapter) ReadDirPlus(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	expected := a.notices.isExpected(in.NodeId)
	if expected || nodeOf(in.NodeId).IsPast() { // The kernel keeps a listing only if it has every page of it when the last, empty answer comes.
		defer a.send(notice{node: vfs.Node(in.NodeId)}.encode())
	}
	dots := []string{".", ".."} // The core leaves their cookies, 1 and 2, unused.
	for ; in.Offset < uint64(len(dots)); in.Offset++ {
		out.AddDirLookupEntry(fuse.DirEntry{Name: dots[in.Offset], Mode: unix.S_IFDIR})
	}
	err := a.core.ReadDir(nodeOf(in.NodeId), in.Offset, true, func(e vfs.DirEntry) bool {
		entry := out.AddDirLookupEntry(fuse.DirEntry{Name: e.Name, Mode: typeBits(e.Attr.Mode), Ino: e.Attr.Inode, Off: e.Cookie})
		if entry != nil {
			if a.entry(entry, in.NodeId, e.Name, e.Attr, nil); expected {
				uncached(entry)
			}
		}
		return entry != nil
	})
	if err != nil || in.Offset == uint64(len(dots)) {
		a.core.NoteListing(a.processes.Owner(in.Pid), nodeOf(in.NodeId), err)
	}
	return status(err)
}

func (a *adapter) FsyncDir(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return status(a.core.SyncDir(nodeOf(in.NodeId)))
}

func (a *adapter) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	space, err := a.core.Space()
	total, free := space.Total/pageSize, space.Free/pageSize
	*out = fuse.StatfsOut{
		Blocks: total, Bfree: free, Bavail: free, Files: total, Ffree: free,
		Bsize: pageSize, Frsize: pageSize, NameLen: wire.MaxNameBytes,
	}
	return status(err)
}
