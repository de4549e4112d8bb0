package check

import (
	"time"

	"vouch/internal/sim/workload"
)

// LargeFile is the fate of a file that a large_file event made, timed from its first byte.
type LargeFile struct {
	Started Time
	Size    int64
	// ToAll waits for every member that stayed one. ToSound leaves out those that were away, cut off or slowed meanwhile.
	ToAll, ToSound time.Duration
}

// noteWhole notes when one more member had all of a revision.
func (q *inquiry) noteWhole(e *entry, device int32, at Time, away bool) {
	e.lastOfAll = max(e.lastOfAll, at)
	if away || e.save == nil {
		return
	}
	for _, slowed := range q.Slowed[device] {
		if slowed.From <= at && e.save.Started <= slowed.To {
			return
		}
	}
	e.lastSound = max(e.lastSound, at)
}

func (q *inquiry) timeLargeFiles() {
	for i := range q.folder.Saves {
		save := &q.folder.Saves[i]
		if !workload.IsLargeFile(save.Name) {
			continue
		}
		file := LargeFile{Started: save.Started, Size: save.Size, ToAll: Infinite, ToSound: Infinite}
		if at := q.landed[i]; at >= 0 && q.entries[at].last != Never {
			e := &q.entries[at]
			file.ToAll, file.ToSound = max(e.lastOfAll, e.committed).Sub(save.Started), max(e.lastSound, e.committed).Sub(save.Started)
		}
		q.LargeFiles = append(q.LargeFiles, file)
	}
}
