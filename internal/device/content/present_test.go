package content

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/record"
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
