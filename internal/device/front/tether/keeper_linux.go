package tether

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"vouch/internal/device/front/tether/known"
	"vouch/internal/device/rules/filelock"
	"vouch/internal/device/vfs"
)

// A keeper's descriptors, which it has from the guard.
const (
	clientFD  = 0 // Ends when the client has let go of the connection.
	programFD = 3
	deviceFD  = 4
	socketFD  = 5
	memoryFD  = 6
)

// From linux/fuse.h.
const (
	opLookup, opForget, opRelease, opFlush, opSetlk, opSetlkw, opInterrupt, opBatchForget = 1, 2, 18, 25, 32, 33, 36, 42

	notifyResend = 7
	// ResendingVersion of the protocol, in Linux 6.9, is the first to give back the requests that a client left unanswered.
	ResendingVersion = 40
)

const (
	// HandleMarks are the bits that the mount adds to a handle's number.
	HandleMarks = 1<<63 | 1<<61
	// largestRequest is only address space.
	largestRequest = 8 << 20
	resendPause    = 20 * time.Millisecond
	// lifetime ends a keeper that no client has come for, unless it has locks to watch.
	lifetime = time.Hour
)

type keeper struct {
	Connection
	known    *known.Ledger
	bequests []Bequest
	request  []byte
	resends  bool // The kernel can take back a request that has been read.
}

var errTaken = errors.New("the next client has the connection")

// Keep is a keeper's whole life. id is the argument that its guard gave it.
func Keep(id string) error {
	k := keeper{Connection: Connection{Memory: fmt.Sprintf("/proc/self/fd/%d", memoryFD)}, request: make([]byte, largestRequest)}
	var err error
	if k.ID, err = strconv.ParseUint(id, 16, 64); err != nil {
		return err
	}
	if k.known, err = known.Open(k.path(ledgerName), 0); err == nil {
		err = k.keep()
	}
	switch {
	case errors.Is(err, errTaken):
	case errors.Is(err, unix.ENODEV):
		k.End()
	default:
		_, _ = os.Stdout.WriteString("1") // That aborts the connection.
		return errors.Join(err, os.Remove(k.path(ledgerName)))
	}
	return nil
}

func (k *keeper) keep() error {
	if err := k.outliveClient(); err != nil {
		return err
	}
	begun := time.Now()
	for patience := k.known.Patience; ; {
		fds := []unix.PollFd{{Fd: socketFD, Events: unix.POLLIN}, {Fd: deviceFD}}
		wait := patience - time.Since(begun)
		if wait <= 0 || !IsAlive(deviceFD) {
			if err := k.refuseAll(); err != nil {
				return err
			}
			fds[1].Events, wait = unix.POLLIN, lifetime
		} else if k.resends {
			if err := k.passCloses(); err != nil {
				return err
			}
			wait = min(wait, resendPause)
		}
		if time.Since(begun) >= lifetime && len(k.bequests) == 0 {
			return unix.ENODEV
		}
		if _, _ = unix.Poll(fds, int(wait.Milliseconds())+1); fds[0].Revents == 0 {
			continue
		}
		if heard, err := k.answerClient(); err != nil {
			return err
		} else if heard {
			patience = 0
		}
	}
}

// outliveClient refuses all that a killed client may have begun. One of its threads may be inside a notice, which waits for such an answer.
func (k *keeper) outliveClient() error {
	if err := unix.SetNonblock(deviceFD, true); err != nil {
		return err
	}
	for gone := false; !gone; {
		fds := []unix.PollFd{{Fd: clientFD}}
		_, _ = unix.Poll(fds, int(resendPause.Milliseconds()))
		gone = fds[0].Revents != 0
		k.bequests = slices.DeleteFunc(Bequests(k.Memory), func(b Bequest) bool { return b.Connection != k.ID })
		err := send(0, notifyResend)
		if k.resends = err == nil; k.known.Seamless { // Only waits for locks were unanswered, and none on a kernel that cannot resend.
			return nil
		}
		if err := errors.Join(err, k.refuseAll()); err != nil {
			return err
		}
	}
	return nil
}

func (k *keeper) answerClient() (heard bool, err error) {
	fd, _, err := unix.Accept(socketFD)
	if err != nil {
		return false, nil
	}
	client, said := os.NewFile(uintptr(fd), "client"), make([]byte, 1)
	defer client.Close()
	switch _, _ = client.Read(said); said[0] {
	case askToSettle:
		if err = k.refuseAll(); errors.Is(err, unix.ENODEV) {
			k.End() // Before the client looks.
		} else if err == nil {
			_, _ = client.Write(said)
		}
	case askToLend:
		_ = unix.Sendmsg(fd, said, unix.UnixRights(deviceFD), nil, unix.MSG_NOSIGNAL)
		if _, _ = client.Read(said); said[0] == sayTaken {
			err = errTaken
		}
	}
	return said[0] != 0, err
}

// passCloses ends the waits of programs that only inherited a file, since the next client may be one: it closes its
// parent's as it starts. Other requests go back to the kernel, where their programs can be killed.
func (k *keeper) passCloses() error {
	defer send(0, notifyResend) //nolint:errcheck // The next read tells that the connection has ended.
	return k.readAll(func(request unsafe.Pointer) {
		switch header := (*fuse.InHeader)(request); {
		case header.Opcode == opRelease: // Sent again, it could follow an open that came after it.
			k.refuse(request)
		case header.Opcode == opFlush && k.isInherited((*fuse.FlushIn)(request)):
			k.unlockClosed((*fuse.FlushIn)(request))
			_ = send(header.Unique, 0) // Or its program has given up.
		}
	})
}

// isInherited reports a close by another process than the opener, who must hear if its writes were lost.
func (k *keeper) isInherited(in *fuse.FlushIn) bool {
	return slices.ContainsFunc(k.known.Files(), func(f known.File) bool {
		return f.Handle == vfs.Handle(in.Fh&^HandleMarks) && unix.Access(fmt.Sprintf("/proc/%d/task/%d", f.Opener, in.Pid), unix.F_OK) != nil
	})
}

func (k *keeper) unlockClosed(in *fuse.FlushIn) {
	k.unlock(func(b Bequest) bool { return b.Owner == filelock.Owner{ID: in.LockOwner} && b.Node == in.NodeId })
}

func (k *keeper) refuseAll() error { return k.readAll(k.refuse) }

func (k *keeper) readAll(take func(request unsafe.Pointer)) error {
	for {
		switch _, err := unix.Read(deviceFD, k.request); {
		case err == nil:
			take(unsafe.Pointer(&k.request[0]))
		case errors.Is(err, unix.EAGAIN):
			return nil
		case !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.ENOENT):
			return err
		}
	}
}

// refuse fails a request as a dead mount would, unless it only lets go of something.
func (k *keeper) refuse(request unsafe.Pointer) {
	header, errno := (*fuse.InHeader)(request), unix.ENOTCONN
	switch header.Opcode {
	case opForget, opBatchForget, opInterrupt:
		return
	case opLookup:
		if k.confirm(header) {
			return
		}
	case opRelease:
		handle := (*fuse.ReleaseIn)(request).Fh &^ HandleMarks
		k.unlock(func(b Bequest) bool { return b.Handle == handle })
		k.known.Released(vfs.Handle(handle))
		errno = 0
	case opFlush:
		k.unlockClosed((*fuse.FlushIn)(request))
	case opSetlk, opSetlkw:
		if in := (*fuse.LkIn)(request); in.Lk.Typ == unix.F_UNLCK {
			k.unlock(func(b Bequest) bool { return b.Owner == OwnerOf(in) && b.Node == header.NodeId })
			errno = 0
			if in.Lk.Start > 0 || in.Lk.End < 1<<63-1 { // The rest would be a lock on bytes, and those are not kept.
				errno = unix.ENOTCONN
			}
		}
	}
	k.known.Seamless = k.known.Seamless && errno == 0
	_ = send(header.Unique, -int32(errno)) // Or its program has given up.
}

// confirm answers the lookup of a name that the kernel has. An error would have it unmount what is mounted there, and bare the folder's own.
func (k *keeper) confirm(in *fuse.InHeader) bool {
	n, found := k.known.Lookup(vfs.Node(in.NodeId), unix.ByteSliceToString(k.request[unsafe.Sizeof(*in):in.Length]))
	if !found {
		return false
	}
	var reply struct {
		fuse.OutHeader
		fuse.EntryOut // It is valid for no time, so any use of the node is refused.
	}
	reply.Length, reply.Unique, reply.NodeId = uint32(unsafe.Sizeof(reply)), in.Unique, uint64(n.Node)
	reply.Attr = fuse.Attr{Ino: n.Stamp.Inode, Size: uint64(n.Stamp.Size), Mode: unix.S_IFREG, Nlink: 1}
	if k.known.Seamless = false; n.IsDir {
		reply.Mode = unix.S_IFDIR
	} else if n.IsLink {
		reply.Mode = unix.S_IFLNK
	}
	_, _ = unix.Write(deviceFD, unsafe.Slice((*byte)(unsafe.Pointer(&reply)), reply.Length)) // Or its program has given up.
	return true
}

// OwnerOf returns whose lock a request concerns.
func OwnerOf(in *fuse.LkIn) filelock.Owner {
	if in.LkFlags&fuse.FUSE_LK_FLOCK != 0 {
		return filelock.Owner{ID: in.Fh &^ HandleMarks, Flock: true}
	}
	return filelock.Owner{ID: in.Owner}
}

func (k *keeper) unlock(hasEnded func(Bequest) bool) {
	k.bequests = slices.DeleteFunc(k.bequests, func(b Bequest) bool {
		if !hasEnded(b) {
			return false
		}
		_ = os.Remove(filepath.Join(k.Memory, b.Name())) // Or a client has.
		return true
	})
}

func send(unique uint64, status int32) error {
	header := fuse.OutHeader{Length: uint32(unsafe.Sizeof(fuse.OutHeader{})), Status: status, Unique: unique}
	_, err := unix.Write(deviceFD, unsafe.Slice((*byte)(unsafe.Pointer(&header)), header.Length))
	return err
}
