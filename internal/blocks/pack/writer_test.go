package pack

import (
	"io/fs"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
)

// directWatch counts the writes that bypass the page cache, and fails one that is not whole pages.
type directWatch struct {
	disk.FS
	t      *testing.T
	writes *atomic.Int64
}

type watchedFile struct {
	disk.File
	watch directWatch
}

func (w directWatch) OpenFile(name string, flag int, perm fs.FileMode) (disk.File, error) {
	file, err := w.FS.OpenFile(name, flag, perm)
	if err == nil && flag&disk.Direct != 0 {
		file = watchedFile{file, w}
	}
	return file, err
}

func (f watchedFile) WriteAt(data []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(data, offset)
	if f.watch.writes.Add(1); err != nil || offset%disk.PageSize != 0 || len(data)%disk.PageSize != 0 {
		f.watch.t.Errorf("%d bytes at %d: %v", len(data), offset, err)
	}
	return n, err
}

func TestGroupsInWholePagesMixWithLoneBlocksOnARealDisk(t *testing.T) {
	r := newRig(t, 1)
	dir, err := disk.Open(t.TempDir())
	require.NoError(t, err)
	defer dir.Close()
	watch := directWatch{dir, t, new(atomic.Int64)}
	reopen := func() {
		require.NoError(t, r.Close())
		cfg := r.config(watch)
		cfg.IndexFS, cfg.PackSize = vfs.NewMem(), 64<<20
		r.Store, err = Open(t.Context(), cfg)
		require.NoError(t, err)
	}
	reopen()
	var held []Block
	putTogether := func(sizes ...int) {
		var blocks []Block
		for _, size := range sizes {
			blocks = append(blocks, r.block(size, 1))
		}
		_, err := r.Put(blocks)
		require.NoError(t, err)
		r.requireHeld(blocks...) // Which also fills the page cache.
		held = append(held, blocks...)
	}
	// Each of these leaves a gap of another kind: none, too short for a header, just a header, and more.
	for _, gap := range []int{0, 1, headerSize - 1, headerSize, headerSize + 1, 3000} {
		putTogether(100, disk.PageSize-100-2*headerSize-gap)
		require.Zero(t, r.lanes[smallLane].active.end%disk.PageSize)
	}
	putTogether(10)
	putTogether(20, 30)
	putTogether(1<<20, 50)
	putTogether(slices.Repeat([]int{250_000}, stageBytes/200_000)...) // Two writes.
	require.True(t, watch.writes.Load() == 9 || disk.Direct == 0, "all but the lone block and the group after it")

	reopen()
	r.requireHeld(held...)
	stored := r.Usage().StoredBytes
	r.scrubAll()
	require.Equal(t, stored, r.Usage().StoredBytes, "a filler is no damage")
	r.reclaim()
	require.Equal(t, r.Usage().LiveBytes, r.Usage().StoredBytes)
	r.requireHeld(held...)
	require.NoError(t, r.Close())
	r.open()
}
