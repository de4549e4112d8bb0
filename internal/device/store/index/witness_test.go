package index_test

import (
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/store/index"
	"vouch/internal/sim/faultdisk"
)

func (r *rig) size(name string) int64 {
	info, err := r.fs.Lstat(name)
	require.NoError(r.t, err)
	return info.Size()
}

// The power goes at each step of the next sync, or before it.
func TestRotInTheLastSyncedChangeNeverPassesForATornTail(t *testing.T) {
	mended := 0
	for seed := range uint64(200) {
		r := newRig(t, seed)
		for range 3 + seed%2 {
			r.changeAndSync(1)
		}
		allowed, end := []map[string]string{maps.Clone(r.model)}, r.size("index/main")
		if point := int(seed % 7); point > 0 {
			r.disk.CutPowerAfter(point)
			r.change()
			allowed = append(allowed, r.model)
			_ = r.Sync()
		}
		require.NoError(t, r.disk.CutPower())
		_, err := r.disk.Damage(faultdisk.Damage{Rot: faultdisk.FlipBit, Name: "index/main", Offset: end - 1})
		require.NoError(t, err)
		if r.open() == index.Sound {
			r.model, mended = r.contents(), mended+1
			require.True(t, slices.ContainsFunc(allowed, func(m map[string]string) bool { return maps.Equal(m, r.model) }), "seed %d", seed)
			r.changeAndSync(1)
			r.requireSoundAfterCut()
		}
	}
	require.Positive(t, mended)
}

// A header can reach the disk before its next sync, and so can the anchor.
func TestTheWitnessMendsRotThatItsHeaderExposes(t *testing.T) {
	r := newRig(t, 1)
	for range 4 {
		r.changeAndSync(1)
	}
	end := r.size("index/main")
	witness, err := r.fs.OpenFile("index.witness", os.O_WRONLY, 0)
	require.NoError(t, err)
	require.NoError(t, witness.Sync())
	require.NoError(t, r.disk.CutPower())
	require.NoError(t, r.disk.Destroy("index/spare"))
	_, err = r.disk.Damage(faultdisk.Damage{Rot: faultdisk.FlipBit, Name: "index/main", Offset: end - 1})
	require.NoError(t, err)
	r.requireSoundAfterCut()
}

func TestTheWitnessLendsNoChangeToAnotherRun(t *testing.T) {
	r := newRig(t, 1)
	r.changeAndSync(1)
	start, then := r.backUp(), maps.Clone(r.model)
	for range 4 {
		r.changeAndSync(1)
	}
	witness, err := r.disk.Snapshot("index.witness")
	require.NoError(t, err)
	r.disk.Kill()
	require.NoError(t, r.disk.Restore(start))
	require.NoError(t, r.disk.Destroy("index.witness"))
	require.Equal(t, index.Sound, r.open())
	r.model = then
	r.changeAndSync(2)
	require.NoError(t, r.Close())
	require.NoError(t, r.disk.Restore(witness))
	_, err = r.disk.Damage(faultdisk.Damage{Rot: faultdisk.FlipBit, Name: "index.witness", Offset: 0})
	require.NoError(t, err)
	r.requireSoundAfterCut()
}

func TestARewriteLeavesNoChangesInTheWitness(t *testing.T) {
	r := newRig(t, 1)
	r.changeAndSync(1)
	bare := r.size("index.witness")
	r.changeAndSync(1)
	require.Greater(t, r.size("index.witness"), bare)
	require.NoError(t, r.Rewrite())
	require.Equal(t, bare, r.size("index.witness"))
}
