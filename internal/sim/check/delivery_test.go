package check

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// watcher is a member that saves nothing. Each case says what it saw.
const watcher = 9

func saw(ms int, step Step, seq uint32) Sighting {
	return Sighting{At: at(ms), Device: watcher, Seq: seq, Print: seq, Step: step}
}

// watched has revisions of one file, of these sizes, acknowledged at 0 ms, 100 ms and so on.
func watched(sizes []int64, sightings ...Sighting) (*History, *Folder) {
	h := &History{}
	f := h.Folder(0)
	f.Members = []int32{1, 2}
	var content Digest
	for i, size := range sizes {
		content = commit(f, 100*i-5, 1, content, 2, 0)
		f.Log[i].Size = size
	}
	f.Members, f.Sightings = append(f.Members, watcher), append(f.Sightings, sightings...)
	return h, f
}

func TestPromiseFourIsAboutReadingAndNotHearing(t *testing.T) {
	const small, large = SmallFile, SmallFile + 1
	heard, heardBoth := []Sighting{saw(20, Learned, 1)}, []Sighting{saw(20, Learned, 1), saw(120, Learned, 2)}
	slow := func(device int32, starvedFrom int, said ...int) func(*History) {
		return func(h *History) {
			h.Starved = map[int32][]Span{device: {{at(starvedFrom), at(30_000)}}}
			for ends := range slices.Chunk(said, 2) {
				for from := ends[0]; from < ends[1]; from += 500 {
					h.Confessions = append(h.Confessions, Confession{Span{at(from), at(from + 500)}, device})
				}
			}
		}
	}
	away := func(from, to int, device int32) func(*History) {
		return func(h *History) { h.Outages = []Outage{{Span: Span{at(from), at(to)}, Device: device}} }
	}
	for name, c := range map[string]struct {
		sizes       []int64
		first, then []Sighting
		setting     func(*History)
		want        Late
	}{
		"small, whole at the limit":          {[]int64{small}, heard, []Sighting{saw(10_000, Shown, 1)}, nil, Late{}},
		"small, whole just after":            {[]int64{small}, heard, []Sighting{saw(10_001, Shown, 1)}, nil, Late{Small: 1}},
		"small, only streaming":              {[]int64{small}, heard, []Sighting{saw(30, Streaming, 1), saw(11_000, Shown, 1)}, nil, Late{Small: 1}},
		"small, found only by a late sync":   {[]int64{0}, heard, []Sighting{saw(11_000, Synced, 1)}, nil, Late{Small: 1}},
		"large, whole in time":               {[]int64{large}, heard, []Sighting{saw(9_000, Shown, 1)}, nil, Late{}},
		"large, streaming in time":           {[]int64{large}, heard, []Sighting{saw(10_000, Streaming, 1), saw(90_000, Shown, 1)}, nil, Late{}},
		"large, streaming late":              {[]int64{large}, heard, []Sighting{saw(10_001, Streaming, 1), saw(90_000, Shown, 1)}, nil, Late{Large: 1}},
		"large, old until downloaded":        {[]int64{large}, heard, []Sighting{saw(90_000, Shown, 1)}, nil, Late{Large: 1}},
		"even the news is late":              {[]int64{small}, nil, []Sighting{saw(10_001, Delivered, 1)}, nil, Late{News: 1}},
		"a later revision stands in":         {[]int64{small, small}, heardBoth, []Sighting{saw(10_000, Shown, 2)}, nil, Late{}},
		"but does not restart the clock":     {[]int64{small, small}, heardBoth, []Sighting{saw(10_050, Shown, 2)}, nil, Late{Small: 1}},
		"an earlier one does not":            {[]int64{small, small}, heardBoth, []Sighting{saw(130, Shown, 1), saw(11_000, Shown, 2)}, nil, Late{Small: 1}},
		"a later large one streams":          {[]int64{small, large}, heardBoth, []Sighting{saw(200, Streaming, 2), saw(90_000, Shown, 2)}, nil, Late{}},
		"a later small one must be whole":    {[]int64{large, small}, heardBoth, []Sighting{saw(200, Streaming, 2), saw(90_000, Shown, 2)}, nil, Late{Small: 1, Large: 1}},
		"away, and in time after its return": {[]int64{small}, heard, []Sighting{saw(39_000, Shown, 1)}, away(50, 30_000, watcher), Late{Excused: 1}},
		"away, and late after its return":    {[]int64{small}, heard, []Sighting{saw(41_000, Shown, 1)}, away(50, 30_000, watcher), Late{Small: 1, Returning: 1}},
		"away only once it was late":         {[]int64{small}, heard, []Sighting{saw(31_000, Shown, 1)}, away(10_500, 30_000, watcher), Late{Small: 1}},
		"another device was away":            {[]int64{small}, heard, []Sighting{saw(31_000, Shown, 1)}, away(50, 30_000, 2), Late{Small: 1}},
		"a partition": {[]int64{small}, heard, []Sighting{saw(39_000, Shown, 1)},
			func(h *History) { h.Partitions = []Span{{at(50), at(30_000)}} }, Late{Excused: 1}},
		"starved, and it said so":                {[]int64{small}, heard, []Sighting{saw(20_000, Shown, 1)}, slow(watcher, 0, 6000, 19_500), Late{Confessed: 1}},
		"starved, and it said so too late":       {[]int64{small}, heard, []Sighting{saw(20_000, Shown, 1)}, slow(watcher, 0, 11_000, 20_000), Late{Small: 1, Starved: 1}},
		"starved, and it stopped saying so":      {[]int64{small}, heard, []Sighting{saw(20_000, Shown, 1)}, slow(watcher, 0, 6000, 18_000), Late{Small: 1, Starved: 1}},
		"starved, and it said so now and then":   {[]int64{small}, heard, []Sighting{saw(20_000, Shown, 1)}, slow(watcher, 0, 6000, 12_000, 14_000, 20_000), Late{Small: 1, Starved: 1}},
		"starved, and it said nothing":           {[]int64{small}, heard, []Sighting{saw(10_500, Shown, 1)}, slow(watcher, 0), Late{Small: 1, Starved: 1}},
		"it said so, and was starved only later": {[]int64{small}, heard, []Sighting{saw(20_000, Shown, 1)}, slow(watcher, 11_000, 6000, 20_000), Late{Small: 1}},
		"another was starved, and said so":       {[]int64{small}, heard, []Sighting{saw(20_000, Shown, 1)}, slow(2, 0, 6000, 20_000), Late{Small: 1}},
		"within the clocks' error": {[]int64{small}, heard, []Sighting{saw(10_030, Shown, 1)},
			func(h *History) { h.ClockError = 20 * time.Millisecond }, Late{}},
	} {
		h, _ := watched(c.sizes, slices.Concat(c.first, c.then)...)
		if c.setting != nil {
			c.setting(h)
		}
		result := Check(h)
		require.Equal(t, c.want, result.Late, name)
		if c.want.News+c.want.Small+c.want.Large == 0 {
			require.Empty(t, result.Violations(), name)
		} else {
			require.Equal(t, []Promise{InOrder}, slices.Collect(maps.Keys(result.Broken)), name)
		}
	}
}

func TestACommitThatWaitsIsNotLateButIsTimed(t *testing.T) {
	h, f := watched([]int64{4096}, saw(20, Delivered, 1))
	f.Saves[0].Due, f.Saves[0].Started, f.Saves[0].Finished = at(-60_000), at(-60_000), at(-60_000)
	result := Check(h)
	require.Empty(t, result.Violations())
	require.Equal(t, 60_020*time.Millisecond, result.Timings[0].ToLast)
}

func TestAStreamIsTimedToItsEndAndMustHaveOne(t *testing.T) {
	h, f := watched([]int64{1 << 30}, saw(20, Learned, 1), saw(30, Streaming, 1), saw(89_995, Shown, 1))
	require.Equal(t, 90*time.Second, Check(h).Timings[0].ToLast)
	f.Sightings = f.Sightings[:len(f.Sightings)-1]
	result := Check(h)
	require.Equal(t, 1, result.Undelivered)
	require.Equal(t, 1, result.Broken[InOrder])
}

func TestAStreamMayNotGoBack(t *testing.T) {
	h, _ := watched([]int64{1 << 30, 1 << 30}, saw(20, Learned, 1), saw(120, Learned, 2), saw(130, Streaming, 2), saw(140, Shown, 1), saw(150, Shown, 2))
	require.Equal(t, map[Promise]int{InOrder: 1}, Check(h).Broken)
}

func TestAnApplicationMustGetWhatItsDeviceSaysItShows(t *testing.T) {
	broken := func(shown uint32, got Digest) map[Promise]int {
		h, f := watched([]int64{1, 1, 1}, saw(20, Delivered, 1), saw(120, Delivered, 2), saw(220, Delivered, 3))
		f.Reads = []Read{{Device: watcher, Shown: shown, Content: got}}
		return Check(h).Broken
	}
	require.Empty(t, broken(2, 2))
	require.Empty(t, broken(2, 3))
	require.Empty(t, broken(0, 1))
	require.Equal(t, map[Promise]int{InOrder: 1}, broken(2, 1))
}
