package content

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/store/record"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/testbed/known"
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

// flipBits flips different bits of one page.
func (r *rig) flipBits(name string, page, length, count int, random *rand.Rand) {
	for _, at := range random.Perm(length)[:count] {
		_, err := r.medium.Damage(faultdisk.Damage{Rot: faultdisk.FlipBit, Name: name, Offset: int64(page*pageSize + at)})
		require.NoError(r.t, err)
	}
}

func TestTwoFlippedBitsInEachOfSomePagesAreMended(t *testing.T) {
	for seed := range uint64(20) {
		r, random := newRig(t, seed), rand.New(rand.NewPCG(seed, 0))
		size := pageSize + 2 + random.IntN(6*pageSize)
		want := r.data(size)
		v := r.seal(r.create(want))
		for page := range int(record.PageCount(int64(size))) {
			r.flipBits(Path(v.ID()), page, min(pageSize, size-page*pageSize), 2-page%2*random.IntN(3), random)
		}
		r.offline = true
		r.requireReads(want, v)
	}
}

func TestFlippedBitsInAnEditAreMendedBeforeItIsApplied(t *testing.T) {
	for count := 1; count <= 2; count++ {
		r := newRig(t, 1)
		want, patch := r.data(2*smallFile), r.data(pageSize)
		v := r.seal(r.edit(r.stored(want), patch, pageSize))
		copy(want[pageSize:], patch)
		require.False(t, v.isFlat())
		r.flipBits(v.side(record.SideA).name, 1, pageSize, count, rand.New(rand.NewPCG(1, 0)))
		r.offline = true
		r.requireReads(want, v)
		sent, err := v.Block(r.ctx, 0)
		require.NoError(t, err)
		require.Equal(t, want, sent)
		r.apply(v)
		r.requireReads(want, v)
		require.NotEmpty(t, r.quarantined(), "the damage is kept, and reported")
	}
}

func TestTwoFlippedBitsInAFileOfOnePageAreMended(t *testing.T) {
	for seed, size := range []int{2, 100, pageSize} {
		r := newRig(t, 1)
		want := r.data(size)
		v := r.seal(r.create(want))
		r.flipBits(Path(v.ID()), 0, size, 2, rand.New(rand.NewPCG(uint64(seed), 0)))
		r.offline = true
		r.requireReads(want, v)
		require.NotEmpty(t, r.quarantined(), "the damage is kept, and reported")
	}
}

func TestAFileOfOnePageIsCheckedByItsHashThoughItHasASum(t *testing.T) {
	r := newRig(t, 1)
	withItsSum := func(data []byte) []byte { return binary.LittleEndian.AppendUint32(data, record.Sum(data)) } // All such have one sum.
	v := r.seal(r.create(withItsSum(r.data(100))))
	file, err := r.cfg.Disk.OpenFile(Path(v.ID()), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(withItsSum(r.data(100)), 0)
	require.NoError(t, errors.Join(err, file.Close()))
	r.offline = true
	_, err = v.ReadAt(r.ctx, make([]byte, 104), 0)
	require.ErrorIs(t, err, ErrUnavailable)
}

func TestThreeFlippedBitsInAPageAreMended(t *testing.T) {
	r := newRig(t, 1)
	v := r.seal(r.create(r.data(2 * pageSize)))
	r.flipBits(Path(v.ID()), 0, pageSize, 3, rand.New(rand.NewPCG(1, 0)))
	r.offline = true
	_, err := v.Block(r.ctx, 0)
	known.Fails(t, ErrUnavailable.Error(), err)
}
