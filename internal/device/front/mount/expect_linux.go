package mount

import (
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/device/vfs"
)

// expectPatience bounds the wait for a directory that a call has locked, which may be waiting for the update itself.
const expectPatience = 250 * time.Millisecond

// expectations are the changes that the kernel is told of beforehand. The invalidator's lock guards them.
type expectations struct {
	loop     *loop // Nil while no notices can be sent.
	expected map[vfs.Node]int
	overdue  map[vfs.Node]int // Warnings that are still waiting for its lock. No update waits for another about it meanwhile.
	unheard  atomic.Int32     // Updates that showed before the kernel had heard of them, until it has heard of all since too.
}

// Expect implements vfs.Kernel.
func (v *invalidator) Expect(changes []vfs.Cached) (done func()) {
	v.mu.Lock()
	l := v.loop
	if len(v.overdue) > 0 {
		changes = slices.DeleteFunc(slices.Clone(changes), func(c vfs.Cached) bool { return v.overdue[c.Node] > 0 })
	}
	if l == nil || len(changes) == 0 {
		v.mu.Unlock()
		return func() {}
	}
	v.countExpected(changes, 1)
	sent, patience := make(chan struct{}), time.NewTimer(expectPatience)
	var latest atomic.Uint64
	v.dropping.Go(func() {
		defer close(sent)
		warn(changes, func(n notice) {
			latest.Store(uint64(n.node))
			l.send(n.encode())
			patience.Reset(expectPatience)
		})
	})
	v.mu.Unlock()
	select {
	case <-sent:
	case <-patience.C:
		locked := vfs.Node(latest.Load())
		v.countOverdue(locked, 1)
		v.unheard.Add(1)
		go func() {
			<-sent
			v.countOverdue(locked, -1)
			v.afterNotices(func() { v.unheard.Add(-1) })
		}()
	}
	return func() {
		v.afterNotices(func() {
			v.mu.Lock()
			defer v.mu.Unlock()
			v.countExpected(changes, -1)
		})
	}
}

// warn drops a file's name, since an answer already on its way would renew one that had only expired.
// It only expires a directory's, so that a working directory keeps its path.
func warn(changes []vfs.Cached, send func(notice)) {
	var directories []vfs.Node
	for _, change := range changes {
		if send(notice{node: change.Node, name: change.Name, mild: !change.IsFile}); change.Name != "" {
			directories = append(directories, change.Node)
		}
	}
	slices.Sort(directories)
	for _, directory := range slices.Compact(directories) {
		send(notice{node: directory})
	}
}

func (v *invalidator) countExpected(changes []vfs.Cached, by int) {
	for _, change := range changes {
		if v.expected[change.Node] += by; v.expected[change.Node] == 0 {
			delete(v.expected, change.Node)
		}
	}
}

func (v *invalidator) countOverdue(node vfs.Node, by int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.overdue[node] += by; v.overdue[node] == 0 {
		delete(v.overdue, node)
	}
}

func (v *invalidator) sendThrough(l *loop) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.loop = l
}

// isExpected reports whether an answer about a node, or a name in it, must not be cached. Ask before asking the core.
func (v *invalidator) isExpected(node uint64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return isAlias(node) || v.expected[vfs.Node(node)] > 0
}
