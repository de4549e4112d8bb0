package folder

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/brake"
	"vouch/internal/meta/kv"
	"vouch/internal/meta/pages"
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

func TestARestoreRepeatsNoOrderToDiscard(t *testing.T) {
	order, _ := (&wire.Brake{Folder: 1, Device: "dev1", State: wire.Brake_DISCARDING, StateNs: 1, Used: 7}).MarshalVT()
	restored := kv.NewMemory()
	for e := range Restored(slices.Values([]pages.Entry{{Key: view{id: 1}.brakeKey("dev1"), Value: order}}), &wire.Restore{Number: 1}) {
		restored.Set(e.Key, e.Value)
	}
	b := brake.Resume(view{restored, 1}.brake("dev1"), 2, 2, 2)
	require.Equal(t, wire.Brake_COUNTING, b.State)
	require.EqualValues(t, 7, b.Used)
}
