package check

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/workload"
	"vouch/internal/wire"
)

const full = 0 // The one full device.

func at(ms int) Time { return Time(time.Hour + time.Duration(ms)*time.Millisecond) }

// commit adds a save that a correct system takes 5 ms to commit and 20 to deliver.
func commit(f *Folder, ms int, device int32, base Digest, file, conflictOf uint64) Digest {
	seq := uint32(len(f.Log) + 1)
	r := Revision{Seq: seq, Print: seq, File: file, ConflictOf: conflictOf, Device: device, Name: string(rune('a' + file)), Content: Digest(seq)}
	binary.LittleEndian.PutUint32(r.ID[:], seq)
	save := Save{Device: device, Kind: workload.Create, Name: r.Name, Base: base, Content: r.Content, Due: at(ms), Started: at(ms), Finished: at(ms)}
	if base != 0 {
		save.Kind = workload.Replace
	}
	for i := len(f.Log) - 1; i >= 0 && base != 0 && conflictOf == 0 && r.Parent == (wire.ID{}); i-- {
		if f.Log[i].File == file {
			r.Parent = f.Log[i].ID
		}
	}
	if device != full {
		save.Op, save.Told, save.Seq = r.ID, at(ms+5), seq
	}
	f.Log, f.Saves = append(f.Log, r), append(f.Saves, save)
	for _, member := range f.Members {
		f.Sightings = append(f.Sightings, Sighting{At: at(ms + 20), Device: member, Seq: seq, Print: seq, Step: Delivered})
	}
	return r.Content
}

// goodHistory has a file, a race on it between devices 1 and 2, and an edit by the full device.
func goodHistory() (*History, *Folder) {
	h := &History{}
	f := h.Folder(0)
	f.Members = []int32{full, 1, 2}
	first := commit(f, 0, 1, 0, 2, 0)
	winner := commit(f, 100, 1, first, 2, 0)
	loser := commit(f, 100, 2, first, 3, 2)
	last := commit(f, 200, full, winner, 2, 0)
	f.Trees = []Tree{{Device: full, Files: map[string]Digest{"c": last, "d": loser}}}
	return h, f
}

func TestGoodHistoryPassesAndIsTimed(t *testing.T) {
	h, _ := goodHistory()
	result := Check(h)
	require.Empty(t, result.Violations())
	require.Len(t, result.Timings, 4)
	for _, timing := range result.Timings {
		require.Equal(t, 20*time.Millisecond, timing.ToLast)
		require.EqualValues(t, 2, timing.Deliveries)
	}
}

func forgetLast(f *Folder) {
	f.Log, f.Sightings, f.Trees = f.Log[:len(f.Log)-1], f.Sightings[:len(f.Sightings)-3], nil
}

func TestEachBreachIsPinnedOnItsPromise(t *testing.T) {
	for name, c := range map[string]struct {
		promise Promise
		breach  func(*History, *Folder)
	}{
		"acknowledged, then forgotten": {SavedMeansSaved, func(_ *History, f *Folder) { commit(f, 300, 1, 4, 2, 0); forgetLast(f) }},
		"current content gone":         {SavedMeansSaved, func(_ *History, f *Folder) { f.Unreadable = []uint32{4} }},
		"forked chain":                 {OneChain, func(_ *History, f *Folder) { f.Log[3].Parent = f.Log[0].ID }},
		"silent overwrite":             {OneChain, func(_ *History, f *Folder) { f.Saves[3].Base = 1 }},
		"false conflict":               {OneChain, func(_ *History, f *Folder) { commit(f, 300, 1, 4, 4, 2); f.Trees = nil }},
		"rot uploaded":                 {NoPoison, func(_ *History, f *Folder) { commit(f, 300, full, 4, 2, 0); f.Saves, f.Trees = f.Saves[:4], nil }},
		"rot read":                     {NoPoison, func(_ *History, f *Folder) { f.Reads = []Read{{Content: 99}} }},
		"reordered":                    {InOrder, func(_ *History, f *Folder) { f.Sightings[1], f.Sightings[4] = f.Sightings[4], f.Sightings[1] }},
		"late":                         {InOrder, func(_ *History, f *Folder) { f.Sightings[11].At = at(10_300) }},
		"never delivered":              {InOrder, func(_ *History, f *Folder) { f.Sightings = f.Sightings[:11] }},
		"stale at the end":             {InOrder, func(_ *History, f *Folder) { f.Trees[0].Files["c"] = 2 }},
		"old content collected":        {Retention, func(_ *History, f *Folder) { f.Unreadable = []uint32{1} }},
		"blocks missing":               {Retention, func(h *History, _ *Folder) { h.MissingBlocks, h.Collected = 1, true }},
		"never uploaded":               {RealWork, func(_ *History, f *Folder) { forgetLast(f) }},
		"quarantined without cause":    {RealWork, func(h *History, f *Folder) { forgetLast(f); h.Kept = []Kept{{Content: 4}} }},
	} {
		h, f := goodHistory()
		c.breach(h, f)
		require.Equal(t, []Promise{c.promise}, slices.Collect(maps.Keys(Check(h).Broken)), name)
	}
}

func TestAnEmptySaveIsExcusedOnlyByALaterSaveOfTheSameFile(t *testing.T) {
	superseded := func(next Save) bool {
		return (&inquiry{folder: &Folder{
			Log:   []Revision{{File: 2, Name: "old"}, {File: 2, Name: "new"}, {File: 3, Name: "other"}},
			Saves: []Save{{Kind: workload.Replace, Name: "old", Content: empty}, next},
		}}).supersededEmpty(0)
	}
	require.True(t, superseded(Save{Kind: workload.Replace, Name: "new", Base: empty}))
	require.False(t, superseded(Save{Kind: workload.Replace, Name: "new", Base: 7}), "the emptying was lost")
	require.False(t, superseded(Save{Kind: workload.Replace, Name: "other", Base: empty}))
	require.False(t, superseded(Save{Kind: workload.Replace, Name: "new", Base: empty, Device: 1}))
}

func TestEqualBytesInMovedFilesAreMatchedByStem(t *testing.T) {
	q := &inquiry{circumstances: &circumstances{History: &History{}}, Result: newResult(), folder: &Folder{
		Log: []Revision{
			{Seq: 1, ID: wire.ID{1}, File: 2, Name: "file1 (conflict).dat", Content: 7},
			{Seq: 2, ID: wire.ID{2}, File: 3, Name: "file2-9.dat", Content: 7},
		},
		Saves: []Save{
			{Kind: workload.Replace, Name: "file1.dat", Content: 7, Started: at(1), Finished: at(1)},
			{Kind: workload.Replace, Name: "file2.dat", Content: 7, Started: at(2), Finished: at(2)},
		},
	}}
	require.True(t, q.linkChains())
	q.matchSaves()
	require.Equal(t, []int{0, 1}, q.landed)
}

func TestADeletionThatFollowsASaveIntoItsConflictCopyIsNotTakenForALaterOne(t *testing.T) {
	q := &inquiry{circumstances: &circumstances{History: &History{}}, Result: newResult(), folder: &Folder{
		Log: []Revision{
			{Seq: 1, ID: wire.ID{1}, File: 2, Name: "file1 (conflict).dat", Content: 7},
			{Seq: 2, ID: wire.ID{2}, Parent: wire.ID{1}, File: 2, Name: "file1 (conflict).dat", Deleted: true},
		},
		Saves: []Save{
			{Kind: workload.Replace, Name: "file1.dat", Content: 7, Started: at(1), Finished: at(1)},
			{Kind: workload.Delete, Name: "file1.dat", Started: at(2), Finished: at(2)},
			{Kind: workload.Delete, Name: "file2.dat", Started: at(3), Finished: at(3)}, // It lost to an edit.
		},
	}}
	require.True(t, q.linkChains())
	q.matchSaves()
	require.Equal(t, []int{0, 1, unneeded}, q.landed)
}

func TestAnAbsentMemberIsNeitherLateNorLast(t *testing.T) {
	h, f := goodHistory()
	f.Sightings[11].At = at(30_000)
	h.Outages = []Outage{{Span: Span{at(150), at(29_000)}, Device: 2}}
	result := Check(h)
	require.Empty(t, result.Violations())
	require.Equal(t, 20*time.Millisecond, result.Timings[3].ToLast)
}

func TestAnUndeliveredSaveIsInfinite(t *testing.T) {
	h, f := goodHistory()
	f.Sightings[11].Step = Learned
	result := Check(h)
	require.Equal(t, 1, result.Undelivered)
	require.Equal(t, Infinite, result.Timings[3].ToLast)
}

// BenchmarkPeak checks 2.4 million commits and 24 million deliveries, with a hot file in the first folder.
func BenchmarkPeak(b *testing.B) {
	h := &History{}
	for number := range 2360 {
		f := h.Folder(number)
		f.Members = []int32{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10}
		content := commit(f, 0, 1, 0, 2, 0)
		for i := range map[bool]int{true: 41_000, false: 1000}[number == 0] {
			content = commit(f, i+1, 1, content, 2, 0)
		}
	}
	for b.Loop() {
		require.Empty(b, Check(h).Violations())
	}
}
