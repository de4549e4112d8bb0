package store_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
	"vouch/internal/meta/replica/consensus"
	"vouch/internal/meta/replica/store"
)

func longestLog(t *testing.T, fs vfs.FS) (size int64) {
	names, err := fs.List("data/raft")
	require.NoError(t, err)
	for _, name := range names {
		if info, err := fs.Stat("data/raft/" + name); err == nil && strings.HasSuffix(name, ".log") {
			size = max(size, info.Size())
		}
	}
	return size
}

// The values fill several logs, so padded ones are also closed and reused.
func TestAPaddedLogIsNeitherLossNorDamageAfterAPowerCut(t *testing.T) {
	open := func(fs vfs.FS) (*store.Store, func()) {
		locked, err := store.Lock(fs, "data")
		require.NoError(t, err)
		s, err := locked.Open(quiet)
		require.NoError(t, err)
		return s, func() { s.Close(); locked.Close() }
	}
	fs := vfs.NewCrashableMem()
	s, stop := open(fs)
	defer stop()
	require.NoError(t, s.Found([]byte("cluster"), map[uint32]consensus.Stored{1: consensus.Founded([]string{"a"}, false)}))
	var crashes []*vfs.MemFS
	for i := range uint64(8 * disk.QuietRun) {
		time.Sleep(disk.QuietGap)
		apply(t, s, 1, 2+i, func(tx *store.Tx) { tx.Set(fmt.Append(nil, i), bytes.Repeat([]byte{1}, 15_000)) })
		if crashes = append(crashes, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(i, 0))})); i == disk.QuietRun+1 {
			require.Greater(t, longestLog(t, fs), int64(1<<20))
		}
	}
	for i, crashed := range crashes {
		s, stop := open(crashed)
		groups, err := s.Load()
		require.NoError(t, err)
		require.EqualValues(t, 2+i, groups[1].Applied.Index)
		stop()
	}
}
