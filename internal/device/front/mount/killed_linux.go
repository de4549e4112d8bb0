package mount

import (
	"context"
	"sync"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"vouch/internal/device/front/process"
)

// killPoll is how often an interrupted caller is looked at. The kernel tells only of a request's first signal.
const killPoll = 100 * time.Millisecond

// stalledRead is when a read-ahead counts as interrupted.
const stalledRead = time.Second

// fetchers has the unanswered requests that can wait long for the network. The kernel lets no program die meanwhile.
type fetchers struct{ requests sync.Map }

type fetcher struct {
	thread     uint32
	fillsCache bool
	// A change of a file's bytes has these. It must not go on after its answer, when the file may have been closed and judged.
	ctx    context.Context
	giveUp context.CancelFunc
}

func mayFetch(header *fuse.InHeader) bool {
	return header.Opcode == opOpen || header.Opcode == opRead || changesBytes(header)
}

// fillsCache reports a read that may be a read-ahead. The kernel tells of no signal to whoever waits for one, and asks again if it fails.
func fillsCache(header *fuse.InHeader) bool {
	return header.Opcode == opRead && header.Pid != 0 && (*fuse.ReadIn)(unsafe.Pointer(header)).ReadFlags&fuse.READ_LOCKOWNER == 0
}

func changesBytes(header *fuse.InHeader) bool {
	return header.Opcode == opWrite || header.Opcode == opFallocate ||
		header.Opcode == opSetattr && (*fuse.SetAttrIn)(unsafe.Pointer(header)).Valid&fuse.FATTR_SIZE != 0
}

func (f *fetchers) add(ctx context.Context, header *fuse.InHeader) {
	request := fetcher{thread: header.Pid, fillsCache: fillsCache(header)}
	if changesBytes(header) {
		request.ctx, request.giveUp = context.WithCancel(ctx)
	}
	f.requests.Store(header.Unique, request)
}

// claim reports whether the caller is the one to answer a request.
func (f *fetchers) claim(unique uint64) bool {
	request, unanswered := f.requests.LoadAndDelete(unique)
	if request, _ := request.(fetcher); request.giveUp != nil {
		request.giveUp()
	}
	return unanswered
}

// untilKilled returns the context of a change, which ends if its thread is to die.
func (a *adapter) untilKilled(unique uint64) context.Context {
	if request, found := a.fetchers.requests.Load(unique); found {
		return request.(fetcher).ctx
	}
	return a.ctx
}

// freeIfKilled ends an interrupted request as soon as its thread is to die. What it was fetching still comes.
func (l *loop) freeIfKilled(unique uint64) {
	for ; ; time.Sleep(killPoll) {
		request, unanswered := l.adapter.fetchers.requests.Load(unique)
		switch request, _ := request.(fetcher); {
		case !unanswered:
			return
		case !process.IsKilled(request.thread) && (!request.fillsCache || !process.IsGone(request.thread)):
		case request.giveUp != nil:
			request.giveUp()
		case l.adapter.fetchers.claim(unique):
			l.send(failure(unique, unix.EINTR))
		}
	}
}

// dropAnswer undoes an open whose caller has gone.
func (l *loop) dropAnswer(request *fuse.InHeader, reply []byte) {
	if request.Opcode == opOpen && (*fuse.OutHeader)(unsafe.Pointer(&reply[0])).Status == 0 {
		l.adapter.Release(nil, &fuse.ReleaseIn{Fh: (*fuse.OpenOut)(unsafe.Pointer(&reply[outHeaderSize])).Fh})
	}
}

func failure(unique uint64, errno unix.Errno) []byte {
	return bytesOf(&fuse.OutHeader{Length: outHeaderSize, Status: -int32(errno), Unique: unique})
}
