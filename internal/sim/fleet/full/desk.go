package full

import (
	"sync"

	"vouch/internal/sim/workload"
)

// mostApps is how many applications work on one device at once.
const mostApps = 16

// desk runs applications side by side, except that those which use one file go in turn.
// Otherwise one could read another's half-written work, which the checker calls poison.
type desk struct {
	seats   chan struct{}
	working sync.WaitGroup

	mu   sync.Mutex
	last map[document]chan struct{} // Closed when the last application to ask for it has ended.
}

type document struct {
	folder int
	stem   string
}

func newDesk() *desk {
	return &desk{seats: make(chan struct{}, mostApps), last: map[document]chan struct{}{}}
}

// run does work on up to two files, after all earlier work on them. It does not wait.
func (d *desk) run(folder int, name, other string, work func()) {
	documents, done := [2]document{{folder, workload.Stem(name)}, {folder, workload.Stem(other)}}, make(chan struct{})
	d.mu.Lock()
	earlier := [2]chan struct{}{d.last[documents[0]], d.last[documents[1]]}
	d.last[documents[0]], d.last[documents[1]] = done, done
	d.mu.Unlock()
	d.working.Go(func() {
		for _, ended := range earlier {
			if ended != nil {
				<-ended
			}
		}
		d.seats <- struct{}{}
		work()
		<-d.seats
		close(done)
		d.mu.Lock()
		defer d.mu.Unlock()
		for _, doc := range documents {
			if d.last[doc] == done {
				delete(d.last, doc)
			}
		}
	})
}

// clear waits until no application is running.
func (d *desk) clear() { d.working.Wait() }
