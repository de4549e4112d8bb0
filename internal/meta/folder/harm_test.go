package folder

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/brake"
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

func TestHarmBeginsWithTheRemovalsThatLedUpToIt(t *testing.T) {
	for name, c := range map[string]struct {
		author, directory string
		between           func(w *world)
		undone            bool
	}{
		"installed packages":  {"dev1", "node_modules", func(*world) {}, true},
		"one's own files":     {"dev2", "mine", func(*world) {}, true},
		"a colleague's save":  {"dev2", "mine", func(w *world) { w.put("theirs", "x") }, true},
		"but not past a save": {"dev2", "mine", func(w *world) { w.commit("dev2", w.create(w.place("work"), "x")) }, false},
		"or a pause":          {"dev2", "mine", func(w *world) { w.now = w.now.Add(time.Minute) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := brakeWorld(t)
			w.put(c.directory)
			first := c.directory + "/first"
			w.commit(c.author, w.create(w.place(first), "1"))
			w.mark()
			w.commit("dev2", w.on(w.at(first), wire.Op_DELETE))
			w.now = w.now.Add(time.Second)
			c.between(w)
			w.now = w.now.Add(time.Second)
			require.Equal(t, wire.Braked, w.looking("dev2", 0, w.deletions()...))
			stop := w.decide(&wire.BrakeRequest{Verb: wire.BrakeRequest_DISCARDED}).Stop
			require.Equal(t, c.undone, brake.Through(stop) > 0)
			w.undo("dev2", stop.BeganNs-1)
			require.Equal(t, c.undone, w.tree()[first] == "1")
		})
	}
}

func TestRemovalsAmongOtherSavesAreReportedAsEarlierHarm(t *testing.T) {
	for removalsPerSave, want := range map[int]bool{10: true, 1: false} {
		w := brakeWorld(t)
		for i := range 60 {
			w.commit("dev2", w.create(w.place(fmt.Sprint("mine", i)), "1"))
		}
		w.mark()
		for i := range 60 {
			w.now = w.now.Add(time.Millisecond)
			if w.commit("dev2", w.on(w.at(fmt.Sprint("mine", i)), wire.Op_DELETE)); (i+1)%removalsPerSave == 0 {
				w.commit("dev2", w.create(w.place(fmt.Sprint("log", i)), "x"))
			}
		}
		require.Equal(t, wire.Braked, w.looking("dev2", 0, w.deletions()...))
		stop := w.decide(&wire.BrakeRequest{Verb: wire.BrakeRequest_DISCARDED}).Stop
		_, grave := brake.Earlier(stop)
		require.Equal(t, want, grave)
		w.undo("dev2", stop.FirstNs-1)
		require.Equal(t, want, w.tree()["mine0"] == "1")
	}
}

func TestRemovalsBeforeAChangeByVersionControlAreReportedAsEarlierHarm(t *testing.T) {
	w := brakeWorld(t)
	for i := range 60 {
		w.commit("dev2", w.create(w.place(fmt.Sprint("mine", i)), "1"))
	}
	w.mark()
	for i := range 60 {
		w.now = w.now.Add(time.Millisecond)
		op := w.on(w.at(fmt.Sprint("mine", i)), wire.Op_DELETE)
		op.VersionControl = i == 59
		w.commit("dev2", op)
	}
	require.Equal(t, wire.Braked, w.looking("dev2", 0, w.deletions()...))
	stop := w.decide(&wire.BrakeRequest{Verb: wire.BrakeRequest_DISCARDED}).Stop
	_, grave := brake.Earlier(stop)
	require.True(t, grave)
	w.undo("dev2", stop.FirstNs-1)
	require.Equal(t, "1", w.tree()["mine0"])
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
			weighed, err := new(Harms).Weigh(w.View(), stops.Stops)
			require.NoError(t, err)
			for _, stop := range slices.DeleteFunc(weighed, Mended) {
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
