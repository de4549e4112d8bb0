package mount

import (
	"context"
	"maps"
	"slices"
	"sync"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"vouch/internal/device/front/process"
	"vouch/internal/device/front/tether"
	"vouch/internal/device/rules/filelock"
	"vouch/internal/device/vfs"
)

// locks are kept here, by lineage. The kernel would keep them by node, and lose them at each revision.
type locks struct {
	mu    sync.Mutex
	table filelock.Table
	// lineages holds each open handle that has asked about locks, by node. Closing any other costs one look.
	lineages map[uint64]map[vfs.Handle]vfs.Lineage
	// patient holds the requests that may wait, from being read until they are answered.
	patient  map[uint64]struct{}
	tenants  map[uint64]map[filelock.Owner]tenancy // By handle.
	bequests map[uint64][]string                   // By lineage.
	memory   string                                // The directory for those, if there is one.
	device   uint64                                // The mount's number.

	connection uint64
}

func newLocks(core vfs.Heir, dir, memory string, connection uint64, legacy legacy) *locks {
	root, _ := process.FileAt(dir)
	s := &locks{
		lineages: map[uint64]map[vfs.Handle]vfs.Lineage{}, patient: map[uint64]struct{}{},
		tenants: map[uint64]map[filelock.Owner]tenancy{}, bequests: map[uint64][]string{}, memory: memory, device: root.Device, connection: connection,
	}
	s.inherit(core, legacy)
	return s
}

// expect runs before the next request is read, which may be this one's interruption.
func (s *locks) expect(request uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.patient[request] = struct{}{}
}

// lockTypes has the kernel's name for each filelock.Mode.
var lockTypes = []uint32{filelock.None: unix.F_UNLCK, filelock.Shared: unix.F_RDLCK, filelock.Exclusive: unix.F_WRLCK}

// serveLock answers now or later, and holds no thread while a program waits.
func (l *loop) serveLock(in fuse.LkIn) {
	wanted, err := l.lockIn(in)
	if err != nil {
		l.withLocks(func() { l.answerLock(in.Unique, status(err), nil) })
		return
	}
	if in.Opcode != opGetlk {
		l.noteTenant(wanted, in.Pid, in.Fh&readingHandle != 0)
		if !wanted.IsWhole() {
			l.adapter.known.LockedBytes(handleOf(in.Fh))
		}
	}
	var blocker filelock.Lock
	var refused bool
	if l.withLocks(func() { blocker, refused = l.decideLock(in, wanted, false) }); !refused {
		return
	}
	// close returns before its RELEASE is served, so the lock in the way may be gone already.
	l.workers.Go(func() {
		holding := slices.DeleteFunc(l.transfers.of(blocker.Node), func(t *transfer) bool { return uint64(t.handle) != blocker.Handle })
		_ = l.awaitReleasesAfter(context.Background(), holding) // It fails only once unmounted.
		l.dropDeserted(wanted)
		wanted.OfProcess = in.Opcode == opSetlkw && !wanted.Owner.Flock && l.adapter.untraced.isOfProcess(wanted, in.Pid)
		l.withLocks(func() { l.decideLock(in, wanted, true) })
		l.watchHolders(in.Unique, wanted)
	})
}

func (l *loop) lockIn(in fuse.LkIn) (filelock.Lock, error) {
	handle := handleOf(in.Fh)
	var lineage vfs.Lineage
	if l.withLocks(func() { lineage = l.locks.lineages[in.NodeId][handle] }); lineage == 0 {
		var err error
		if lineage, err = l.adapter.core.LineageOf(handle); err != nil {
			return filelock.Lock{}, err
		}
		l.withLocks(func() { l.locks.noteLineage(in.NodeId, handle, lineage) })
	}
	mode := slices.Index(lockTypes, in.Lk.Typ)
	if mode < 0 {
		return filelock.Lock{}, unix.EINVAL
	}
	return filelock.Lock{
		File: uint64(lineage), Owner: tether.OwnerOf(&in), Mode: filelock.Mode(mode), First: in.Lk.Start, Last: in.Lk.End,
		Node: in.NodeId, Handle: uint64(handle), Process: in.Lk.Pid,
	}, nil
}

func (s *locks) noteLineage(node uint64, handle vfs.Handle, lineage vfs.Lineage) {
	if s.lineages[node] == nil {
		s.lineages[node] = map[vfs.Handle]vfs.Lineage{}
	}
	s.lineages[node][handle] = lineage
}

// decideLock answers a request or makes it wait. It does the second, or sends a refusal, only if that is final.
func (l *loop) decideLock(in fuse.LkIn, wanted filelock.Lock, final bool) (blocker filelock.Lock, refused bool) {
	table := &l.locks.table
	var result fuse.Status
	var body []byte
	switch _, expected := l.locks.patient[in.Unique]; {
	case in.Opcode == opGetlk:
		if blocker, refused = table.Blocker(wanted); wanted.Mode == filelock.None {
			blocker, _ = table.Own(wanted)
		}
		body = bytesOf(&fuse.LkOut{Lk: fuse.FileLock{Start: blocker.First, End: blocker.Last, Typ: lockTypes[blocker.Mode], Pid: blocker.Process}})
	case in.Opcode == opSetlk:
		if blocker, refused = table.Try(wanted); refused {
			result = fuse.EAGAIN
		}
	case !expected: // It was interrupted.
		return blocker, false
	default:
		if blocker, refused = table.Try(wanted); refused && final {
			if !table.Wait(in.Unique, wanted) {
				return blocker, false
			}
			result = fuse.Status(unix.EDEADLK)
		}
	}
	if final || !refused {
		l.answerLock(in.Unique, result, body)
	}
	return blocker, refused
}

func (l *loop) interruptLock(request uint64) {
	l.withLocks(func() {
		if _, waits := l.locks.patient[request]; waits {
			l.locks.table.Cancel(request)
			l.answerLock(request, fuse.EINTR, nil)
		}
	})
}

// refuseWaiters is for a kernel that would not give their requests to the next client.
func (l *loop) refuseWaiters() {
	for request := range l.locks.patient {
		l.send(failure(request, unix.ENOTCONN))
	}
}

// unlockClosed takes a FLUSH or a RELEASE. The first ends a process's fcntl locks, though not those that
// it took through another revision, which it knows as another file. The second ends all that came through the handle.
func (l *loop) unlockClosed(header *fuse.InHeader) {
	l.withLocks(func() {
		lineages := l.locks.lineages[header.NodeId]
		if header.Opcode == opFlush {
			owner := filelock.Owner{ID: (*fuse.FlushIn)(unsafe.Pointer(header)).LockOwner}
			for _, lineage := range slices.Compact(slices.Sorted(maps.Values(lineages))) {
				l.locks.table.Drop(uint64(lineage), func(held filelock.Lock) bool { return held.Owner == owner && held.Node == header.NodeId })
			}
			return
		}
		handle := handleOf((*fuse.ReleaseIn)(unsafe.Pointer(header)).Fh)
		l.locks.table.Drop(uint64(lineages[handle]), func(held filelock.Lock) bool { return held.Handle == uint64(handle) })
		delete(l.locks.tenants, uint64(handle))
		if delete(lineages, handle); len(lineages) == 0 {
			delete(l.locks.lineages, header.NodeId)
		}
	})
}

// flushIfLocked amends the answer to an open. A process's locks end when it closes any descriptor
// of the file, and only a FLUSH tells of that.
func (l *loop) flushIfLocked(header *fuse.InHeader, reply []byte) {
	l.withLocks(func() {
		if len(l.locks.lineages[header.NodeId]) > 0 {
			(*fuse.OpenOut)(unsafe.Pointer(&reply[outHeaderSize])).OpenFlags &^= fuse.FOPEN_NOFLUSH
		}
	})
}

// withLocks runs a step, and answers those for whom it made way.
func (l *loop) withLocks(step func()) {
	l.locks.mu.Lock()
	defer l.locks.mu.Unlock()
	step()
	l.locks.bequeath()
	for _, request := range l.locks.table.Granted() {
		l.answerLock(request, fuse.OK, nil)
	}
}

func (l *loop) answerLock(request uint64, result fuse.Status, body []byte) {
	l.locks.bequeath()
	delete(l.locks.patient, request)
	l.send(append(bytesOf(&fuse.OutHeader{Length: outHeaderSize + uint32(len(body)), Status: -int32(result), Unique: request}), body...))
}
