package rpc

import (
	"sync"
	"time"
)

// slotTime is how early a step may run, so that one timer and one goroutine serve all
// connections that are due together. Waking a thread for each costs more than its step.
const slotTime = 10 * time.Millisecond

// step returns the wait until it runs again, or zero to end. It must not block.
type step func() time.Duration

var slots = struct {
	sync.Mutex
	due map[time.Duration][]step // By sinceStart.
}{due: map[time.Duration][]step{}}

// repeat runs s after wait, and then as it says.
func repeat(wait time.Duration, s step) {
	now := sinceStart()
	at := now + wait
	if wait >= 10*slotTime {
		at = at.Truncate(slotTime)
	}
	slots.Lock()
	defer slots.Unlock()
	if slots.due[at] == nil {
		time.AfterFunc(at-now, func() { runSlot(at) })
	}
	slots.due[at] = append(slots.due[at], s)
}

func runSlot(at time.Duration) {
	slots.Lock()
	steps := slots.due[at]
	delete(slots.due, at)
	slots.Unlock()
	for _, s := range steps {
		if wait := s(); wait > 0 {
			repeat(wait, s)
		}
	}
}
