package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/workload"
)

func TestARevisionIsSeenInTheSaveThatFollowsIt(t *testing.T) {
	deletes, moves := func(r *Revision) { r.Deleted = true }, func(r *Revision) { r.Name, r.Content = "moved", 1 }
	for name, c := range map[string]struct {
		change  func(*Revision)
		savedAt int
		late    int
	}{
		"a deletion, under a waiting save": {deletes, 50, 0},
		"a deletion, and a save too late":  {deletes, 15_000, 1},
		"other content":                    {func(*Revision) {}, 50, 1},
		"a name that the save keeps":       {moves, 50, 1},
	} {
		h := &History{}
		f := h.Folder(0)
		f.Members = []int32{1, 2}
		hidden := commit(f, 100, 1, commit(f, 0, 1, 0, 2, 0), 2, 0)
		c.change(&f.Log[1])
		commit(f, 20_000, 2, hidden, 2, 0)
		f.Sightings[3].Step, f.Log[2].Name = Learned, f.Log[1].Name
		f.Saves[2].Started, f.Saves[2].Finished = at(c.savedAt), at(c.savedAt)
		require.Equal(t, c.late, Check(h).Late.Small, name)
	}
}

func TestContentIsSeenInItsDeletionByADeviceThatHadHeardOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		by      int32
		kind    workload.Kind
		savedAt int
		late    int
	}{
		"in time":                {2, workload.Delete, 5000, 0},
		"too late":               {2, workload.Delete, 15_000, 1},
		"before it had heard":    {2, workload.Delete, 110, 1},
		"by a colleague":         {1, workload.Delete, 5000, 1},
		"a change that keeps it": {2, workload.Touch, 5000, 1},
	} {
		h := &History{}
		f := h.Folder(0)
		f.Members = []int32{1, 2}
		hidden := commit(f, 100, 1, commit(f, 0, 1, 0, 2, 0), 2, 0)
		commit(f, 20_000, c.by, hidden, 2, 0)
		f.Sightings[3].Step, f.Log[2].Deleted, f.Log[2].Content = Learned, c.kind == workload.Delete, hidden
		f.Saves[2].Kind, f.Saves[2].Started, f.Saves[2].Finished = c.kind, at(c.savedAt), at(c.savedAt)
		require.Equal(t, c.late, Check(h).Late.Small, name)
	}
}
