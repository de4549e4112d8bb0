package workload

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
)

func edited(t *testing.T, replacements ...string) (Workload, error) {
	t.Helper()
	text, err := os.ReadFile("testdata/every-key.toml")
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "w.toml")
	require.NoError(t, os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(text))), 0o600))
	return Load(path)
}

func planOf(t *testing.T, replacements ...string) *Plan {
	t.Helper()
	w, err := edited(t, replacements...)
	require.NoError(t, err)
	return NewPlan(w.Scale(0.1).ChooseFull(100), map[identity.Role]int{identity.Meta: 3})
}

func TestPlanFollowsTheFile(t *testing.T) {
	p := planOf(t)
	sizes := map[int]int{}
	for _, share := range p.Shares {
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(share.Members))), len(share.Members))
		sizes[len(share.Members)]++
	}
	require.Equal(t, map[int]int{3: 280, 40: 116, 500: 4}, sizes)
	require.Len(t, p.Hits[0].Victims, 300)
	require.Len(t, p.Preload(7), 50)

	saves := slices.Collect(p.AllSaves())
	require.InEpsilon(t, 200*120, len(saves), 0.03)
	require.True(t, slices.IsSortedFunc(saves, func(a, b Save) int { return int(a.Due - b.Due) }))
	kinds, folders := map[Kind]int{}, map[int]int{}
	for _, save := range saves {
		kinds[save.Kind]++
		folders[save.Folder]++
		require.True(t, slices.Contains(p.Shares[save.Folder].Members, save.Device))
		require.False(t, save.Due >= 30*time.Second && save.Due < 40*time.Second && slices.Contains(p.Hits[0].Victims, save.Device))
	}
	for kind, weight := range p.Saves.Kinds {
		require.InDelta(t, weight/100, float64(kinds[kind])/float64(len(saves)), 0.01, kind)
	}
	require.InEpsilon(t, 1.866, float64(folders[0])/float64(folders[1]), 0.1)
}

func TestPlanRepeatsFromItsSeed(t *testing.T) {
	first := slices.Collect(planOf(t).AllSaves())
	require.True(t, slices.Equal(first, slices.Collect(planOf(t).AllSaves())))
	require.False(t, slices.Equal(first, slices.Collect(planOf(t, "seed = 1", "seed = 2").AllSaves())))
}

func TestBurstsAndRaces(t *testing.T) {
	burst := slices.Collect(planOf(t, `"power_cut"`, "\"burst\"\nfactor = 3").AllSaves())
	require.InEpsilon(t, 200*(120+2*10), len(burst), 0.03)

	racers := map[int]int{}
	for save := range planOf(t, "power_cut", "race", "count = 3000", "count = 500", "per_second = 2000", "per_second = 0").AllSaves() {
		racers[save.Race]++
	}
	require.Len(t, racers, 11)
	require.Equal(t, 50, racers[10])
}

func TestMistakesAreNamed(t *testing.T) {
	for _, c := range [][3]string{
		{"devices = 20000", "device = 20000", `unknown key "device"`},
		{"devices = 20000", "devices = 0", "devices is 0"},
		{`"120s"`, "120", "is not a duration such as 90s"},
		{"touch = 1", "tuoch = 1", `unknown kind "tuoch"`},
		{"power_cut", "flood", `event 1: the kind "flood" is unknown`},
		{"power_cut", "kill", "kill needs a role"},
		{"power_cut", "burst", "burst needs a factor"},
		{`"30s"`, `"3m"`, "outside the run"},
		{"skew = 0.9", "skew = nan", "folders.skew is NaN"},
		{"weight = 70", "weight = -70", "a weight in folders.members"},
		{"files = 50", "files = 5000000000", "folders.files"},
	} {
		_, err := edited(t, c[0], c[1])
		require.ErrorContains(t, err, c[2])
	}
}

func TestOnlyTextCompresses(t *testing.T) {
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	for text, ratio := range map[bool]float64{true: 0.33, false: 1} {
		data := Content{Size: 100_001, Seed: 1, Text: text}.Block(0)
		require.Len(t, data, 100_001)
		require.InDelta(t, ratio, float64(len(encoder.EncodeAll(data, nil)))/100_001, 0.07)
	}
}

func TestAnOutlineRemakesAnEditedBlock(t *testing.T) {
	for _, size := range []int64{1, 7, 1024, 1027, 8192, 100_001} {
		block := Content{Size: size, Seed: uint64(size), Text: size%2 == 0}.Block(0)
		for seed := range uint64(6) {
			require.Equal(t, block, OutlineOf(block).Block(), "%d bytes after %d edits", size, seed)
			save := Save{Kind: Patch, Content: Content{Seed: seed * 77, Text: seed%2 == 0}}
			if size%EditBytes == 0 && seed > 2 {
				save.Kind = Append
			}
			offset, data := save.Edit(int64(len(block)))
			block = slices.Concat(block[:offset], data, block[min(int(offset)+len(data), len(block)):])
		}
	}
	require.Less(t, OutlineOf(Content{Size: 1 << 30}.Block(9)).Bytes(), 100)
}
