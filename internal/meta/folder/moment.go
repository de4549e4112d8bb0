package folder

import (
	"sort"
	"time"

	"vouch/internal/meta/formats"
	"vouch/internal/wire"
)

// Times of commit grow along a log, unless the servers' clocks have gone back. A clock has then shown some moments twice.

// peakOf is the latest time of any revision up to an entry, and so does grow.
func peakOf(entry *wire.LogEntry) int64 { return max(entry.PeakNs, entry.Revision.TimeNs) }

// lastBy returns the position before the first revision that is dated after a time.
func (v view) lastBy(timeNs int64) uint64 {
	state := v.state()
	first := state.Expired.Seq
	return first + uint64(sort.Search(int(state.Head.Seq-first), func(i int) bool { return peakOf(v.entry(first+uint64(i)+1)) > timeNs }))
}

// peak notes a clock that has gone back since the folder's last revision, and returns the PeakNs of its next.
func (w *writer) peak() int64 {
	if w.format < formats.Peaks || max(w.folder.PeakNs, w.folder.Head.TimeNs) <= w.timeNs {
		return 0
	}
	w.folder.PeakNs = max(w.folder.PeakNs, w.folder.Head.TimeNs)
	return w.folder.PeakNs
}

// passing is the longest that a commit may take from reading the clock to its place in the log. More than that is a clock that has gone back.
const passing = int64(2 * time.Second)

func (w *writer) keepTimeRising() {
	if last := w.folder.Head.GetTimeNs(); w.format >= formats.RisingTimes && last > w.timeNs && last-w.timeNs <= passing {
		w.timeNs = last
	}
}
