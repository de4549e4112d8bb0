package pack

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
)

// putSpaced returns the blocks, and how far the last one's pack runs past its records.
func (r *rig) putSpaced(count int, gap time.Duration) (blocks []Block, tail func() int64) {
	for range count {
		r.date = r.date.Add(gap)
		blocks = append(blocks, r.put(r.block(100+r.random.IntN(400), 1))...)
	}
	w := r.lanes[smallLane].active
	return blocks, func() int64 {
		info, err := r.fs.Lstat(w.id.path())
		require.NoError(r.t, err)
		return info.Size() - w.end
	}
}

func TestOnlyAQuietLaneIsPaddedAndOnlyWhileOpen(t *testing.T) {
	r := newRig(t, 1)
	_, tail := r.putSpaced(2*disk.QuietRun, disk.QuietGap/2)
	require.Zero(t, tail())
	_, tail = r.putSpaced(2*disk.QuietRun, disk.QuietGap)
	require.Positive(t, tail())
	r.stopWriting(r.lanes[smallLane].active.id)
	require.Zero(t, tail())
}

func TestPaddingIsNeitherLossNorRotAfterAPowerCut(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(t, seed)
		blocks, _ := r.putSpaced(disk.QuietRun+r.random.IntN(150), disk.QuietGap)
		mark := r.Mark()
		r.crash(r.disk.CutPower)
		reached, err := r.Reaches(mark)
		require.NoError(t, err)
		require.True(t, reached)
		r.scrubAll()
		require.Zero(t, r.Usage().RotFound)
		r.reclaim()
		r.rebuild()
		r.requireHeld(blocks...)
	}
}
