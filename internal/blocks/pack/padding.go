package pack

import "time"

// An fsync that need not record a longer file takes fewer trips to the disk. So a
// quiet lane keeps zeros ahead of its records; after a crash they are a torn tail.
// A busy one shares its fsyncs, and must not write every byte twice.
const (
	padBytes = 1 << 20
	// A lane is quiet after quietRun appends that each came quietGap after the last.
	quietRun = 8
	quietGap = 20 * time.Millisecond
)

var zeros [padBytes]byte

type padding struct {
	end  int64
	run  int
	last time.Time
}

// pad follows each append, whose fsync then covers the zeros too.
func (w *writer) pad(now time.Time) {
	p := &w.padding
	if p.run++; now.Sub(p.last) < quietGap {
		p.run = 0
	}
	if p.last = now; p.run >= quietRun && p.end < w.end {
		p.end = w.end + padBytes
		_, _ = w.file.WriteAt(zeros[:], w.end) // Records need none of it.
	}
}

// unpad ends a pack with its last record. If that fails, it only looks torn.
func (w *writer) unpad() {
	if w.failed == nil && w.padding.end > w.end && w.file.Truncate(w.end) == nil {
		_ = w.file.Sync()
	}
}
