package finished

import "time"

// Fsyncs are those that programs asked for in one save, each after some change.
type Fsyncs struct {
	count int
	last  time.Time
}

// Note takes an fsync. One that repeats the last has no change before it.
func (f *Fsyncs) Note(repeats bool, now time.Time) {
	if !repeats || f.count == 0 {
		f.count++
	}
	f.last = now
}

// EndAt reports whether "fsync and close" was one deliberate step. A program that syncs
// as it goes, or sits on a synced file, also closes it when an error or Ctrl-C unwinds it.
func (f Fsyncs) EndAt(closed time.Time) bool { return f.count == 1 && closed.Sub(f.last) < time.Second }
