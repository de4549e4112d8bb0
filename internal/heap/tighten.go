package heap

import (
	"context"
	"runtime/debug"
	"sync"
	"time"

	"vouch/internal/clock"
)

const (
	// leastRoom and tightestPercent keep the collector from running all the time.
	leastRoom       = 128 << 20
	tightestPercent = 25
	tightenEvery    = 100 * time.Millisecond
)

var tight struct {
	sync.Mutex
	jobs, usual int
	room        uint64
}

// Tighten keeps the room for garbage as it is now, until ctx ends. A job that holds much would otherwise take twice that.
func Tighten(ctx context.Context) {
	tight.Lock()
	defer tight.Unlock()
	if tight.jobs++; tight.jobs == 1 {
		tight.usual, tight.room = debug.SetGCPercent(usualPercent), max(measure().live, leastRoom)
	}
	go func() {
		for isOn := true; isOn; {
			isOn = clock.Sleep(ctx, tightenEvery)
			tight.Lock()
			if debug.SetGCPercent(tightPercent(measure().live, tight.room)); !isOn {
				if tight.jobs--; tight.jobs == 0 {
					debug.SetGCPercent(tight.usual)
				}
			}
			tight.Unlock()
		}
	}()
}

func tightPercent(live, room uint64) int {
	return int(min(max(100*room/max(live, 1), tightestPercent), usualPercent))
}
