package folder

import (
	"slices"
	"testing"
	"time"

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

func TestARestoredOrderToDiscardCoversOnlyEarlierWork(t *testing.T) {
	const given, second = int64(24 * time.Hour), int64(time.Second)
	order, _ := (&wire.Brake{Folder: 1, Device: "dev1", State: wire.Brake_DISCARDING, StateNs: given}).MarshalVT()
	restored := kv.NewMemory()
	for e := range Restored(slices.Values([]pages.Entry{{Key: view{id: 1}.brakeKey("dev1"), Value: order}}), &wire.Restore{Number: 1}) {
		restored.Set(e.Key, e.Value)
	}
	for saved, want := range map[int64]wire.Brake_State{given - second: wire.Brake_DISCARDING, given + second: wire.Brake_COUNTING} {
		require.Equal(t, want, brake.Resume(view{restored, 1}.brake("dev1"), 3*given, 3*given, saved).State)
	}
}
