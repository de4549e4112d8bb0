// Package spin has a lock for holds that are shorter than waking a thread.
package spin

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// longest is about what a sleep and its wake-up cost. maxTries ends the wait on a simulated clock too.
const longest, maxTries = 100 * time.Microsecond, 2000

// Mutex lets one waiter keep its processor for a moment, where there are enough of them.
type Mutex struct {
	sync.Mutex
	isAwaited atomic.Bool
}

var hasRoom = runtime.GOMAXPROCS(0) > 2

// LockEagerly is Lock for a caller that an application waits for.
func (m *Mutex) LockEagerly() {
	if !m.TryLock() && !m.keepTrying() {
		m.Lock()
	}
}

func (m *Mutex) keepTrying() bool {
	if !hasRoom || !m.isAwaited.CompareAndSwap(false, true) {
		return false
	}
	defer m.isAwaited.Store(false)
	for tries, began := 0, time.Now(); tries < maxTries && time.Since(began) < longest; tries++ {
		if m.TryLock() {
			return true
		}
	}
	return false
}
