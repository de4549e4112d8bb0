package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARemovedMemberIsOwedNothingAndMayGetNothing(t *testing.T) {
	got, kept := []Sighting{saw(20, Delivered, 1)}, map[Promise]int{}
	for name, c := range map[string]struct {
		removedAt int // The one save began at -5.
		sightings []Sighting
		fetches   []Fetch
		broken    map[Promise]int
	}{
		"it never gets a later save":      {-1000, nil, nil, kept},
		"nor one that was on its way":     {9000, nil, nil, kept},
		"but one was overdue already":     {11_000, nil, nil, map[Promise]int{InOrder: 1}},
		"a save within the deadline":      {-5005, got, nil, kept},
		"which a slow link held":          {-5005, []Sighting{saw(9000, Delivered, 1)}, nil, kept},
		"a save after the deadline":       {-5006, got, nil, map[Promise]int{MembersOnly: 1}},
		"even the news of that":           {-5006, []Sighting{saw(20, Learned, 1)}, nil, map[Promise]int{MembersOnly: 1}},
		"a block asked for in time":       {100, got, []Fetch{{watcher, at(5100)}}, kept},
		"a block asked for too late":      {100, got, []Fetch{{watcher, at(5101)}}, map[Promise]int{MembersOnly: 1}},
		"a block for one that has stayed": {100, got, []Fetch{{2, at(9000)}}, kept},
	} {
		h, f := watched([]int64{1}, c.sightings...)
		f.Removals, f.Fetches = []Removal{{watcher, at(c.removedAt - 10), at(c.removedAt)}}, c.fetches
		require.Equal(t, c.broken, Check(h).Broken, name)
	}
}

func TestALargeFileIsTimedFromItsFirstByteToItsLastMember(t *testing.T) {
	const others, last = 1015 * time.Millisecond, 9 * time.Second
	during := Span{at(100), at(200)}
	for name, c := range map[string]struct {
		setting    func(*History, *Folder)
		all, sound time.Duration
	}{
		"sound":          {func(*History, *Folder) {}, last, last},
		"slowed":         {func(h *History, _ *Folder) { h.Slowed = map[int32][]Span{watcher: {during}} }, last, others},
		"slowed earlier": {func(h *History, _ *Folder) { h.Slowed = map[int32][]Span{watcher: {{at(-3000), at(-2000)}}} }, last, last},
		"cut off":        {func(h *History, _ *Folder) { h.Outages = []Outage{{Span: during, Device: watcher}} }, last, others},
		"removed":        {func(_ *History, f *Folder) { f.Removals = []Removal{{watcher, at(100), at(200)}} }, others, others},
		"never whole":    {func(_ *History, f *Folder) { f.Sightings = f.Sightings[:len(f.Sightings)-1] }, Infinite, Infinite},
	} {
		h, f := watched([]int64{1 << 30}, saw(20, Learned, 1), saw(30, Streaming, 1), saw(8000, Shown, 1))
		save := &f.Saves[0]
		save.Name, save.Size, save.Due, save.Started = "0large_file1.dat", 1<<30, at(-1500), at(-1000)
		c.setting(h, f)
		require.Equal(t, []LargeFile{{at(-1000), 1 << 30, c.all, c.sound}}, Check(h).LargeFiles, name)
	}
}
