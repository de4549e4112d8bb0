package folder

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestWhatOnlyBecomesAConflictCopyHarmsNothing(t *testing.T) {
	w := brakeWorld(t)
	stale := w.rewrites()
	w.looking("dev1", textLook, w.rewrites()...)
	require.Empty(t, w.looking("dev2", noiseLook, stale...))
	require.Len(t, w.tree(), 2*brakeFiles)
}

func TestASaveBehindAMoveInItsCommitStillCounts(t *testing.T) {
	w := brakeWorld(t)
	ops := w.each(func(r *wire.Revision, i int) *wire.Op { return w.move(r, w.place(fmt.Sprint("g", i))) })
	for _, move := range ops {
		ops = append(ops, w.write(queued(move), "noise"))
	}
	require.Equal(t, wire.Braked, w.looking("dev2", noiseLook, ops...))
}

func TestInstalledPackagesMayBeReplacedButNotScrambled(t *testing.T) {
	for directory, want := range map[string]string{"node_modules": "", "modules": wire.Braked} {
		w := brakeWorld(t)
		w.put(directory)
		w.put(directory + "/left-pad")
		w.commit("dev1", w.each(func(r *wire.Revision, i int) *wire.Op {
			return w.move(r, w.place(fmt.Sprint(directory, "/left-pad/", i)))
		})...)
		require.Equal(t, wire.Braked, w.looking("dev3", noiseLook, w.rewrites()...))
		require.Equal(t, want, w.looking("dev2", 0, w.deletions()...))
	}
}

func TestCuttingAThirdOfAColleaguesTextDestroysIt(t *testing.T) {
	for size, want := range map[uint64]string{80: "", 55: wire.Braked} {
		w := brakeWorld(t)
		commit := &wire.ShardCommit{Folder: testFolder, Device: "dev2", Ops: w.rewrites(), Epoch: 1<<64 - 1}
		for _, op := range commit.Ops {
			op.Content.Size, commit.Looks = size, append(commit.Looks, textLook)
		}
		require.Equal(t, want, w.Apply(&wire.ShardCommand{Commits: []*wire.ShardCommit{commit}}).Replies[0].Deferral.GetReason())
	}
}

func TestWhatGotThroughIsListedUntilItIsDealtWith(t *testing.T) {
	for name, dealWith := range map[string]func(w *world, before int64){
		"a rewind": func(w *world, before int64) { w.undo("dev2", before) },
		"clearing": func(w *world, _ int64) { w.decide(&wire.BrakeRequest{Verb: wire.BrakeRequest_CLEAR}) },
	} {
		w := brakeWorld(t)
		before, ops := w.mark(), w.deletions()
		w.looking("dev2", 0, ops[:3]...)
		w.looking("dev2", 0, ops[3:]...)
		listed := func() (states []wire.Brake_State) {
			stops, err := Stops(w.View(), nil)
			require.NoError(t, err)
			for _, stop := range stops.Stops {
				states = append(states, stop.State)
			}
			return states
		}
		require.Equal(t, []wire.Brake_State{wire.Brake_STOPPED}, listed())
		w.decide(&wire.BrakeRequest{Verb: wire.BrakeRequest_DISCARDED})
		require.Equal(t, []wire.Brake_State{wire.Brake_DISCARDED}, listed())
		dealWith(w, before)
		require.Empty(t, listed(), name)
	}
}
