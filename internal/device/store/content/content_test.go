package content

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

func TestRotIsQuarantinedAndOnlyItsBlockIsFetched(t *testing.T) {
	for _, size := range []int{1, pageSize + 1, smallFile + 1, 2*blockSize + 5} {
		r := newRig(t, 1)
		want := r.data(size)
		v := r.stored(want)
		body := Path(v.Manifest().Body)
		r.flip(body, int64(size/2))
		bad := r.file(body)

		r.requireReads(want, v)
		require.Equal(t, 1, r.fetches())
		require.Len(t, r.quarantined(), 1)
		requireSame(t, bad, r.quarantined()[0])
		requireSame(t, want, r.file(body))
	}
}

func TestOfflineOnlyTheRottenPageFails(t *testing.T) {
	for _, size := range []int{5 * pageSize, blockSize} {
		r := newRig(t, 1)
		want := r.data(size)
		v := r.stored(want)
		r.flip(Path(v.Manifest().Body), pageSize)
		r.offline = true

		page := make([]byte, pageSize)
		_, err := v.ReadAt(r.ctx, page, pageSize)
		require.ErrorIs(t, err, ErrUnavailable)
		require.ErrorIs(t, err, errOffline)
		_, err = v.ReadAt(r.ctx, page, 2*pageSize)
		require.NoError(t, err)
		requireSame(t, want[2*pageSize:3*pageSize], page)
		require.Empty(t, r.quarantined())

		d := r.edit(v, []byte("edit"), 3*pageSize+1)
		require.ErrorIs(t, d.WriteAt(r.ctx, []byte("x"), pageSize+9), ErrUnavailable, "a partial write must not bless the rest of its page")
		sealed, never := r.seal(d), func(error) bool { return false }
		require.True(t, sealed.Unhashed())
		require.ErrorIs(t, sealed.Hash(r.ctx, never), ErrUnavailable)
		_, err = sealed.Apply()
		require.ErrorIs(t, err, ErrUnhashed)
		r.offline = false
		require.NoError(t, sealed.Hash(r.ctx, never))
		require.True(t, contentOf(overwritten(want, []byte("edit"), 3*pageSize+1)).EqualVT(sealed.Manifest().Content))
	}
}

func TestAnEditNotYetUploadedSurvivesRotBesideIt(t *testing.T) {
	for _, size := range []int{5 * pageSize, blockSize} {
		r := newRig(t, 1)
		old := r.data(size)
		v := r.seal(r.edit(r.stored(old), []byte("edit"), 10))
		r.flip(Path(r.apply(v).Body), 3*pageSize)
		got, err := v.Block(r.ctx, 0)
		require.NoError(t, err)
		requireSame(t, overwritten(old, []byte("edit"), 10), got)
	}
}

func TestRotInADraftIsNeverSealed(t *testing.T) {
	r := newRig(t, 1)
	d := r.create(r.data(3 * pageSize))
	r.flip(Path(d.ID()), pageSize)
	_, err := d.Seal()
	require.ErrorIs(t, err, ErrDamaged)
	_, err = d.SetAside("rot")
	require.NoError(t, err)
	require.Len(t, r.quarantined(), 1)
	r.cutPower()
	require.Empty(t, r.recovered)
}

func TestCheckRepairsWhatWasDoneBeneathIt(t *testing.T) {
	const size = blockSize + 100
	resize := func(to int64) func(*rig, string) {
		return func(r *rig, body string) {
			file, err := r.fs.OpenFile(body, os.O_RDWR, 0)
			require.NoError(t, err)
			require.NoError(t, file.Truncate(to))
		}
	}
	for name, test := range map[string]struct {
		harm              func(*rig, string)
		fetches, setAside int
	}{
		"cached rot": {func(r *rig, body string) {
			_, err := r.medium.Damage(faultdisk.Damage{Rot: faultdisk.ZeroPage, Name: body, Cached: true})
			require.NoError(t, err)
		}, 1, 1},
		"truncated":   {resize(100), 2, 1},
		"extended":    {resize(size + 7), 0, 1},
		"deleted":     {func(r *rig, body string) { require.NoError(t, r.fs.Remove(body)) }, 2, 0},
		"record gone": {func(r *rig, _ string) { require.NoError(t, r.medium.Destroy(indexDir)) }, 0, 0},
		"record bad":  {func(r *rig, _ string) { r.flip(recordsDir, 9) }, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			want := r.data(size)
			manifest := r.stored(want).Manifest()
			test.harm(r, Path(manifest.Body))
			r.boot()
			v, err := r.Open(someName, manifest)
			require.NoError(t, err)
			require.NoError(t, v.Check(r.ctx, nil))
			requireSame(t, want, r.file(Path(manifest.Body)))
			r.requireReads(want, v)
			require.Equal(t, test.fetches, r.fetches())
			require.Len(t, r.quarantined(), test.setAside)
		})
	}
}

func TestAPowerCutLeavesADraftAtItsLastSyncOrLater(t *testing.T) {
	for seed := range 40 {
		r := newRig(t, uint64(seed))
		synced, change := r.data(5*pageSize+7), r.data(5*pageSize)
		d := r.create(synced)
		require.NoError(t, d.Mark())
		require.NoError(t, d.WriteAt(r.ctx, change, 100))
		r.cutPower()
		require.Len(t, r.recovered, 1)
		found := r.recovered[0]
		require.Equal(t, someName, found.Name)
		if found.Marked {
			r.requireReads(synced, found.Draft)
		} else {
			r.requireReads(overwritten(synced, change, 100), found.Draft)
		}
	}
}

func TestAnEditIsWholeOrAbsentAtEveryCrashPoint(t *testing.T) {
	for point, finished := 1, false; !finished; point++ {
		for loss := faultdisk.LoseEverything; loss <= faultdisk.LoseNothing; loss++ {
			t.Run(fmt.Sprint(point, loss), func(t *testing.T) {
				r := newRig(t, uint64(point))
				old, change := r.data(smallFile+5), r.data(3*pageSize)
				base := r.stored(old)
				r.offline = true
				r.medium.SetLoss(loss)
				d := r.edit(base, change, 5)
				base.Close()
				r.medium.CutPowerAfter(point)
				marked := d.Mark() == nil
				if v, err := d.Seal(); err == nil {
					_, _ = v.Apply()
					finished = r.Tidy() == nil
				}
				r.cutPower()

				var v *Version
				for _, found := range r.recovered {
					if v = found.Version; found.Marked {
						v = r.seal(found.Draft)
					}
				}
				require.True(t, v != nil || !marked, "a marked save was lost")
				want := old
				if v != nil {
					want = overwritten(old, change, 5)
					r.apply(v)
				}
				requireSame(t, want, r.file(Path(base.Manifest().Body)))
			})
		}
		require.Less(t, point, 100)
	}
}

func TestASyncThatSucceedsAfterOneFailedIsTrue(t *testing.T) {
	for _, under := range []string{bodiesDir, draftsDir} {
		r := newRig(t, 1)
		want := r.data(3 * pageSize)
		d := r.create(want)
		r.medium.Fail(faultdisk.Failure{Calls: faultdisk.Syncs, Under: under})
		require.ErrorIs(t, d.Mark(), syscall.EIO)
		r.medium.Heal()
		require.NoError(t, d.Mark())
		r.medium.SetLoss(faultdisk.LoseEverything)
		r.cutPower()
		require.True(t, r.recovered[0].Marked)
		r.requireReads(want, r.recovered[0].Draft)
	}
}

func TestAnEditOfAnOldVersionGetsItsOwnBody(t *testing.T) {
	r := newRig(t, 1)
	old := r.data(smallFile + 1)
	base := r.stored(old)
	r.offline = true
	first, second := r.edit(base, []byte("first"), 0), r.edit(base, []byte("second"), 9000)
	require.NoError(t, second.Mark())
	winner := r.seal(first)
	body := r.apply(winner).Body
	winner.Retire()
	require.NoError(t, r.Tidy())
	r.cutPower()

	loser := r.apply(r.seal(r.recovered[0].Draft)).Body
	requireSame(t, overwritten(old, []byte("first"), 0), r.file(Path(body)))
	requireSame(t, overwritten(old, []byte("second"), 9000), r.file(Path(loser)))
}

func TestAPatchIsAppliedInPlaceWithoutAFetch(t *testing.T) {
	r := newRig(t, 1)
	old := r.data(2 * blockSize)
	base := r.stored(old)
	want := overwritten(old, []byte("patch"), 77)
	content := contentOf(want)
	patch := blockcodec.EncodePatch(content.BlockHash(0), want[:blockSize], contentOf(old).BlockHash(0), []*wire.Range{{Offset: 77, Length: 5}})
	r.offline = true
	v, err := r.Download(r.ctx, someName, content, base, []*wire.Block{patch})
	require.NoError(t, err)
	require.Len(t, r.file(draftPath(v.ID(), downloadSuffix)), pageSize)
	require.Equal(t, base.Manifest().Body, r.apply(v).Body)
	requireSame(t, want, r.file(Path(base.Manifest().Body)))
	r.requireReads(old, base)
}

func TestADownloadRefusesWrongBytes(t *testing.T) {
	r := newRig(t, 1)
	content := r.publish(r.data(100))
	r.servers[content.BlockHash(0)][3]++
	_, err := r.Download(r.ctx, someName, content, nil, nil)
	require.ErrorIs(t, err, ErrUnavailable)
	require.NoError(t, r.Tidy())
	bodies, err := r.List()
	require.NoError(t, err)
	require.Empty(t, bodies)
}

func TestAFileOnDemandFetchesWhatIsReadAndReadsAhead(t *testing.T) {
	r := newRig(t, 1)
	want := r.data(11 * blockSize)
	v, err := r.Open(someName, Manifest{Content: r.publish(want), Body: r.NewID(), Partial: true})
	require.NoError(t, err)
	read := func(offset, length int64) {
		got := make([]byte, length)
		_, err := v.ReadAt(r.ctx, got, offset)
		require.NoError(t, err)
		requireSame(t, want[offset:offset+length], got)
	}
	read(5, 10)
	read(9000, 10)
	require.Equal(t, 1, r.fetches())
	read(blockSize, 10)
	require.Equal(t, 2, r.fetches())
	read(0, 2*blockSize)
	require.Equal(t, 2+2, r.fetches(), "as many ahead as were read")
	read(2*blockSize, 4*blockSize)
	require.Equal(t, 6+4, r.fetches(), "and at most four")
	require.NoError(t, v.Check(r.ctx, nil))
	require.Equal(t, 11, r.fetches())
	require.NoError(t, v.Evict())
	require.Empty(t, r.file(Path(v.Manifest().Body)))
	read(3*blockSize, 10)
	require.Empty(t, r.damage)
	require.Empty(t, r.quarantined())
}

func TestAHugeSparseFileCostsWhatWasWritten(t *testing.T) {
	r := newRig(t, 1)
	d := r.create([]byte("start"))
	require.NoError(t, d.Truncate(r.ctx, wire.MaxFileSize))
	require.ErrorIs(t, d.WriteAt(r.ctx, []byte("x"), wire.MaxFileSize), syscall.EFBIG)
	content := r.seal(d).Manifest().Content
	require.Equal(t, zeroBlock(), content.BlockHash(blockCount(content)-1))
}

func TestFullBlocksAreAnnouncedWhileWriting(t *testing.T) {
	r := newRig(t, 1)
	announced := make(chan wire.Hash, 1)
	r.cfg.Hashed = func(_ *Draft, _ int, hash wire.Hash) { announced <- hash }
	want := r.data(blockSize + 1)
	d := r.create(want)
	hash := <-announced
	got, err := d.ReadBlock(r.ctx, 0, hash)
	require.NoError(t, err)
	requireSame(t, want[:blockSize], got)

	require.NoError(t, d.WriteAt(r.ctx, []byte("again"), 3))
	_, err = d.ReadBlock(r.ctx, 0, hash)
	require.Error(t, err)
	require.True(t, contentOf(overwritten(want, []byte("again"), 3)).EqualVT(r.seal(d).Manifest().Content))
}

func TestIdentifyFindsTheContentOfAFile(t *testing.T) {
	r := newRig(t, 1)
	for _, size := range []int{0, 3 * pageSize, blockSize + 1} {
		want := r.stored(r.data(size)).Manifest()
		got, err := r.Identify(Path(want.Body))
		require.NoError(t, err)
		require.True(t, want.Content.EqualVT(got.Content))
		require.Equal(t, want.Record, got.Record)
	}
}

func TestAKilledClientKeepsEveryWriteThatItAnswered(t *testing.T) {
	for _, size := range []int{pageSize, 9000, 128<<10 + 1, 1 << 20} {
		r := newRig(t, 1)
		want := r.data(2*blockSize + 1000)
		d := r.create(want[:blockSize])
		for at := blockSize; at < len(want); at += size {
			require.NoError(t, d.WriteAt(r.ctx, want[at:min(len(want), at+size)], int64(at)))
		}
		r.medium.Kill()
		r.boot()
		require.Len(t, r.recovered, 1)
		r.requireReads(want, r.recovered[0].Draft)
	}
}

func TestTheWriteThatADiskRefusesIsTheOneThatFails(t *testing.T) {
	r := newRig(t, 1)
	want := r.data(2 * blockSize)
	d := r.create(want[:blockSize])
	r.medium.Fail(faultdisk.Failure{Calls: faultdisk.Writes, Under: bodiesDir, Count: 1})
	require.ErrorIs(t, d.WriteAt(r.ctx, want[blockSize:][:1<<20], blockSize), syscall.EIO)
}

func TestARestartDoesNotTakeABodyForWhatItHeldEarlier(t *testing.T) {
	r := newRig(t, 1)
	old := r.data(smallFile + 1)
	r.publish(old)
	first := r.seal(r.create(old))
	held, second := r.edit(first, []byte("held"), 0), r.seal(r.edit(first, []byte("second"), 9000))
	require.NoError(t, held.Sync())
	want, manifest := overwritten(old, []byte("second"), 9000), r.apply(second)
	r.publish(want)
	second.Retire()
	require.NoError(t, errors.Join(r.Tidy(), r.Rewrite()))
	first.Retire()
	r.cutPower()

	r.flip(Path(manifest.Body), 5)
	v, err := r.Open(someName, manifest)
	require.NoError(t, err)
	require.NoError(t, v.Check(r.ctx, nil))
	requireSame(t, want, r.file(Path(manifest.Body)))
}
