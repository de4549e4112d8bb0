package content

import (
	"context"
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
	"vouch/internal/sim/faultdisk"
)

// crowded is a disk that says how little it has free.
type crowded struct {
	disk.FS
	free uint64
}

func (c crowded) Space() (disk.Space, error) { return disk.Space{Total: 1 << 30, Free: c.free}, nil }

func (r *rig) crowd(free uint64) { r.cfg.Disk = crowded{r.cfg.Disk, free} }

func TestADownloadAsksForTheRoomThatItTakes(t *testing.T) {
	r := newRig(t, 1)
	old := r.data(4 * blockSize)
	for name, tc := range map[string]struct {
		data         []byte
		peak, growth int64
	}{
		"an edit":        {overwritten(old, r.data(10), 0), blockSize, 0},
		"most of it":     {overwritten(old, r.data(3*blockSize), 0), 4 * blockSize, 0},
		"an append":      {slices.Concat(old, r.data(blockSize)), blockSize, blockSize},
		"grown by holes": {resized(old, 6*blockSize), 0, 0},
	} {
		require.Equal(t, Need{tc.peak, tc.growth}, NeedToDownload(contentOf(old), contentOf(tc.data)), name)
	}
}

func TestOnlyWhatGivesItsRoomBackMayBorrowFromTheReserve(t *testing.T) {
	room := Room{Free: 1000, Reserve: 900}
	require.NoError(t, room.Admit(Need{100, 100}))
	require.NoError(t, room.Admit(Need{500, 0}))
	require.ErrorIs(t, room.Admit(Need{101, 101}), syscall.ENOSPC)
	require.ErrorIs(t, room.Admit(Need{501, 0}), syscall.ENOSPC)
}

func TestAnAppendIsMovedIntoACrowdedFileWhereverThePowerGoes(t *testing.T) {
	for cut, finished := 1, false; !finished; cut++ {
		r := newRig(t, uint64(cut))
		old, more := r.data(smallFile+100), r.data(2*blockSize)
		base := r.stored(old)
		v, want := r.seal(r.edit(base, more, int64(len(old)))), slices.Concat(old, more)
		base.Close()
		require.NoError(t, r.Sync(v))
		r.crowd(blockSize)
		r.medium.CutPowerAfter(cut)
		_, err := v.Apply()
		if finished = err == nil && r.medium.Running(); finished {
			require.True(t, isZero(r.file(draftPath(v.ID(), "a"))[:blockSize]), "the side keeps no second copy")
		}
		r.cutPower()
		again := r.recovered[len(r.recovered)-1].Version
		r.requireReads(want, again)
		requireSame(t, want, r.file(Path(r.apply(again).Body)))
	}
}

func TestAnAppendThatJustFitsIsNeverInTwoPlacesWhole(t *testing.T) {
	const free = blockSize / 2
	for _, size := range []int{3 * blockSize / 4, 5*blockSize/4 + 100} {
		for writes, finished := 0, false; !finished; writes++ {
			r := newRig(t, 1)
			old, more := r.data(blockSize+100), r.data(size)
			base := r.stored(old)
			v, want := r.seal(r.edit(base, more, int64(len(old)))), slices.Concat(old, more)
			base.Close()
			r.crowd(free)
			r.medium.Fail(faultdisk.Failure{Calls: faultdisk.Writes, Under: bodiesDir, Err: syscall.ENOSPC, Skip: writes})
			_, err := v.Apply()
			finished = err == nil
			side, body, twice := r.file(draftPath(v.ID(), "a")), r.file(Path(v.Manifest().Body)), 0
			for at := blockSize; at+pageSize <= min(len(side), len(body)); at += pageSize {
				if !isZero(side[at:at+pageSize]) && !isZero(body[at:at+pageSize]) {
					twice += pageSize
				}
			}
			require.LessOrEqual(t, twice, free/2)
			r.requireReads(want, v)
			r.medium.Heal()
			requireSame(t, want, r.file(Path(r.apply(v).Body)))
		}
	}
}

func TestAnEditThatWasHalfMovedStillReads(t *testing.T) {
	r := newRig(t, 1)
	old, more := r.data(blockSize), r.data(3*blockSize)
	v := r.seal(r.edit(r.stored(old), more, blockSize))
	r.crowd(blockSize)
	r.medium.Fail(faultdisk.Failure{Calls: faultdisk.Writes, Under: bodiesDir, Err: syscall.ENOSPC, Skip: 2})
	_, err := v.Apply()
	require.ErrorIs(t, err, syscall.ENOSPC)
	r.requireReads(slices.Concat(old, more), v)
}

func TestRemovingAFileFreesAnEditThatCouldNotBeApplied(t *testing.T) {
	for name, free := range map[string]func(*rig){"in haste": (*rig).FreeNow, "by tidying": func(r *rig) { _, _ = r.Tidy(), r.Tidy() }} {
		r := newRig(t, 1)
		base := r.stored(r.data(blockSize))
		v := r.seal(r.edit(base, r.data(blockSize), blockSize))
		base.Close()
		r.medium.Fail(faultdisk.Failure{Calls: faultdisk.Writes, Under: bodiesDir, Err: syscall.ENOSPC})
		_, err := v.Apply()
		require.ErrorIs(t, err, syscall.ENOSPC)
		v.Retire()
		v.Close()
		r.background.Wait()
		r.Remove(v.Manifest().Body)
		free(r)
		for _, file := range []string{Path(v.Manifest().Body), draftPath(v.ID(), "a")} {
			_, err = r.fs.Lstat(file)
			require.ErrorIs(t, err, fs.ErrNotExist, name)
		}
	}
}

func TestADraftThatCannotBeCopiedIsMovedAside(t *testing.T) {
	r := newRig(t, 1)
	old, first, second := r.data(3*blockSize), r.data(2*pageSize), r.data(pageSize)
	edit, whole := r.edit(r.stored(old), first, 0), r.create(old)
	r.crowd(blockSize)
	for _, d := range []*Draft{edit, whole} {
		require.NoError(t, d.Sync())
		require.NoError(t, d.WriteAt(r.ctx, second, pageSize))
		item, err := d.SetAside("torn")
		require.NoError(t, err)
		require.Equal(t, d == edit, item.IsFragment())
		require.False(t, item.IsUnsound())
	}
	changes := resized(overwritten(first, second, pageSize), len(old))
	for _, want := range [][]byte{changes, overwritten(old, second, pageSize)} {
		require.True(t, slices.ContainsFunc(r.quarantined(), func(kept []byte) bool { return slices.Equal(kept, want) }))
	}
}

func TestAFileThatIsEvictedWhileItIsFilledIsNotWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		v, err := r.Open(Name{}, Manifest{Content: r.publish(r.data(2 * parallelism * blockSize)), Body: r.NewID(), Partial: true})
		require.NoError(t, err)
		defer v.Close()
		var blocks atomic.Int32
		err = v.Check(r.ctx, func(context.Context, int) error {
			if blocks.Add(1) == 2*parallelism {
				time.Sleep(time.Minute) // Until the other blocks are here.
				return v.Evict()
			}
			return nil
		})
		require.ErrorIs(t, err, errEvicted)
		require.True(t, v.body.partial.Load())
	})
}
