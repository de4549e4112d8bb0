package mount

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"vouch/internal/device/vfs"
)

const (
	maxTransfer   = 1 << 20
	maxBackground = 1024
	// pollFor is how long the reader stays awake after a request. Waking it
	// costs more than most requests do, and they come in runs.
	pollFor = 200 * time.Microsecond
	// A program takes longer than that to fill its next large buffer, and a share's client to make its next call.
	pollAfterLargeWrite = time.Millisecond
	largeWrite          = 128 << 10
	loneGap             = 20 * time.Millisecond
	// patience is how long one request may keep the others waiting.
	patience = time.Millisecond
	// parallelRead is the size from which a read repays a thread of its own.
	parallelRead = 64 << 10
)

// The opcodes that the loop tells apart, from linux/fuse.h.
const (
	opSetattr     = 4
	opSymlink     = 6
	opMknod       = 8
	opMkdir       = 9
	opUnlink      = 10
	opRmdir       = 11
	opRename      = 12
	opLink        = 13
	opOpen        = 14
	opRead        = 15
	opWrite       = 16
	opRelease     = 18
	opFsync       = 20
	opSetxattr    = 21
	opRemovexattr = 24
	opFlush       = 25
	opInit        = 26
	opFsyncdir    = 30
	opGetlk       = 31
	opSetlk       = 32
	opSetlkw      = 33
	opCreate      = 35
	opInterrupt   = 36
	opFallocate   = 43
	opRename2     = 45
)

// loop answers the kernel. One goroutine at a time is the reader: it takes
// requests in the kernel's order and answers them in place. When an answer is
// slow, a new reader takes over and the old one ends after replying.
type loop struct {
	device   int // Non-blocking.
	bell     int // An eventfd that wakes the reader.
	adapter  *adapter
	protocol *fuse.ProtocolServer
	buffers  buffers

	locks     *locks
	transfers transfers
	// unanswered counts the requests that the kernel may be counting towards maxBackground.
	unanswered atomic.Int32

	// turn is odd while the reader is answering. Whoever makes it even again
	// is the reader, or starts one.
	turn     atomic.Uint64
	watching atomic.Bool
	watch    chan struct{}

	// These belong to the reader.
	lastRelease time.Time
	released    chan struct{} // Closed once every RELEASE read so far is done.
	background  int           // RELEASEs and transfers read since the queue was last seen empty.
	reads       uint64        // Of anything but a RELEASE.
	pollFor     time.Duration // After the last request.
	overdue     int           // Barriers that have waited through a whole round of reads.

	barriers chan chan (<-chan struct{})
	stopping atomic.Bool
	ended    chan struct{} // Closed when nothing more will be read.
	err      error
	workers  sync.WaitGroup
}

func startLoop(device int, adapter *adapter, locks *locks) (*loop, error) {
	if err := unix.SetNonblock(device, true); err != nil {
		return nil, err
	}
	bell, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, err
	}
	l := &loop{
		device: device, bell: bell, adapter: adapter, protocol: fuse.NewProtocolServer(adapter, &options),
		buffers:  make(buffers, spareBuffers),
		locks:    locks,
		watch:    make(chan struct{}, 1),
		released: make(chan struct{}),
		barriers: make(chan chan (<-chan struct{}), 64),
		ended:    make(chan struct{}),
	}
	adapter.send = l.send
	close(l.released)
	if known := adapter.known; known != nil && known.Init != [len(known.Init)]byte{} {
		request := slices.Clone(known.Init[:])
		request = request[:min(len(request), int((*fuse.InHeader)(unsafe.Pointer(&request[0])).Length))]
		l.noteInit(request)
		_, _ = l.protocol.HandleRequest([][]byte{request}, [][]byte{make([]byte, pageSize)})
	}
	l.workers.Go(l.read)
	l.workers.Go(l.replaceSlowReaders)
	return l, nil
}

func (l *loop) noteInit(request []byte) {
	l.adapter.minorVersion.Store((*fuse.InitIn)(unsafe.Pointer(&request[0])).Minor)
	if known := l.adapter.known; known != nil {
		copy(known.Init[:], request)
	}
}

func (l *loop) read() {
	b, err := l.buffers.take()
	if err == nil {
		defer l.buffers.giveBack(b)
	}
	for err == nil {
		var size int
		if size, err = l.next(b.request()); err != nil {
			break
		}
		releases := (*fuse.InHeader)(unsafe.Pointer(&b.request()[0])).Opcode == opRelease
		if !l.serve(b, size) {
			return
		}
		if releases {
			l.yieldToLoneSave()
		}
	}
	l.err = err
	close(l.ended)
}

// yieldToLoneSave lends this thread to whatever sends a save off, which is sooner than waking
// another. In a run of closes the next request matters more.
func (l *loop) yieldToLoneSave() {
	now := time.Now()
	lone := now.Sub(l.lastRelease) > loneGap
	if l.lastRelease = now; lone {
		runtime.Gosched()
	}
}

// serve answers one request and reports whether the caller is still the reader.
func (l *loop) serve(b buffer, size int) bool {
	header, asked := (*fuse.InHeader)(unsafe.Pointer(&b.request()[0])), time.Now()
	l.pollFor = pollFor
	if _, isHosted := l.adapter.core.(vfs.Hosting); isHosted || size >= largeWrite {
		l.pollFor = pollAfterLargeWrite
	}
	var after chan struct{}
	var holding []*transfer
	t := l.transfers.begin(header)
	if t != nil {
		defer l.endTransfer(t)
	}
	if t != nil || header.Opcode == opRelease {
		l.background++
		l.unanswered.Add(1)
		defer l.noteAnswered()
	}
	if l.count(header); mayFetch(header) {
		l.adapter.fetchers.add(l.adapter.ctx, header)
	}
	if unique := header.Unique; fillsCache(header) {
		defer time.AfterFunc(stalledRead, func() { l.freeIfKilled(unique) }).Stop()
	}
	switch header.Opcode {
	case opInit:
		l.noteInit(b.request()[:size])
	case opInterrupt:
		// Only a wait for a lock gives way to a program that lives on. Go programs
		// and shells are signalled all the time, and do not expect EINTR from a disk.
		unique := (*fuse.InterruptIn)(unsafe.Pointer(header)).Unique
		l.interruptLock(unique)
		l.workers.Go(func() { l.freeIfKilled(unique) })
		return true
	case opSetlkw:
		l.locks.expect(header.Unique)
	case opRelease:
		after, l.released = l.released, make(chan struct{})
		defer close(l.released)
	case opOpen, opCreate, opRename, opRename2, opUnlink, opLink, opSetattr, opSymlink, opMknod, opMkdir, opRmdir, opSetxattr, opRemovexattr:
		// close returns before its RELEASE is served. These must not overtake it.
		after, holding = l.released, l.holdingSaves(subjectOf(header))
		if l.background >= crowd || len(holding) > 0 {
			l.workers.Go(l.read)
			_ = l.awaitReleasesAfter(context.Background(), holding) // It fails only once unmounted.
			l.send(l.answer(b, size, asked))
			return false
		}
	}
	if isSlow(header) {
		l.wakeWatcher()
		l.workers.Go(l.read)
		l.send(l.answer(b, size, asked))
		return false
	}
	turn := l.turn.Add(1)
	l.wakeWatcher()
	if after != nil {
		<-after
	}
	l.send(l.answer(b, size, asked))
	return l.turn.CompareAndSwap(turn, turn+1)
}

func (l *loop) wakeWatcher() {
	if !l.watching.Load() && l.watching.CompareAndSwap(false, true) {
		l.watch <- struct{}{}
	}
}

func isSlow(header *fuse.InHeader) bool {
	if header.Opcode == opRead {
		return (*fuse.ReadIn)(unsafe.Pointer(header)).Size >= parallelRead
	}
	return header.Opcode == opFsync || header.Opcode == opFsyncdir
}

// answer returns the reply, which is empty for a request that takes none.
func (l *loop) answer(b buffer, size int, asked time.Time) []byte {
	request := (*fuse.InHeader)(unsafe.Pointer(&b.request()[0]))
	header, fetches := *request, mayFetch(request) // That reads past the header.
	reply := l.handle(b, size, asked)
	if fetches && !l.adapter.fetchers.claim(header.Unique) {
		l.dropAnswer(&header, reply)
		return nil
	}
	return reply
}

func (l *loop) handle(b buffer, size int, asked time.Time) []byte {
	request, reply := b.request()[:size], b.reply()
	header := (*fuse.InHeader)(unsafe.Pointer(&request[0]))
	if isOutsidersChange(header) || l.adapter.isSambasChange(header) {
		return failure(header.Unique, unix.EACCES)
	}
	if errno := l.adapter.refusal(header); errno != 0 {
		reply := failure(header.Unique, errno)
		l.adapter.noteFailure(header, reply, asked)
		return reply
	}
	switch header.Opcode {
	case opGetlk, opSetlk, opSetlkw:
		l.serveLock(*(*fuse.LkIn)(unsafe.Pointer(header)))
		return nil
	case opOpen:
		defer l.flushIfLocked(header, reply)
	case opFlush, opRelease:
		defer l.unlockClosed(header) // The next holder finds the save as the core has ended it.
	}
	n, _ := l.protocol.HandleRequest([][]byte{request}, [][]byte{reply})
	l.adapter.noteFailure(header, reply[:n], asked)
	spareFlush(request, reply)
	return reply[:n]
}

// send ignores errors: they only say that the request or the node is gone.
func (l *loop) send(message []byte) {
	if len(message) > 0 {
		_, _ = unix.Write(l.device, message)
	}
}

// replaceSlowReaders ticks only while requests are coming.
func (l *loop) replaceSlowReaders() {
	var idle <-chan time.Time
	for {
		select {
		case <-l.ended:
			return
		case <-l.watch:
		case <-idle:
			l.buffers.free()
			idle = nil
			continue
		}
		for {
			turn := l.turn.Load()
			time.Sleep(patience)
			if turn%2 == 1 && l.turn.CompareAndSwap(turn, turn+1) {
				l.workers.Go(l.read)
			} else if l.turn.Load() == turn {
				l.watching.Store(false)
				// A request that began just now saw us still watching.
				if l.turn.Load() == turn || !l.watching.CompareAndSwap(false, true) {
					break
				}
			}
		}
		idle = time.After(time.Second)
	}
}

var errUnmounted = errors.New("unmounted")

// next waits for a request, polling briefly before it sleeps.
func (l *loop) next(request []byte) (int, error) {
	for idleSince := time.Now(); !l.stopping.Load(); {
		waiting, crowded := len(l.barriers), l.unanswered.Load() >= crowd
		n, err := unix.Read(l.device, request)
		switch err { //nolint:errorlint // A bare errno, on the hottest path.
		case nil:
			return n, nil
		case unix.EINTR, unix.ENOENT:
			continue
		case unix.ENODEV:
			return 0, errUnmounted
		case unix.EAGAIN:
		default:
			return 0, err
		}
		if !crowded {
			l.passBarriers(waiting)
			l.overdue, l.background = 0, 0
		}
		if time.Since(idleSince) < l.pollFor {
			// Yielding lets the application run if it shares this processor.
			_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
			continue
		}
		fds := []unix.PollFd{{Fd: int32(l.device), Events: unix.POLLIN}, {Fd: int32(l.bell), Events: unix.POLLIN}}
		if _, err := unix.Poll(fds, -1); err == nil && fds[1].Revents != 0 {
			_, _ = unix.Read(l.bell, request[:8])
		}
	}
	return 0, errUnmounted
}

func (l *loop) stop() {
	l.stopping.Store(true)
	l.ring()
}

// close waits for the last answers, and returns what ended the loop if it failed.
func (l *loop) close() error {
	l.workers.Wait()
	l.buffers.free()
	if errors.Is(l.err, errUnmounted) {
		l.err = nil
	}
	return errors.Join(l.err, unix.Close(l.bell))
}

func (l *loop) ring() {
	one := uint64(1)
	_, _ = unix.Write(l.bell, bytesOf(&one))
}

const outHeaderSize = uint32(unsafe.Sizeof(fuse.OutHeader{}))

func bytesOf[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}
