package content

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
)

func TestAnEditIsNotCopiedThroughReadErrors(t *testing.T) {
	r := newRig(t, 1)
	old := r.data(2 * smallFile)
	want := overwritten(old, []byte("real work"), 0)
	v := r.seal(r.edit(r.stored(old), []byte("real work"), 0))
	require.NoError(t, v.Fork())
	require.NoError(t, r.Sync(v))
	r.medium.Fail(faultdisk.Failure{Calls: faultdisk.Reads, Under: draftsDir})
	_, err := v.Apply()
	require.ErrorIs(t, err, ErrUnreadable)
	_, err = v.SetAside("lost")
	require.ErrorIs(t, err, ErrUnreadable)
	r.medium.Heal()
	requireSame(t, want, r.file(Path(r.apply(v).Body)))
}

func TestWhatCanBeReadIsSetAsideInTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		old := r.data(2 * smallFile)
		d := r.edit(r.stored(old), []byte("real work"), 0)
		r.medium.Fail(faultdisk.Failure{Calls: faultdisk.Reads, Under: draftsDir})
		_, err := d.SetAside("torn")
		require.Error(t, err)
		time.Sleep(UnreadablePatience)
		_, err = d.SetAside("torn")
		require.NoError(t, err)
		requireSame(t, old[pageSize:], r.quarantined()[0][pageSize:])
	})
}

func TestSettingADraftAsideCanBeRepeatedAfterAnyFailedSync(t *testing.T) {
	for skip := range 10 {
		r := newRig(t, 1)
		want := r.data(100)
		d := r.create(want)
		r.medium.Fail(faultdisk.Failure{Calls: faultdisk.Syncs, Skip: skip, Count: 1})
		if _, err := d.SetAside("torn"); err != nil {
			_, err = d.SetAside("torn")
			require.NoError(t, err)
		}
		require.Contains(t, r.quarantined(), want)
	}
}

func TestADraftIsSetAsideWithoutWhatWasCutFromIt(t *testing.T) {
	r := newRig(t, 1)
	want := r.data(5 * pageSize)
	d := r.create(want)
	require.NoError(t, d.Truncate(r.ctx, 3*pageSize+5))
	require.NoError(t, d.PunchHole(r.ctx, pageSize, pageSize))
	_, err := d.SetAside("torn")
	require.NoError(t, err)
	requireSame(t, overwritten(want[:3*pageSize+5], zeroPage[:], pageSize), r.quarantined()[0])
}

func TestPagesWithNoRecordReachQuarantineOnceThereIsRoom(t *testing.T) {
	r := newRig(t, 1)
	r.edit(r.stored(r.data(2*smallFile)), []byte("real work"), 0)
	require.NoError(t, r.medium.Destroy(journalName))
	r.medium.Fail(faultdisk.Failure{Calls: faultdisk.Creates, Under: "quarantine"})
	r.boot()
	r.medium.Heal()
	require.NoError(t, r.Tidy())
	require.Len(t, r.quarantined(), 1)
}

func TestAStandInIsNeverSentAsAPatch(t *testing.T) {
	r := newRig(t, 1)
	base := r.stored(r.data(2 * smallFile))
	r.flip(Path(base.Manifest().Body), 3*pageSize)
	r.offline = true
	v := r.seal(r.edit(base, []byte("edit"), 0))
	require.NoError(t, v.Hash(r.ctx, func(error) bool { return true }))
	patch, err := v.Patch(r.ctx, 0)
	require.NoError(t, err)
	require.Nil(t, patch)
}

func TestADownloadOnAWholeFileIsWholeWhateverItsBodyOnceWas(t *testing.T) {
	r := newRig(t, 1)
	old := r.data(blockSize + pageSize)
	base := r.stored(old)
	earlier, err := r.Open(someName, Manifest{Content: base.Manifest().Content, Body: base.Manifest().Body, Partial: true})
	require.NoError(t, err) // As recovery finds a version from before the file was filled in.
	earlier.Close()
	v, err := r.Download(r.ctx, someName, r.publish(overwritten(old, []byte("edit"), blockSize)), base, nil)
	require.NoError(t, err)
	require.False(t, v.Manifest().Partial)
}

func TestABodyThatWasReclaimedIsNotRemoved(t *testing.T) {
	r := newRig(t, 1)
	want := r.data(100)
	id := r.create(want).ID()
	require.NoError(t, r.medium.Destroy(journalName))
	r.boot()
	r.Remove(id) // As recovery does with a download whose seal was lost.
	v, err := r.Reclaim(someName, id, contentOf(want))
	require.NoError(t, err)
	v.Retire()
	v.Close()
	require.NoError(t, r.Tidy())
	requireSame(t, want, r.file(Path(id)))
}

func TestACheckDoesNotDropPagesThatAFailedSyncLeftUnwritten(t *testing.T) {
	r := newRig(t, 1)
	old := r.data(2 * smallFile)
	v := r.seal(r.edit(r.stored(old), []byte("real work"), 0))
	r.apply(v)
	r.failOnce(r.Tidy)
	r.offline = true
	require.NoError(t, v.Check(r.ctx, nil))
	r.requireReads(overwritten(old, []byte("real work"), 0), v)
}

func TestAFileRepairedMeanwhileIsNotSetAside(t *testing.T) {
	for repaired, items := range map[bool]int{false: 1, true: 0} {
		r := newRig(t, 1)
		good := r.data(2 * smallFile)
		v := r.stored(good)
		_, err := r.medium.Damage(faultdisk.Damage{Rot: faultdisk.FlipByte, Name: Path(v.Manifest().Body)})
		require.NoError(t, err)
		r.offline = true
		r.cfg.Damaged = func(Damage) {
			if repaired {
				require.NoError(t, v.body.file.write(good, 0))
			}
		}
		require.NoError(t, v.SetAsideIfDamaged(r.ctx, "rot"))
		require.Len(t, r.quarantined(), items)
	}
}

func TestABadSectorCostsQuarantineOnePage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		want := r.data(2 * smallFile)
		v := r.seal(r.create(want))
		_, err := r.medium.Damage(faultdisk.Damage{Rot: faultdisk.BadSector, Name: Path(v.ID())})
		require.NoError(t, err)
		_, err = v.SetAside("lost")
		require.ErrorIs(t, err, ErrUnreadable)
		time.Sleep(UnreadablePatience)
		_, err = v.SetAside("lost")
		require.NoError(t, err)
		requireSame(t, want[pageSize:], r.quarantined()[0][pageSize:])
	})
}

func TestAnEditOfAFileOnDemandIsSetAsideWholeOrSaysSo(t *testing.T) {
	for _, offline := range []bool{false, true} {
		r := newRig(t, 1)
		old, page := r.data(2*smallFile), r.data(pageSize)
		base, err := r.Open(someName, Manifest{Content: r.publish(old), Body: r.NewID(), Partial: true})
		require.NoError(t, err)
		d := r.edit(base, page, 0)
		r.offline = offline
		item, err := d.SetAside("torn")
		require.NoError(t, err)
		if require.Equal(t, offline, item.IsFragment()); !offline {
			requireSame(t, overwritten(old, page, 0), r.quarantined()[0])
		}
	}
}
