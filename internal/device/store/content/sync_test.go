package content

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
)

// failOnce makes one sync of the whole disk drop every unsynced page.
func (r *rig) failOnce(sync func() error) {
	r.medium.Fail(faultdisk.Failure{Calls: faultdisk.Syncs})
	require.ErrorIs(r.t, sync(), syscall.EIO)
	r.medium.Heal()
	r.medium.SetLoss(faultdisk.LoseEverything)
}

func TestSavesSurviveAFailedSyncThatWasNotTheirOwn(t *testing.T) {
	for _, count := range []int{1, maxSeparateSyncs + 1} {
		r := newRig(t, 1)
		var saves [][]byte
		var versions []*Version
		for i := range count {
			saves = append(saves, r.data(pageSize))
			versions = append(versions, r.seal(r.create(saves[i])))
		}
		r.create(nil).Discard()
		r.failOnce(r.Tidy)
		require.NoError(t, r.Sync(versions...))
		require.NoError(t, r.journal.Rewrite())
		r.cutPower()
		for i, want := range saves {
			r.requireReads(want, r.recovered[i].Version)
		}
	}
}

func TestAnAppliedEditSurvivesAFailedSyncThatWasNotItsOwn(t *testing.T) {
	r := newRig(t, 1)
	old := r.data(smallFile + 1)
	base := r.stored(old)
	r.offline = true
	edited := r.seal(r.edit(base, []byte("real work"), 0))
	base.Close()
	r.apply(edited)
	var burst []*Version
	for range maxSeparateSyncs + 1 {
		burst = append(burst, r.seal(r.create(r.data(10))))
	}
	r.failOnce(func() error { return r.Sync(burst...) })
	require.NoError(t, r.Tidy())
	r.cutPower()
	r.requireReads(overwritten(old, []byte("real work"), 0), r.recovered[0].Version)
}

func TestADraftThatWasSetAsideSurvivesAPowerCut(t *testing.T) {
	r := newRig(t, 1)
	want := r.data(3 * pageSize)
	_, err := r.create(want).SetAside("torn")
	require.NoError(t, err)
	r.medium.SetLoss(faultdisk.LoseEverything)
	r.cutPower()
	kept := r.quarantined()
	require.Len(t, kept, 1)
	requireSame(t, want, kept[0])
}

func TestACheckFindsRotBesideAnEditWheneverASyncFailed(t *testing.T) {
	for _, failsFirst := range []bool{true, false} {
		r := newRig(t, 1)
		old := r.data(smallFile + 1)
		base := r.stored(old)
		require.NoError(t, r.Sync(base))
		_, err := r.medium.Damage(faultdisk.Damage{Rot: faultdisk.FlipByte, Name: Path(base.Manifest().Body), Offset: smallFile - 1, Cached: true})
		require.NoError(t, err)
		if failsFirst {
			r.failOnce(r.SyncAll)
		}
		want := overwritten(old, []byte("real work"), 0)
		edited := r.seal(r.edit(base, []byte("real work"), 0))
		base.Close()
		if r.apply(edited); !failsFirst {
			r.failOnce(r.SyncAll)
		}
		require.NoError(t, edited.Check(r.ctx, nil))
		require.Len(t, r.quarantined(), 1)
		r.cutPower()
		r.offline = true
		r.requireReads(want, r.recovered[0].Version)
	}
}

func TestAFirstSyncOutlastsLaterWritesAndPowerCuts(t *testing.T) {
	for seed := range uint64(100) {
		r := newRig(t, seed)
		synced := r.data(3*pageSize + 100)
		d := r.create(synced)
		require.NoError(t, d.Sync())
		for range 2 { // The second time, its record of the sync may have been lost.
			changed := overwritten(synced, r.data(2*pageSize), int(seed%4)*pageSize+100)
			require.NoError(t, d.WriteAt(r.ctx, changed, 0))
			r.cutPower()
			require.Len(t, r.recovered, 1)
			require.True(t, r.recovered[0].Synced && !r.recovered[0].Broken, "seed %d", seed)
			d = r.recovered[0].Draft
			found := make([]byte, d.Size())
			_, err := d.ReadAt(r.ctx, found, 0)
			require.NoError(t, err)
			require.True(t, bytes.Equal(found, synced) || bytes.Equal(found, changed), "seed %d", seed)
			require.NoError(t, r.medium.Settle())
			if !bytes.Equal(found, synced) {
				require.NoError(t, d.Sync())
				synced = found
			}
		}
	}
}
