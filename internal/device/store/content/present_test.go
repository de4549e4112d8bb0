package content

import (
	"encoding/binary"
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/store/record"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/testbed/known"
)

// summingAsZeros returns pages that each end with their own plain CRC-32C.
func (r *rig) summingAsZeros(size int) []byte {
	data := r.data(size)
	for i := range size / pageSize {
		page := record.PageOf(data, i)
		binary.LittleEndian.PutUint32(page[pageSize-4:], ^record.ExtendSum(^uint32(0), page[:pageSize-4]))
	}
	require.True(r.t, record.SumPages(data).Match(0, make([]byte, size)))
	return data
}

func TestAnAbsentBlockIsNotReadAsZerosThoughItsSumsMatchThem(t *testing.T) {
	for name, lose := range map[string]func(*rig, *Version){
		"evicted": func(r *rig, v *Version) {
			require.NoError(r.t, v.Evict())
			require.NoError(r.t, v.checkBlock(r.ctx, 1))
		},
		"its file was deleted": func(r *rig, v *Version) {
			v.body.file.close()
			require.NoError(r.t, r.fs.Remove(Path(v.body.id)))
			require.NoError(r.t, v.checkBlock(r.ctx, 1))
		},
		"its file was cut short": func(r *rig, v *Version) {
			file, err := v.body.file.open(0)
			require.NoError(r.t, err)
			require.NoError(r.t, file.Truncate(pageSize))
			require.NoError(r.t, v.checkBlock(r.ctx, 1))
		},
		"evicted beneath an edit": func(r *rig, v *Version) {
			require.NoError(r.t, v.Evict())
			next := r.seal(r.edit(v, r.data(blockSize), blockSize))
			defer next.Close()
			r.apply(next)
		},
		"set aside for its reader while absent": func(r *rig, v *Version) {
			require.NoError(r.t, v.Evict())
			require.NoError(r.t, v.checkBlock(r.ctx, 1))
			next := r.seal(r.edit(v, r.data(blockSize), 0))
			defer next.Close()
			r.apply(next)
			require.NoError(r.t, next.Check(r.ctx, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			data := r.summingAsZeros(2 * blockSize)
			clear(data[:pageSize]) // Reading it has the block hashed.
			v := r.stored(data)
			defer v.Close()
			r.requireReads(data, v)
			lose(r, v)

			r.offline = true
			_, err := v.ReadAt(r.ctx, make([]byte, pageSize), 5*pageSize)
			require.ErrorIs(t, err, ErrUnavailable)
			r.fetches()
			r.offline = false
			r.requireReads(data, v)
		})
	}
}

func TestAHalfMovedEditIsNotReadAsZerosThoughItsSumsMatchThem(t *testing.T) {
	r := newRig(t, 1)
	edit := r.summingAsZeros(3 * blockSize)
	clear(edit[2*blockSize+pageSize:])
	base := r.stored(r.summingAsZeros(3 * blockSize))
	v := r.seal(r.edit(base, edit, 0))
	base.Close()
	r.crowd(blockSize)
	r.medium.Fail(faultdisk.Failure{Calls: faultdisk.Writes, Under: bodiesDir, Err: syscall.ENOSPC, Skip: 8})
	_, err := v.Apply()
	require.ErrorIs(t, err, syscall.ENOSPC)
	r.requireReads(edit, v)
}

func TestADraftsZeroedPageIsRefusedThoughItsSumMatches(t *testing.T) {
	r := newRig(t, 1)
	d := r.create(r.summingAsZeros(smallFile))
	require.NoError(t, d.Sync())
	file, err := d.v.sides[0].open(0)
	require.NoError(t, err)
	require.NoError(t, file.PunchHole(0, pageSize))
	var fault error
	page := make([]byte, pageSize)
	if _, err := d.ReadAt(r.ctx, page, 0); err == nil && isZero(page) {
		fault = errors.New("it read as zeros")
	}
	known.Fails(t, "it read as zeros", fault)
}
