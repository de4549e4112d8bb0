package activity

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

var start = time.Date(2027, 1, 5, 9, 0, 0, 0, time.UTC)

// saves changes n files, one in each commit.
func (t *Tally) saves(device string, from, gap time.Duration, n int, edit func(i int, r *wire.Revision)) {
	for i := range n {
		at := start.Add(from + time.Duration(i)*gap).UnixNano()
		r := &wire.Revision{Device: device, File: uint64(at) * 0x9e3779b97f4a7c15, Parent: []byte{1}, TimeNs: at}
		if edit != nil {
			edit(i, r)
		}
		t.Count(&wire.FolderCommit{Folder: 1, Revisions: []*wire.Revision{r}})
	}
}

func TestWhatCountsAsDestroyed(t *testing.T) {
	for name, c := range map[string]struct {
		edit func(int, *wire.Revision)
		want uint64
	}{
		"changes":            {nil, 1500},
		"deletions":          {func(_ int, r *wire.Revision) { r.Deleted = true }, 1500},
		"an import":          {func(_ int, r *wire.Revision) { r.Parent = nil }, 0},
		"a rewind":           {func(_ int, r *wire.Revision) { r.Origin = &wire.Origin{Content: 1} }, 0},
		"three files, often": {func(i int, r *wire.Revision) { r.File = uint64(i % 3) }, 3},
	} {
		var tally Tally
		tally.saves("a", 0, time.Millisecond, 1500, c.edit)
		var destroyed uint64
		for _, a := range tally.Busiest(start, "", 1) {
			destroyed += a.Destroyed()
		}
		require.Equal(t, c.want, destroyed, name)
	}
}

func TestACheckoutIsNoMassChange(t *testing.T) {
	var tally Tally
	tally.Count(&wire.FolderCommit{VersionControl: true, Revisions: []*wire.Revision{{Device: "a", Deleted: true, TimeNs: start.UnixNano()}}})
	require.Empty(t, tally.Busiest(start, "", 1))
}

func TestAMassChangeBeginsAfterItsPersonsEditsAndSpansWindows(t *testing.T) {
	var tally Tally
	tally.saves("a", 0, 30*time.Second, 15, nil)
	tally.saves("a", 9*time.Minute, 100*time.Millisecond, 1200, nil)
	a := tally.Busiest(start.Add(11*time.Minute), "a", 1)[0]
	require.EqualValues(t, 1215, a.Changed)
	require.Equal(t, start.Add(9*time.Minute).UnixNano(), a.Began())
	require.Empty(t, tally.Busiest(start.Add(3*Window), "", 1))
}

func TestOfflineSavesBeginWhenTheyWereSaved(t *testing.T) {
	var tally Tally
	tally.saves("a", 0, time.Millisecond, 50, func(_ int, r *wire.Revision) { r.SavedNs = r.TimeNs - int64(time.Hour) })
	require.Equal(t, start.Add(-time.Hour).UnixNano(), tally.Busiest(start, "", 1)[0].Began())
}

func TestTheBusiestAreFoundAndForgotten(t *testing.T) {
	var tally Tally
	for i := range 50 {
		tally.saves(fmt.Sprint("d", i), 0, time.Millisecond, i+1, nil)
	}
	tally.Forget(map[string]int64{"d49": start.UnixNano(), "d48": start.UnixNano() - 1})
	busiest := tally.Busiest(start, "", 2)
	require.Len(t, busiest, 2)
	require.Equal(t, []string{"d48", "d47"}, []string{busiest[0].Device, busiest[1].Device})
}

func BenchmarkBusiestOfAWholeFleet(b *testing.B) {
	var tally Tally
	for i := range 120_000 {
		tally.saves(fmt.Sprint("device", i), 0, time.Millisecond, 1+i%20, nil)
	}
	for b.Loop() {
		tally.Busiest(start, "", wire.MaxActivity)
	}
}

func TestWhatARewindUndidIsNoPartOfALaterMassChange(t *testing.T) {
	var tally Tally
	files := func(seq uint64, origin *wire.Origin) func(int, *wire.Revision) {
		return func(i int, r *wire.Revision) {
			r.File, r.Seq, r.Origin, r.Deleted = uint64(i), seq, origin, origin == nil
		}
	}
	tally.saves("a", 9*time.Minute, time.Millisecond, 400, files(5, nil))
	tally.saves("b", 11*time.Minute, time.Millisecond, 400, files(6, &wire.Origin{Content: 4}))
	tally.saves("a", 12*time.Minute, time.Millisecond, 700, files(7, nil))
	tally.saves("b", 13*time.Minute, time.Millisecond, 50, files(9, &wire.Origin{Content: 7}))
	a := tally.Busiest(start.Add(13*time.Minute), "a", 1)[0]
	require.EqualValues(t, 700, a.Deleted)
	require.Equal(t, start.Add(12*time.Minute).UnixNano(), a.Began())
	require.Equal(t, a.Began(), a.FirstChangeNs)
}
