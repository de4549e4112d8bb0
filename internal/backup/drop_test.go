package backup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/pack"
	"vouch/internal/meta/folder"
	"vouch/internal/meta/pages"
	"vouch/internal/wire"
)

func block(n int) pack.Block {
	data := fmt.Append(nil, "block ", n)
	return pack.Block{Key: wire.BlockKey{Folder: wire.FolderID(1, uint32(n%3)), Hash: wire.Sum(data)}, Data: data}
}

// storeState stores a shard that retains some blocks, as an export would, and those blocks.
func storeState(t *testing.T, s store, retains func(n int) bool, keys ...string) Group {
	var blocks []pack.Block
	for n := range manyBlocks {
		if lower, _ := folder.BlockKeys(); retains(n) {
			blocks, keys = append(blocks, block(n)), append(keys, string(block(n).Key.Append(lower)))
		}
	}
	var cutter, lister pages.Cutter
	for _, key := range slices.Sorted(slices.Values(append(keys, "a", "c"))) {
		cutter.Add([]byte(key), []byte{1})
	}
	cutter.End()
	made := cutter.Take()
	for _, page := range made {
		lister.Add(page.First, page.Hash[:])
	}
	lister.End()
	var g Group
	for _, list := range lister.Take() {
		g.Lists, made = append(g.Lists, list.Hash[:]...), append(made, list)
	}
	for _, page := range made {
		blocks = append(blocks, pack.Block{Key: wire.BlockKey{Hash: page.Hash}, Data: page.Data})
	}
	require.NoError(t, s.put(blocks))
	return g
}

const manyBlocks = 12_000

func TestASweepInManyPassesKeepsJustWhatIsNeeded(t *testing.T) {
	defer func(usual uint64) { sweptAtOnce = usual }(sweptAtOnce)
	sweptAtOnce = manyBlocks / 5
	archive, err := Create(t.TempDir())
	require.NoError(t, err)
	defer archive.Close()
	states := []func(int) bool{
		func(n int) bool { return n < 11_000 },
		func(n int) bool { return n >= 100 && n < 11_003 },
		func(n int) bool { return n == 7 || n >= 103 && n < 11_005 },
	}
	require.NoError(t, archive.withStore(t.Context(), 1, func(s store) error {
		var all []*Manifest
		for _, retains := range states {
			all = append(all, &Manifest{Groups: []Group{{}, storeState(t, s, retains)}})
		}
		added := slices.Collect((&reader{store: s}).blocksSince(all[2].Groups[1], all[1].Groups[1]))
		require.ElementsMatch(t, []wire.BlockKey{block(7).Key, block(11_003).Key, block(11_004).Key}, added)

		require.NoError(t, s.sweep(t.Context(), all[1:]))
		for n := range manyBlocks {
			has, err := s.has(block(n).Key)
			require.NoError(t, err)
			require.Equal(t, states[1](n) || states[2](n), has, n)
		}
		for i, m := range all {
			found, err := s.verify(t.Context(), m.Groups[1], Group{}, &Progress{})
			require.NoError(t, err)
			require.Equal(t, i == 0, found.Damaged > 0)
		}
		return nil
	}))
}

func TestAPurgeIsErasedForUntilEveryBackupHasItAndNoLonger(t *testing.T) {
	archive, err := Create(t.TempDir())
	require.NoError(t, err)
	defer archive.Close()
	require.NoError(t, archive.withStore(t.Context(), 1, func(s store) error {
		lower, _ := folder.PurgeKeys()
		purge := string(lower.Number(block(0).Key.Folder).Number(7))
		backUp := func(purges ...string) *Manifest {
			return &Manifest{Groups: []Group{{}, storeState(t, s, func(n int) bool { return n < 9 }, purges...)}}
		}
		spare := 9
		erases := func(dropped *Manifest, kept ...*Manifest) bool {
			spare += 3 // Of the folder with the purge.
			require.NoError(t, s.put([]pack.Block{block(spare)}))
			require.NoError(t, s.doubtErased(append(kept, dropped), true))
			require.NoError(t, s.sweep(t.Context(), kept))
			freed, err := s.erasePurged(t.Context(), kept)
			require.NoError(t, err)
			return freed > 0
		}
		require.True(t, erases(backUp(), backUp(), backUp(purge)))
		require.True(t, erases(backUp(), backUp(purge)))
		require.False(t, erases(backUp(purge), backUp(purge)))
		require.NoError(t, s.doubtErased([]*Manifest{backUp(), backUp(purge)}, true), "one from after a rollback, whose drop is interrupted")
		require.True(t, erases(backUp(purge), backUp(purge)))
		return nil
	}))
}
