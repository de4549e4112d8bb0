package workload

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAScatteredEventStrikesItsVictimsInTurn(t *testing.T) {
	p := planned(t, `events = [{ at = "10s", kind = "bit_flip", count = 4, lasts = "20s", scattered = true }, { at = "40s", kind = "bit_flip", count = 4, lasts = "9s" }]`)
	for nth := range 4 {
		require.Equal(t, time.Duration(10+5*nth)*time.Second, p.Hits[0].Strike(nth).From)
		require.Equal(t, p.Hits[1], p.Hits[1].Strike(nth))
	}
}

func TestKeysThatAnEventCannotUseAreRefused(t *testing.T) {
	for events, complaint := range map[string]string{
		`{ kind = "power_cut", lasts = "5s", scattered = true }`:                           "can be scattered",
		`{ kind = "bit_flip", scattered = true }`:                                          "can be scattered",
		`{ kind = "offline", files = 5 }`:                                                  "takes no files",
		`{ kind = "power_cut", files = -5 }`:                                               "files is -5",
		`{ kind = "stale_index", same_devices = true }`:                                    "the one before it",
		`{ kind = "kill", role = "meta" }, { kind = "stale_index", same_devices = true }`:  "the one before it",
		`{ kind = "power_cut" }, { kind = "stale_index", same_devices = true, count = 2 }`: "takes no count",
	} {
		_, err := loaded(t, "events = ["+events+"]")
		require.ErrorContains(t, err, complaint)
	}
}

func TestTheDayIsThePeakWithEveryDeviceFull(t *testing.T) {
	peak, err := Load("../../../workloads/peak.toml")
	require.NoError(t, err)
	day, err := Load("../../../workloads/day.toml")
	require.NoError(t, err)
	require.Equal(t, []any{peak.Seed, peak.Duration, peak.Devices, peak.Folders, peak.Saves}, []any{day.Seed, day.Duration, *day.Full, day.Folders, day.Saves})

	p, victims := NewPlan(day, nil), map[EventKind][]int{}
	for _, hit := range p.Hits {
		victims[hit.Kind] = hit.Victims
	}
	require.GreaterOrEqual(t, len(victims[BitFlip])+len(victims[RewindTime]), 30_000)
	var archived []int
	for _, share := range p.Shares {
		if share.Files == 2000 {
			archived = append(archived, share.Members...)
		}
	}
	require.Len(t, archived, 3000)
	require.Equal(t, archived, victims[PowerCut])
	require.Equal(t, archived, victims[StaleIndex])
}

func TestDemandCountsWhatStaysOnEachMember(t *testing.T) {
	w, err := loaded(t, "")
	require.NoError(t, err)
	w.Folders, w.Saves.Sizes = Folders{Count: 1, Members: []Members{{3, 1}}, Files: 2}, []Size{{5000, 1}}
	for kind, grows := range map[Kind]int{Replace: 0, Rename: 0, Create: 1, Copy: 1} {
		w.Saves.Kinds = map[Kind]float64{kind: 1}
		p := NewPlan(w, nil)
		saves, want := len(slices.Collect(p.AllSaves())), make([]int64, w.Devices)
		demand := p.Demand()
		for _, member := range p.Shares[0].Members {
			want[member] = int64(2+grows*saves) * 8192
			require.Equal(t, saves, demand.Changes[member])
		}
		require.Equal(t, want, demand.Stored, kind)
	}
}
