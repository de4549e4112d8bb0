package anchor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/store/index"
	"vouch/internal/sim/faultdisk"
)

func at(order uint64) Reached { return func() (index.Testimony, uint64) { return "told", order } }

func TestAStartFindsTheLastNoteUnlessItIsDamagedOrHasNoLink(t *testing.T) {
	for seed := range uint64(20) {
		medium := faultdisk.New(faultdisk.Memory(), seed)
		require.NoError(t, medium.Boot().Mkdir("store", 0o700))
		start := func(want Position) *Anchor {
			a, err := Open(medium.Boot())
			require.NoError(t, err)
			require.Equal(t, want, a.Found)
			return a
		}
		start("").Note(at(1))
		a := start("")
		a.Advance(true, at(2))
		a.Note(at(30))
		calls := medium.Ops()
		a.Note(at(400))
		require.Equal(t, calls+1, medium.Ops())

		start("told.400").Advance(false, at(400))
		files, err := medium.Files("store")
		require.NoError(t, err)
		require.Empty(t, files, "the link has caught up")

		start("told.400").Note(at(500))
		_, err = medium.Damage(faultdisk.Damage{Rot: faultdisk.FlipBit, Name: noteName, Offset: faultdisk.Anywhere})
		require.NoError(t, err)
		start("told.400").Note(at(600))
		require.NoError(t, medium.Destroy(Name))
		start("")
	}
}

func TestADiskWithNoRoomForTheNoteMovesTheLink(t *testing.T) {
	medium := faultdisk.New(faultdisk.Memory(), 1)
	fsys := medium.Boot()
	require.NoError(t, fsys.Mkdir("store", 0o700))
	a, err := Open(fsys)
	require.NoError(t, err)
	a.Advance(true, at(1))
	medium.Fail(faultdisk.Failure{Calls: faultdisk.Writes})
	a.Note(at(2))
	target, err := fsys.Readlink(Name)
	require.NoError(t, err)
	require.Equal(t, "told.2", target)
}
