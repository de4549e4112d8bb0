package process

import (
	"time"

	"vouch/internal/device/rules/habits"
)

// nameLasts is less time than a program needs to become a server that has a client.
const nameLasts = 10 * time.Millisecond

// otherCallers has the threads that were lately found not to be Samba's, each in the place for its id.
type otherCallers [remembered]struct {
	thread uint32
	seen   time.Time
}

// IsSamba goes by a thread's name, which needs no rights.
func (t *Table) IsSamba(thread uint32) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := &t.otherCallers[thread%remembered]
	if last.thread == thread && time.Since(last.seen) < nameLasts {
		return false
	}
	if stat, _ := t.stat(thread); habits.IsSamba(stat.name) {
		return true
	}
	last.thread, last.seen = thread, time.Now()
	return false
}
