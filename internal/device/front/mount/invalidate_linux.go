package mount

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"vouch/internal/device/front/process"
	"vouch/internal/device/vfs"
)

// invalidator tells the kernel what to drop from its caches. The kernel makes
// each notice wait for locks that applications hold while they wait for the
// core, so notices are queued, and sent by a goroutine that holds nothing.
type invalidator struct {
	mu        sync.Mutex
	queue     []notice
	queued    map[notice]struct{}
	sending   map[notice]struct{} // Taken from the queue, and perhaps not yet heard.
	waiting   map[notice]int      // Sent, but waiting for pages that are being read, or for a locked directory.
	moves     []move
	unsettled map[notice]int // The names of the moves that the kernel has yet to make.
	drained   []func()
	heardAt   *atomic.Uint64 // Gets the time at which the kernel has heard the queue.
	expectations

	dropping sync.WaitGroup
	wake     chan struct{}
	stopping chan struct{}
	stopped  chan struct{}
}

// notice names an entry of a directory or, with no name, a node.
type notice struct {
	node vfs.Node
	name string
	long bool // It has many pages to drop, and nobody needs to wait for that.
	mild bool // The kernel keeps the node's pages, or the name until it is next used.
}

func newInvalidator() *invalidator {
	return &invalidator{
		queued:       map[notice]struct{}{},
		waiting:      map[notice]int{},
		unsettled:    map[notice]int{},
		heardAt:      new(atomic.Uint64),
		expectations: expectations{expected: map[vfs.Node]int{}, overdue: map[vfs.Node]int{}},
		wake:         make(chan struct{}, 1),
		stopping:     make(chan struct{}),
		stopped:      make(chan struct{}),
	}
}

// InvalidateName implements vfs.Kernel.
func (v *invalidator) InvalidateName(directory vfs.Node, name string) {
	if n := (notice{node: directory, name: name}); v.isUnsettled(n) {
		v.expireBeforeMove(n)
	} else {
		v.add(n)
	}
}

// InvalidateNode implements vfs.Kernel.
func (v *invalidator) InvalidateNode(node vfs.Node) { v.add(notice{node: node}) }

// InvalidateAttributes implements vfs.Kernel.
func (v *invalidator) InvalidateAttributes(node vfs.Node) { v.add(notice{node: node, mild: true}) }

// DropPages implements vfs.Kernel.
func (v *invalidator) DropPages(node vfs.Node) { v.add(notice{node: node, long: true}) }

// Fence implements vfs.Kernel.
func (v *invalidator) Fence() func(started uint64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	heardAt := v.heardAt
	v.signal()
	return func(started uint64) bool {
		at := heardAt.Load()
		return at == 0 || started <= at
	}
}

func (v *invalidator) add(n notice) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if _, queued := v.queued[n]; !queued {
		v.queued[n] = struct{}{}
		v.queue = append(v.queue, n)
		v.signal()
	}
}

// renamed makes notices follow their names. The kernel moves whatever it had
// cached, which is out of date if a notice is still on its way.
func (v *invalidator) renamed(a, b notice) {
	for _, pair := range [][2]notice{{a, b}, {b, a}} {
		if v.onItsWay(pair[0]) {
			v.add(pair[1])
		}
	}
}

// onItsWay reports whether the kernel may have yet to hear a notice.
func (v *invalidator) onItsWay(n notice) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	has := func(n notice) bool {
		_, queued := v.queued[n]
		_, sending := v.sending[n]
		return queued || sending || v.waiting[n] > 0
	}
	return has(n) || n.name != "" && has(notice{node: n.node, name: n.name, mild: true})
}

func (v *invalidator) signal() {
	select {
	case v.wake <- struct{}{}:
	default:
	}
}

func (v *invalidator) sendNotices(l *loop, paths *walker) {
	defer close(v.stopped)
	defer v.dropping.Wait()
	v.sendThrough(l)
	defer v.sendThrough(nil)
	locked := lockedDirectories{}
	for {
		select {
		case <-v.stopping:
			return
		case <-v.wake:
		}
		v.mu.Lock()
		queue, moves, drained, heardAt := v.queue, v.moves, v.drained, v.heardAt
		v.sending, v.moves = v.queued, nil
		v.queue, v.queued, v.drained, v.heardAt = nil, map[notice]struct{}{}, nil, new(atomic.Uint64)
		v.mu.Unlock()
		// A name's notice waits out a listing in progress, which would otherwise be cached after its directory's.
		var names, nodes []notice
		for _, n := range queue {
			switch {
			case n.long:
				v.sendAside(l, n)
			case n.name != "":
				names = append(names, n)
			default:
				nodes = append(nodes, n)
			}
		}
		v.sendNames(l.send, names, locked)
		locked.after(func() { heardAt.Store(process.StartedIn(l.adapter.names.deaf)) })
		for _, n := range nodes {
			v.sendPastReads(l, n)
		}
		if len(nodes) > 0 {
			v.dropping.Go(func() {
				for _, n := range nodes {
					l.adapter.followSync(n.node)
				}
			})
		}
		for _, m := range moves {
			paths.visit(m.directory)
		}
		if len(moves) > 0 {
			v.dropping.Go(func() {
				paths.await(context.Background())
				v.endMoves(moves)
			})
		}
		v.mu.Lock()
		v.sending = nil
		v.mu.Unlock()
		for _, then := range drained {
			locked.after(then)
		}
	}
}

// sendPastReads leaves a notice behind if it waits for a read, which may be waiting
// for the network. The node's attributes are dropped by then, and an open drops its pages.
func (v *invalidator) sendPastReads(l *loop, n notice) {
	sent := make(chan struct{})
	v.noteWaiting(n, 1)
	v.dropping.Go(func() {
		defer close(sent)
		defer v.noteWaiting(n, -1)
		if v.outwaitReads(l, n) {
			sendForNode(l, n)
		}
	})
	for {
		select {
		case <-sent:
			return
		case <-time.After(10 * time.Millisecond):
			if len(l.transfers.of(uint64(n.node))) > 0 {
				l.send(notice{node: n.node, mild: true}.encode())
				return
			}
		}
	}
}

// outwaitReads does here the waiting that a notice would do in the kernel, where no kill could end it. It reports false if the mount stops first.
func (v *invalidator) outwaitReads(l *loop, n notice) bool {
	for {
		under := l.transfers.of(uint64(n.node))
		if n.mild || len(under) == 0 {
			return true
		}
		select {
		case <-under[0].done:
		case <-v.stopping:
			return false
		}
	}
}

func (v *invalidator) noteWaiting(n notice, change int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.waiting[n] += change; v.waiting[n] == 0 {
		delete(v.waiting, n)
	}
}

// sendForNode repeats a notice that came before the kernel had taken in the node's
// first lookup. A notice for any name in its directory waits for that.
func sendForNode(l *loop, n notice) {
	if _, err := unix.Write(l.device, n.encode()); !errors.Is(err, unix.ENOENT) {
		return
	}
	for _, directory := range l.adapter.core.DirectoriesOf(n.node) {
		l.send(notice{node: directory, name: "."}.encode())
	}
	l.send(n.encode())
}

// sendAside gives a notice a head start. The kernel frees a node's pages in
// whichever call lets go of it last. That should be this one: the notice for its
// name would keep the directory locked meanwhile, for 120 ms a GiB.
func (v *invalidator) sendAside(l *loop, n notice) {
	sent := make(chan struct{})
	v.dropping.Go(func() {
		defer close(sent)
		if v.outwaitReads(l, n) {
			l.send(n.encode())
		}
	})
	select {
	case <-sent:
	case <-time.After(time.Millisecond):
	}
}

// afterNotices runs then once the notices queued so far have been sent.
func (v *invalidator) afterNotices(then func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.drained = append(v.drained, then)
	v.signal()
}

// drainNotices returns once the notices queued so far have been sent.
func (v *invalidator) drainNotices(ctx context.Context) error {
	done := make(chan struct{})
	v.afterNotices(func() { close(done) })
	select {
	case <-done:
		return nil
	case <-v.stopped:
		return errUnmounted
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (v *invalidator) stopNotices() {
	close(v.stopping)
	<-v.stopped
}

func (n notice) encode() []byte {
	inode := fuse.NotifyInvalInodeOut{Ino: uint64(n.node)}
	entry := fuse.NotifyInvalEntryOut{Parent: uint64(n.node), NameLen: uint32(len(n.name))}
	if n.mild {
		const noPages, expireOnly = -1, 1 // Before Linux 6.2 the second is ignored.
		inode.Off, entry.Flags = noPages, expireOnly
	}
	if n.name == "" {
		return notification(fuse.NOTIFY_INVAL_INODE, bytesOf(&inode))
	}
	return notification(fuse.NOTIFY_INVAL_ENTRY, append(bytesOf(&entry), n.name+"\x00"...))
}

func notification(code int32, body []byte) []byte {
	return append(bytesOf(&fuse.OutHeader{Length: outHeaderSize + uint32(len(body)), Status: -code}), body...)
}
