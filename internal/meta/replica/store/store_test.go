package store_test

import (
	"bytes"
	"crypto/rand"
	"log/slog"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"vouch/internal/meta/kv"
	"vouch/internal/meta/replica/consensus"
	"vouch/internal/meta/replica/store"
)

var quiet = slog.New(slog.DiscardHandler)

func founded(t *testing.T) (string, *store.Disk, *store.Store) {
	dir := t.TempDir()
	disk, err := store.Lock(vfs.Default, dir)
	require.NoError(t, err)
	t.Cleanup(func() { disk.Close() })
	s, err := disk.Open(quiet)
	require.NoError(t, err)
	members := consensus.Founded([]string{"a"}, false)
	require.NoError(t, s.Found([]byte("cluster"), map[uint32]consensus.Stored{1: members, 2: members}))
	return dir, disk, s
}

func apply(t *testing.T, s *store.Store, group uint32, index uint64, change func(*store.Tx)) {
	tx := s.Begin(group)
	defer tx.Close()
	change(tx)
	require.NoError(t, tx.Commit(index, consensus.Position{Term: 1, Index: index}))
	require.NoError(t, s.Write(nil))
}

func keys(t *testing.T, scan func(lower, upper []byte, visit func(key, value []byte) bool) error, lower, upper []byte) (found []string) {
	require.NoError(t, scan(lower, upper, func(key, _ []byte) bool { found = append(found, string(key)); return true }))
	return found
}

func TestEachGroupSeesOnlyItsOwnKeys(t *testing.T) {
	_, _, s := founded(t)
	defer s.Close()
	apply(t, s, 2, 2, func(tx *store.Tx) { tx.Set([]byte("other"), nil) })
	apply(t, s, 1, 2, func(tx *store.Tx) {
		for _, key := range []string{"", "a", "b", "c", "d", "\xff\xff"} {
			tx.Set([]byte(key), nil)
		}
		tx.Delete([]byte("a"))
		tx.Delete([]byte("c"))
		require.Equal(t, []string{"b", "d"}, keys(t, tx.Scan, []byte("a"), []byte("e")))
	})
	view := s.View(1)
	defer view.Close()
	apply(t, s, 1, 3, func(tx *store.Tx) { tx.Delete([]byte("b")) })
	require.Equal(t, []string{"\xff\xff", "d", "b", ""}, keys(t, view.ScanBack, nil, nil))
	require.Empty(t, keys(t, view.Scan, []byte("z"), []byte("a")))
	present, err := view.Get([]byte("b"))
	require.NoError(t, err)
	require.Equal(t, []byte{}, present)
	absent, err := view.Get([]byte("other"))
	require.NoError(t, err)
	require.Nil(t, absent)
}

func TestASnapshotReplacesOneGroupWhole(t *testing.T) {
	_, _, from := founded(t)
	defer from.Close()
	_, _, to := founded(t)
	defer to.Close()
	apply(t, from, 1, 2, func(tx *store.Tx) {
		for _, key := range []string{"a", "b", "c"} {
			tx.Set([]byte(key), make([]byte, 700_000))
		}
	})
	for group := range uint32(2) {
		apply(t, to, group+1, 2, func(tx *store.Tx) { tx.Set([]byte("old"), nil) })
	}
	export, err := from.Export(1, 5)
	require.NoError(t, err)
	defer export.Close()
	apply(t, from, 1, 3, func(tx *store.Tx) { tx.Set([]byte("late"), nil) })
	in, err := to.Import(export.Header)
	require.NoError(t, err)
	defer in.Discard()
	for last := false; !last; {
		chunk, err := export.Next()
		require.NoError(t, err)
		require.NoError(t, in.Add(chunk))
		last = chunk.Last
	}
	require.NoError(t, in.Install())
	for group, want := range map[uint32][]string{1: {"a", "b", "c"}, 2: {"old"}} {
		view := to.View(group)
		require.Equal(t, want, keys(t, view.Scan, nil, nil))
		view.Close()
	}
}

func flipBit(t *testing.T, dir, pattern string, fromEnd int) {
	paths, err := filepath.Glob(filepath.Join(dir, "raft", pattern))
	require.NoError(t, err)
	data, err := os.ReadFile(slices.Max(paths))
	require.NoError(t, err)
	data[len(data)-fromEnd] ^= 1
	require.NoError(t, os.WriteFile(slices.Max(paths), data, 0o600))
}

// Pebble itself opens this database without complaint.
func TestAHoleInTheMiddleOfHistoryIsDamage(t *testing.T) {
	dir, disk, s := founded(t)
	large := make([]byte, 1<<20)
	index := uint64(2)
	for flushed := false; !flushed; index++ {
		apply(t, s, 1, index, func(tx *store.Tx) { tx.Set([]byte("key"), large) })
		tables, err := filepath.Glob(filepath.Join(dir, "raft", "*.sst"))
		require.NoError(t, err)
		flushed = tables != nil
	}
	apply(t, s, 1, index, func(*store.Tx) {})
	s.Close()
	logs, err := filepath.Glob(filepath.Join(dir, "raft", "*.log"))
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(logs[0])) // Flushed, so Pebble would soon reuse it.
	flipBit(t, dir, "MANIFEST-*", 3)
	_, err = disk.Open(quiet)
	require.ErrorIs(t, err, store.ErrDamaged)
	require.ErrorContains(t, err, "earlier writes are missing")
}

func TestScrubFindsRotThatNobodyReads(t *testing.T) {
	dir, disk, s := founded(t)
	apply(t, s, 1, 2, func(tx *store.Tx) {
		for key := range 250 {
			tx.Set([]byte{byte(key)}, []byte(strings.Repeat(rand.Text(), 4)+rand.Text()+rand.Text()))
		}
	})
	s.Close()
	s, err := disk.Open(quiet)
	require.NoError(t, err)
	defer s.Close()
	require.NoError(t, s.Scrub(t.Context()))
	flipBit(t, dir, "*.sst", 8000)
	require.ErrorIs(t, s.Scrub(t.Context()), store.ErrDamaged)
	require.ErrorIs(t, s.Write(nil), store.ErrDamaged)
}

func TestAChangeAlwaysAgreesWithAPlainKeySpace(t *testing.T) {
	_, _, s := founded(t)
	defer s.Close()
	random, plain := mathrand.New(mathrand.NewPCG(1, 2)), kv.NewMemory()
	key := func() kv.Key { return kv.Table('a').Number(random.Uint64N(12)) }
	for index := range uint64(300) {
		apply(t, s, 1, index+2, func(tx *store.Tx) {
			for range random.IntN(40) {
				switch k := key(); random.IntN(16) {
				case 0:
					require.Equal(t, keys(t, plain.Scan, key()[:1], k), keys(t, tx.Scan, key()[:1], k))
				case 1:
					asked := []kv.Key{k, key(), key(), k}
					want, _ := plain.GetAll(asked)
					got, err := tx.GetAll(asked)
					require.NoError(t, err)
					require.Equal(t, want, got)
				case 2, 3, 4:
					plain.Delete(k)
					tx.Delete(k)
				case 5, 6, 7, 8, 9:
					value := bytes.Repeat([]byte{byte(random.Int())}, random.IntN(4)*random.IntN(200))
					plain.Set(k, value)
					tx.Set(k, value)
					clear(value)
				default:
					got := kv.Get(tx, k)
					require.Equal(t, kv.Get(plain, k), got)
					clear(got)
				}
			}
		})
	}
}
