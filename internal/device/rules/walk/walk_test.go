package walk

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type tree map[uint64][]Item

func grow(random *rand.Rand, files int) tree {
	t, directories := tree{}, []uint64{1}
	for id := uint64(2); files > 0; id++ {
		item, in := Item{ID: id, Name: fmt.Sprint(random.Uint32()), IsDir: random.IntN(10) == 0}, directories[random.IntN(len(directories))]
		if item.IsDir {
			directories = append(directories, id)
		} else {
			item.Name, item.Size, files = item.Name+[]string{".c", ".h", ".o"}[random.IntN(3)], 1+int64(random.ExpFloat64()*8000), files-1
		}
		t[in] = append(t[in], item)
	}
	return t
}

// visit goes depth first, as arrange has each directory.
func (t tree) visit(within []uint64, arrange func([]Item) []Item) (all []opening) {
	for _, item := range arrange(slices.Clone(t[within[len(within)-1]])) {
		if item.IsDir {
			all = append(all, t.visit(append(slices.Clone(within), item.ID), arrange)...)
		} else {
			all = append(all, opening{item, within})
		}
	}
	return all
}

// run counts round trips. What is asked for during one has come by the end of the next.
func (t tree) run(opens []opening) (trips int, used, fetched int64) {
	var w Walk
	sizes, comes := map[uint64]int64{}, map[uint64]int{}
	for _, items := range t {
		for _, item := range items {
			sizes[item.ID] = item.Size
		}
	}
	for _, o := range opens {
		if used += o.Size; comes[o.ID] == 0 {
			comes[o.ID], fetched = trips+1, fetched+o.Size
		}
		if w.Opened(o.Item, o.within, time.Time{}) {
			for _, id := range w.Next(1<<30, func(directory uint64) []Item { return t[directory] }) {
				comes[id], fetched = trips+1, fetched+sizes[id]
			}
		}
		trips = max(trips, comes[o.ID])
	}
	return trips, used, fetched
}

func TestAWalkWaitsSeldomAndWastesLittle(t *testing.T) {
	for name, arrange := range map[string]func([]Item) []Item{
		"as listed": func(items []Item) []Item { return items },
		"by name": func(items []Item) []Item {
			return slices.SortedFunc(slices.Values(items), func(a, b Item) int { return strings.Compare(a.Name, b.Name) })
		},
		"files first": func(items []Item) []Item {
			isDir := func(item Item) bool { return item.IsDir }
			return append(slices.DeleteFunc(slices.Clone(items), isDir), slices.DeleteFunc(items, func(item Item) bool { return !isDir(item) })...)
		},
		"one kind": func(items []Item) []Item {
			return slices.DeleteFunc(items, func(item Item) bool { return !item.IsDir && !strings.HasSuffix(item.Name, ".c") })
		},
	} {
		worst := 0.0
		for seed := range uint64(30) {
			random := rand.New(rand.NewPCG(seed, 1))
			files := grow(random, 1500)
			opens := files.visit([]uint64{1}, arrange)
			trips, _, _ := files.run(opens)
			worst = max(worst, float64(trips)/float64(len(opens)))
			for _, some := range [][]opening{opens, opens[:random.IntN(len(opens))]} {
				_, used, fetched := files.run(some)
				require.LessOrEqual(t, fetched, used*6/5+1<<20, "%s, seed %d", name, seed)
			}
		}
		require.Less(t, worst, 0.1, "%s: round trips for each file", name)
	}
}

func TestAFewFilesOrScatteredOnesAreNoWalk(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	files := grow(random, 3000)
	opens := files.visit([]uint64{1}, func(items []Item) []Item { return items })
	_, used, fetched := files.run(opens[:leastOpened-1])
	require.Equal(t, used, fetched)
	random.Shuffle(len(opens), func(i, j int) { opens[i], opens[j] = opens[j], opens[i] })
	_, used, fetched = files.run(opens[:100])
	require.Less(t, fetched, used*6/5+1<<20)
}
