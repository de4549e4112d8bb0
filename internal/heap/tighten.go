package heap

import (
	"runtime/debug"
	"sync"
)

// tightPercent leaves a third of the live heap as room for garbage.
const tightPercent = 33

var tight struct {
	sync.Mutex
	jobs, usual int
}

// Tighten has garbage collected sooner until end, for a job that holds much and would otherwise take twice that.
func Tighten() (end func()) {
	tight.Lock()
	defer tight.Unlock()
	if tight.jobs++; tight.jobs == 1 {
		tight.usual = debug.SetGCPercent(tightPercent)
	}
	return func() {
		tight.Lock()
		defer tight.Unlock()
		if tight.jobs--; tight.jobs == 0 {
			debug.SetGCPercent(tight.usual)
		}
	}
}
