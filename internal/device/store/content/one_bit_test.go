package content

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
)

func TestOneFlippedBitInAnOnlyCopyIsMended(t *testing.T) {
	for seed, size := range []int{1, 100, pageSize, pageSize + 1, smallFile, 2*smallFile + 5, blockSize + 7} {
		r, random := newRig(t, uint64(seed)), rand.New(rand.NewPCG(uint64(seed), 0))
		want := r.data(size)
		v := r.seal(r.create(want))
		for page := 0; page < size; page += pageSize * (1 + random.IntN(200)) {
			_, err := r.medium.Damage(faultdisk.Damage{Rot: faultdisk.FlipBit, Name: Path(v.ID()), Offset: int64(page + random.IntN(min(pageSize, size-page)))})
			require.NoError(t, err)
		}
		r.offline = true
		got := make([]byte, size)
		_, err := v.ReadAt(r.ctx, got, 0)
		require.NoError(t, err, size)
		require.Equal(t, want, got)
		require.NotEmpty(t, r.quarantined(), "the damage is kept, and reported")

		r.flip(Path(v.ID()), 0)
		_, err = v.ReadAt(r.ctx, got, 0)
		require.ErrorIs(t, err, ErrUnavailable, "more bits in one page")
	}
}
