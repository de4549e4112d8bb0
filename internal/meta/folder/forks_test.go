package folder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/wire"
)

func TestAFolderRecordsWhereEachRecoveryWentOn(t *testing.T) {
	m, file := NewMemory(), uint64(10)
	commit := func() *wire.Revision {
		file++
		id := derive(nil, file)[:wire.IDSize]
		_, added := m.Commit(1, "dev1", &wire.Op{Id: id, File: file, Kind: wire.Kind_DIRECTORY, Place: &wire.Place{Directory: wire.RootDirectory, Name: []byte{'a' + byte(file)}}, Attributes: &wire.Attributes{}})
		return added[0]
	}
	forks := func() (all [][2]uint64) {
		reply, err := Snapshot(m.View(), &wire.SnapshotRequest{Folder: 1})
		require.NoError(t, err)
		for _, fork := range reply.Forks {
			all = append(all, [2]uint64{fork.Id, fork.Seq})
		}
		return all
	}
	m.Format = 4
	m.Fork(6)
	require.Zero(t, commit().Fork, "replicas of the last release must store the same")
	m.Format = formats.Shard
	m.Fork(7)
	require.Equal(t, [][2]uint64{{7, 1}}, forks())
	require.EqualValues(t, 7, commit().Fork)
	m.Fork(7)
	require.Zero(t, commit().Fork)
	m.Fork(8)
	require.Equal(t, [][2]uint64{{7, 1}, {8, 3}}, forks())
}

func TestARecoveryEndsEveryLockOnce(t *testing.T) {
	w := lockedWorld(t)
	w.lock("dev2", "b")
	w.Apply(&wire.ShardCommand{Era: 1})
	require.Len(t, w.locks(), 2, "an earlier log must replay the same")
	news := w.Apply(&wire.ShardCommand{Era: 2, EraEndsLocks: true}).Commits
	require.Empty(t, w.locks())
	require.Len(t, news, 1)
	require.Len(t, news[0].Locks.Ended, 2)
	w.lock("dev2", "d/e/a")
	w.Apply(&wire.ShardCommand{Era: 2, EraEndsLocks: true})
	require.Equal(t, map[string]string{"d/e/a": "dev2"}, w.locks())
}
