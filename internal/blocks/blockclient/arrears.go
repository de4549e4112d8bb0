package blockclient

import (
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/rpc"
)

// arrears is calls that one server has yet to answer, oldest first. It keeps no history:
// a server is as far behind as the oldest of them, and has caught up once that is answered.
type arrears struct {
	mu      sync.Mutex
	calls   []arrear
	watched bool
}

type arrear struct {
	since    time.Time
	link     *rpc.Client
	answered *atomic.Bool
}

func (a *arrears) add(link *rpc.Client, answered *atomic.Bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.calls = append(a.open(), arrear{time.Now(), link, answered}); !a.watched {
		a.watched = true
		time.AfterFunc(callTimeout, a.expire)
	}
}

// open needs mu.
func (a *arrears) open() []arrear {
	for len(a.calls) > 0 && a.calls[0].answered.Load() {
		a.calls = a.calls[1:]
	}
	return a.calls
}

func (a *arrears) age() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if calls := a.open(); len(calls) > 0 {
		return time.Since(calls[0].since)
	}
	return 0
}

// expire ends the connection of each call that has had its time, which also frees what is queued behind it.
func (a *arrears) expire() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for ; len(a.open()) > 0; a.calls = a.calls[1:] {
		if left := callTimeout - time.Since(a.calls[0].since); left > 0 {
			time.AfterFunc(left, a.expire)
			return
		}
		if conn := a.calls[0].link.Connected(); conn != nil {
			conn.Close()
		}
	}
	a.watched = false
}
