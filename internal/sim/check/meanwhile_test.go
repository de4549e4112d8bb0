package check

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/workload"
)

// hear has the full device learn of a revision before it shows it.
func hear(f *Folder, seq uint32, ms int) {
	i := slices.IndexFunc(f.Sightings, func(s Sighting) bool { return s.Device == full && s.Seq == seq })
	f.Sightings = slices.Insert(f.Sightings, i, f.Sightings[i])
	f.Sightings[i].At, f.Sightings[i].Step, f.Sightings[i+1].Step = at(ms), Learned, Shown
}

func TestACreationMayFindItsNameTakenOnlyByWhatArrivedMeanwhile(t *testing.T) {
	for name, c := range map[string]struct {
		heard   int
		name    string
		excused bool
	}{"meanwhile": {311, "f", true}, "before": {309, "f", false}, "after": {313, "f", false}, "another name": {311, "g", false}} {
		h, f := goodHistory()
		commit(f, 300, 1, 0, 5, 0)
		hear(f, 5, c.heard)
		failure := &Failure{At: at(312), Name: c.name, Error: "file exists"}
		f.Trees, f.Saves = nil, append(f.Saves, Save{Device: full, Kind: workload.Create, Name: c.name, Started: at(310), Failure: failure})
		violations := Check(h).Violations()
		require.Equal(t, c.excused, len(violations) == 0, "%s: %v", name, violations)
	}
}

func TestASaveMayLoseToWhatItReadOnlyIfThatWasMovedAwayMeanwhile(t *testing.T) {
	for name, c := range map[string]struct {
		heard   int
		movedTo string
		excused bool
	}{"meanwhile": {311, "c-1", true}, "after": {313, "c-1", false}, "only touched": {311, "c", false}} {
		h, f := goodHistory()
		for i, to := range []string{c.movedTo, "c"} {
			commit(f, 300+20*i, 1, 4, 2, 0)
			f.Log[4+i].Name, f.Log[4+i].Content = to, 4
			f.Saves[4+i].Kind, f.Saves[4+i].Name, f.Saves[4+i].Content = workload.Rename, to, 0
		}
		commit(f, 400, full, 4, 4, 2)
		hear(f, 5, c.heard)
		f.Trees, f.Saves[6].Name, f.Saves[6].Started, f.Saves[6].Finished = nil, "c", at(310), at(312)
		violations := Check(h).Violations()
		require.Equal(t, c.excused, len(violations) == 0, "%s: %v", name, violations)
	}
}
