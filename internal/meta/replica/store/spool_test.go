package store_test

import (
	"bytes"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/kv"
	"vouch/internal/meta/replica/store"
)

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestAChangeLargerThanMemoryIsCommittedWhole(t *testing.T) {
	dir, disk, s := founded(t)
	const values = 200
	key := func(i uint64) kv.Key { return kv.Table('a').Number(i) }
	want := func(i uint64) []byte {
		switch i {
		case 1, 150:
			return nil
		case 2, 151:
			return []byte("small")
		}
		return bytes.Repeat([]byte{byte(i)}, 1<<20)
	}
	requireAll := func(r kv.Reader) {
		seen := 0
		kv.ScanBack(r, key(0), key(values), func(k, value []byte) bool {
			seen++
			return bytes.Equal(want(kv.LastNumber(k)), value)
		})
		require.Equal(t, values-2, seen)
		for _, i := range []uint64{0, 1, 2, 149, 150, 151} {
			require.True(t, bytes.Equal(want(i), kv.Get(r, key(i))), i)
			require.True(t, bytes.Equal(want(i), kv.GetAll(r, []kv.Key{key(i)})[0]), i)
		}
	}
	apply(t, s, 1, 2, func(tx *store.Tx) { tx.Set(key(1), []byte("earlier")) })
	apply(t, s, 1, 3, func(tx *store.Tx) {
		before := liveBytes()
		for i := range uint64(values) {
			tx.Set(key(i), bytes.Repeat([]byte{byte(i)}, 1<<20))
		}
		require.Less(t, liveBytes()-before, 64<<20)
		require.True(t, bytes.Equal(want(199), kv.Get(tx, key(199))))
		tx.Delete(key(1))
		tx.Delete(key(150))
		tx.Set(key(2), want(2))
		tx.Set(key(151), want(151))
		requireAll(tx)
	})
	apply(t, s, 1, 4, func(*store.Tx) {})
	left, err := filepath.Glob(filepath.Join(dir, "raft.incoming", "*"))
	require.NoError(t, err)
	require.Empty(t, left)

	s.Close()
	s, err = disk.Open(quiet)
	require.NoError(t, err)
	defer s.Close()
	groups, err := s.Load()
	require.NoError(t, err)
	require.EqualValues(t, 4, groups[1].Applied.Index)
	view := s.View(1)
	defer view.Close()
	requireAll(view)
}
