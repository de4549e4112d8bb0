package heap

import (
	"context"
	"runtime"
	"runtime/debug"
	"time"
)

const (
	// busyRoom is the least garbage between collections during a busy spell.
	busyRoom = 64 << 20
	// busyGap is the longest time between two collections that makes a spell busy.
	busyGap = 250 * time.Millisecond
	// A spell ends once less than calmBytes are allocated in that time.
	calm      = 2 * time.Second
	calmBytes = 4 << 20

	usualPercent = 100
)

// FitClient suits a program with a small heap, until ctx ends. Go would collect it dozens
// of times a second under load, and during its start. This gives it room for as long as
// that lasts, then returns the memory.
func FitClient(ctx context.Context) {
	runtime.MemProfileRate = 0                  // A client serves no profiles.
	debug.SetGCPercent(percentFor(0, busyRoom)) // The start does not wait for a goroutine.
	go relaxWhenBusy(ctx)
	go TrimWhenQuiet(ctx)
}

func relaxWhenBusy(ctx context.Context) {
	relax(ctx)
	for last := time.Now(); ; last = time.Now() {
		select {
		case <-ctx.Done():
			return
		case <-nextCollection():
		}
		if time.Since(last) < busyGap {
			relax(ctx)
		}
	}
}

func nextCollection() <-chan struct{} {
	collected := make(chan struct{})
	runtime.AddCleanup(new([64]byte), func(c chan struct{}) { close(c) }, collected)
	return collected
}

// relax looks again after every collection: a percentage chosen for a small heap
// would multiply a large one.
func relax(ctx context.Context) {
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(usualPercent)
	checks := time.NewTicker(calm)
	defer checks.Stop()
	for before := measure(); ; {
		collected := nextCollection()
		debug.SetGCPercent(percentFor(measure().live, busyRoom))
		select {
		case <-ctx.Done():
			return
		case <-collected:
		case <-checks.C:
			now := measure()
			if now.allocated-before.allocated < calmBytes {
				return
			}
			before = now
		}
	}
}

// percentFor is the GOGC that leaves room above the live heap. It is capped
// because the live heap may grow a lot before the next look.
func percentFor(live, room uint64) int {
	const highest = 400
	return int(min(max(room*100/max(live, 1), usualPercent), highest))
}
