package content

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/store/record"
	"vouch/internal/sim/faultdisk"
)

func TestAnEditThatCannotBeAppliedAgainIsNotRot(t *testing.T) {
	r := newRig(t, 1)
	old := r.data(2 * smallFile)
	r.publish(overwritten(old, []byte("edit"), 0))
	r.apply(r.seal(r.edit(r.stored(old), []byte("edit"), 0)))
	r.medium.Kill()
	r.medium.Fail(faultdisk.Failure{Calls: faultdisk.Writes})
	r.boot()
	r.medium.Heal()
	require.NoError(t, r.recovered[0].Version.Check(r.ctx, nil))
	require.Empty(t, r.quarantined())
}

func TestAnEditIsNotAppliedAgainOverALaterOne(t *testing.T) {
	r := newRig(t, 1)
	old := r.data(2 * smallFile)
	first := r.seal(r.edit(r.stored(old), []byte("first"), 0))
	r.apply(first)
	second := r.seal(r.edit(first, []byte("later"), 0))
	body := r.apply(second).Body
	require.NoError(t, r.SyncAll())
	require.NoError(t, second.log(&record.Entry{Settle: true})) // The entry before it was torn.
	r.medium.Kill()
	r.boot()
	requireSame(t, overwritten(old, []byte("later"), 0), r.file(Path(body)))
}

func TestATornEditIsFinishedBeforeTheNextBegins(t *testing.T) {
	r := newRig(t, 1)
	old := r.data(2 * smallFile)
	manifest := r.apply(r.seal(r.edit(r.stored(old), []byte("first"), 0)))
	r.medium.Kill()
	r.medium.Fail(faultdisk.Failure{Calls: faultdisk.Writes})
	r.boot()
	r.medium.Heal()
	base, err := r.Open(someName, manifest)
	require.NoError(t, err)
	later := r.seal(r.edit(base, []byte("later"), 0))
	require.NoError(t, r.Sync(later))
	r.apply(later)
	r.apply(r.recovered[0].Version)
	requireSame(t, overwritten(old, []byte("later"), 0), r.file(Path(manifest.Body)))
}

func TestAReclaimedBodyComesBeforeItsEdits(t *testing.T) {
	r := newRig(t, 1)
	old := r.data(2 * smallFile)
	base := r.seal(r.create(old))
	require.NoError(t, r.Sync(r.seal(r.edit(base, []byte("edit"), 0))))
	r.journal.Forget(uint64(base.ID())) // As rot would.
	require.NoError(t, r.Rewrite())
	r.cutPower()
	_, err := r.Reclaim(someName, base.ID(), contentOf(old))
	require.NoError(t, err)
	r.apply(r.recovered[0].Version)
	r.medium.SetLoss(faultdisk.LoseEverything)
	r.cutPower()
	requireSame(t, overwritten(old, []byte("edit"), 0), r.file(Path(base.ID())))
}

func TestAnUnsentSaveSurvivesACutWhileItsBlockIsKept(t *testing.T) {
	for point, cut := 1, true; cut; point++ {
		r := newRig(t, 1)
		unsent := r.data(2 * smallFile)
		first := r.seal(r.create(unsent))
		second := r.seal(r.edit(first, []byte("edit"), 0))
		require.NoError(t, r.Sync(second))
		require.NoError(t, r.Rewrite())
		r.medium.SetLoss(faultdisk.LoseData)
		r.medium.CutPowerAfter(point)
		_, err := second.Apply()
		cut = err != nil
		r.cutPower()
		r.apply(r.recovered[1].Version)
		r.requireReads(unsent, r.recovered[0].Version)
	}
}
