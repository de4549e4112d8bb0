package mount

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"vouch/internal/device/front/process"
	"vouch/internal/device/rules/filelock"
	"vouch/internal/device/vfs"
)

// untraced is what requests tell of the programs whose calls and descriptors /proc may not show.
type untraced struct {
	processes *lru.Cache[vfs.Process, bool]
	owners    *lru.Cache[vfs.Process, uint64] // Of its own fcntl locks, as its last FLUSH said.
	openers   sync.Map                        // From vfs.Handle to vfs.Process.
}

func newUntraced() *untraced {
	const remembered = 1024
	u := &untraced{}
	u.processes, _ = lru.New[vfs.Process, bool](remembered) // Cannot fail: the size is positive.
	u.owners, _ = lru.New[vfs.Process, uint64](remembered)
	return u
}

// opens reports whether the opener is such a program.
func (u *untraced) opens(p vfs.Process, thread uint32, handle vfs.Handle) bool {
	is, known := u.processes.Get(p)
	if !known {
		is = !process.IsTraceable(thread)
		u.processes.Add(p, is)
	}
	if is {
		u.openers.Store(handle, p)
	}
	return is
}

// openerOf falls back on the lock's taker, whose session is then what matters.
func (u *untraced) openerOf(l filelock.Lock) int {
	if p, known := u.openers.Load(vfs.Handle(l.Handle)); known {
		return int(p.(vfs.Process))
	}
	return int(l.Process)
}

// isOfProcess runs while the thread that wants an fcntl lock waits.
func (u *untraced) isOfProcess(l filelock.Lock, thread uint32) bool {
	owner, known := u.owners.Get(vfs.Process(l.Process))
	return known && owner == l.Owner.ID || process.LockKindOf(thread) == process.ProcessLock
}
