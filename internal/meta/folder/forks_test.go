package folder

import (
	"testing"

	"github.com/stretchr/testify/require"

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
	m.Format = Format
	m.Fork(7)
	require.Equal(t, [][2]uint64{{7, 1}}, forks())
	require.EqualValues(t, 7, commit().Fork)
	m.Fork(7)
	require.Zero(t, commit().Fork)
	m.Fork(8)
	require.Equal(t, [][2]uint64{{7, 1}, {8, 3}}, forks())
}
