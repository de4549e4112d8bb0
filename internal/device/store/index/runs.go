package index

import "slices"

// A whole device that is restored from a backup goes on from an earlier position, in the
// same lineage. An index from the history that it left may be further on than its witness,
// and yet lack its changes. So the map lists the runs that changed it, and the witness names the last.

// runsKey holds their ids, oldest first. It is the one key that callers must leave alone.
var runsKey = []byte("\xffruns")

const (
	runBytes = 8
	// maxRuns allows for a witness that lags, since a failure to write it is ignored.
	maxRuns = 32
)

func (t *table) runs() (runs []uint64) {
	for id := range slices.Chunk(t.get(runsKey), runBytes) {
		runs = append(runs, order.Uint64(id))
	}
	return runs
}

// lastRun is zero until this version has changed the map.
func (t *table) lastRun() uint64 {
	if runs := t.runs(); len(runs) > 0 {
		return runs[len(runs)-1]
	}
	return 0
}

// follows reports whether the image has all the changes up to a stamp.
func (im *image) follows(seen stamp) bool {
	return im.stamp.lineage == seen.lineage && im.stamp.position >= seen.position &&
		(seen.run == 0 || slices.Contains(im.table.runs(), seen.run))
}

// noteRun joins a run's first change, so that a run with none needs no room on the disk.
func (x *Index) noteRun() {
	earlier := x.Get(runsKey)
	earlier = earlier[max(0, len(earlier)-(maxRuns-1)*runBytes):]
	x.Put(runsKey, order.AppendUint64(slices.Clone(earlier), x.run))
}
