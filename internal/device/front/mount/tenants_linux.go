package mount

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"vouch/internal/device/front/process"
	"vouch/internal/device/rules/filelock"
	"vouch/internal/device/vfs"
)

// The kernel tells of the end of most locks. It does not if a process closes a read-only descriptor that lives on in a child
// or a mapping, or if the lock is from an earlier connection. Whoever wants such a lock has its holder looked for.

// holderPoll is how often that is done for one who waits.
const holderPoll = 200 * time.Millisecond

// tenancy is an owner's use of a handle for locks.
type tenancy struct {
	file    process.File
	process uint32
	opener  process.Opener
	isOver  func(rival int) bool // Nil if the kernel will say. It takes the opener that wants the lock.
	bequest string               // Its name, if it is from another connection.
	rebuilt vfs.Lineage          // As in vfs.Attr.
}

func (t tenancy) hasDeserted(int) bool {
	has, sure := process.HasOpen(t.process, t.file)
	return sure && !has
}

// noteTenant runs before a request is decided, while its thread waits.
func (l *loop) noteTenant(wanted filelock.Lock, thread uint32, unflushed bool) {
	mayDesert := unflushed && !wanted.Owner.Flock
	if wanted.Mode == filelock.None || !mayDesert && !wanted.IsWhole() {
		return
	}
	var t tenancy
	if l.withLocks(func() { t = l.locks.tenants[wanted.Handle][wanted.Owner] }); t.process == wanted.Process { // A later process may get the same owner.
		return
	}
	attr, err := l.adapter.core.GetAttr(vfs.Node(wanted.Node))
	if err != nil {
		return
	}
	t = tenancy{process: wanted.Process, file: process.File{Device: l.locks.device, Inode: attr.Inode}, rebuilt: attr.Rebuilt}
	t.opener = process.OpenerOf(l.adapter.untraced.openerOf(wanted))
	if session, _ := unix.Getsid(int(wanted.Process)); session != t.opener.Session { // The opener has ended, or the taker has left it.
		t.opener = process.OpenerOf(int(wanted.Process))
	}
	if mayDesert && process.LockKindOf(thread) == process.ProcessLock {
		t.isOver = t.hasDeserted
	}
	l.withLocks(func() { l.locks.addTenant(wanted, t) })
}

func (s *locks) addTenant(of filelock.Lock, t tenancy) {
	if s.tenants[of.Handle] == nil {
		s.tenants[of.Handle] = map[filelock.Owner]tenancy{}
	}
	s.tenants[of.Handle][of.Owner] = t
}

// dropDeserted ends those of a file's locks whose holders have gone without a word.
func (l *loop) dropDeserted(wanted filelock.Lock) {
	file, rival := wanted.File, l.adapter.untraced.openerOf(wanted)
	type suspect struct {
		filelock.Lock
		isOver func(int) bool
	}
	var suspects []suspect
	l.withLocks(func() {
		for _, held := range l.locks.table.Held(file) {
			if t := l.locks.tenants[held.Handle][held.Owner]; t.isOver != nil {
				suspects = append(suspects, suspect{held, t.isOver})
			}
		}
	})
	for _, gone := range slices.DeleteFunc(suspects, func(s suspect) bool { return !s.isOver(rival) }) {
		l.withLocks(func() {
			l.locks.table.Drop(file, func(held filelock.Lock) bool { return held == gone.Lock })
		})
	}
}

// watchHolders returns once a request is answered.
func (l *loop) watchHolders(request uint64, wanted filelock.Lock) {
	for waits := true; ; l.dropDeserted(wanted) {
		if l.withLocks(func() { _, waits = l.locks.patient[request] }); !waits {
			return
		}
		select {
		case <-time.After(holderPoll):
		case <-l.ended:
			return
		}
	}
}
