package process

import (
	"time"

	"vouch/internal/device/rules/finished"
)

// A program that is making a call is running. If it has handled many files in the last moments, and was the same
// program at each look, another look would tell nothing new. How it ends is always read afresh.
const (
	// routineCalls is how many must follow one another, each within routineGap.
	routineCalls = 16
	routineGap   = 20 * time.Millisecond
	// routineLasts is how long one look serves: long enough for several writers to take turns.
	routineLasts = 10 * time.Millisecond
)

// routine is what a process was like throughout its last run of calls.
type routine struct {
	status         finished.Status // It has every handler that was seen.
	image          uint64
	calls          int
	called, looked time.Time
}

// note takes each look at a process. One that may not be traced has no image, and a fork is about to get another.
func (r *routine) note(status finished.Status, image uint64, now time.Time) {
	if status.State != finished.Running || status.Forked || image == 0 {
		*r = routine{}
		return
	}
	if image != r.image {
		*r = routine{image: image}
	}
	status.Catches |= r.status.Catches
	r.status, r.looked = status, now
}

// call reports whether the last look serves for one.
func (r *routine) call(now time.Time) bool {
	if now.Sub(r.called) > routineGap {
		r.calls = 0
	}
	r.calls, r.called = r.calls+1, now
	return r.calls > routineCalls && now.Sub(r.looked) < routineLasts
}

// Routine leaves out shells, which become other programs and move their descriptors about.
func (w *watch) Routine() (finished.Status, bool) {
	w.table.mu.Lock()
	defer w.table.mu.Unlock()
	if !w.routine.call(time.Now()) || w.command.IsShell() || w.isVague {
		return finished.Status{}, false
	}
	status := w.named(w.routine.status)
	status.Busy = true
	return status, true
}
