package index_test

import (
	"encoding/binary"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"vouch/internal/device/store/index"
)

var copies = []string{"index/main", "index/spare"}

// swapVersion rewrites a copy's header, unless the version is zero, and returns the one that it had.
func (r *rig) swapVersion(name string, version uint32) (old uint32) {
	const versionAt, headerEnd = 13, 41
	file, err := r.fs.OpenFile(name, os.O_RDWR, 0)
	require.NoError(r.t, err)
	defer file.Close()
	header := make([]byte, headerEnd)
	_, err = file.ReadAt(header, 0)
	require.NoError(r.t, err)
	if old = binary.LittleEndian.Uint32(header[versionAt:]); version != 0 {
		binary.LittleEndian.PutUint32(header[versionAt:], version)
		binary.LittleEndian.PutUint64(header, xxh3.HashSeed(header[8:], 0))
		_, err = file.WriteAt(header, 0)
		require.NoError(r.t, err)
	}
	return old
}

func TestAnIndexOfVersionOneTakesNoChangeUnderThatVersion(t *testing.T) {
	r := newRig(t, 1)
	r.changeAndSync(3)
	r.changeAndSync(3)
	for _, name := range copies {
		r.swapVersion(name, 1)
	}
	require.Equal(t, index.Sound, r.open())
	require.Equal(t, r.model, r.contents())

	r.change()
	require.False(t, r.Flush())
	require.NoError(t, r.Sync())
	for _, name := range copies {
		require.EqualValues(t, 2, r.swapVersion(name, 0))
	}
	require.Equal(t, index.Sound, r.open())
	require.Equal(t, r.model, r.contents())
}

func TestAnIndexOfALaterVersionIsRefused(t *testing.T) {
	r := newRig(t, 1)
	r.changeAndSync(1)
	r.swapVersion(copies[0], 3)
	_, _, err := index.Open(r.disk.Boot(), &r.guard, 1)
	require.ErrorIs(t, err, index.ErrVersion)
}
