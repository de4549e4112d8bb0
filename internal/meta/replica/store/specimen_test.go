package store_test

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"vouch/internal/meta/replica/consensus"
	"vouch/internal/meta/replica/store"
	"vouch/internal/wire"
)

var writeSpecimen = flag.String("write-specimen", "", "save a database of the current format in this new directory")

// The specimen has a table, and later changes that are only in its write-ahead log.
func TestSpecimenOfFormat1(t *testing.T) {
	record := &wire.RaftRecord{Term: 4, Vote: 9, Commit: 3, StartTerm: 1, StartIndex: 1}
	if *writeSpecimen != "" {
		dir, disk, s := founded(t)
		apply(t, s, 1, 2, func(tx *store.Tx) { tx.Set([]byte("in a table"), nil) })
		s.Close()
		s, err := disk.Open(quiet)
		require.NoError(t, err)
		apply(t, s, 1, 3, func(tx *store.Tx) { tx.Set([]byte("in the log"), nil) })
		entry := consensus.DecodeEntry(2, &wire.RaftEntry{Term: 1, Data: []byte("command")})
		require.NoError(t, s.Write([]store.GroupWrite{{Group: 1, Write: &consensus.Write{Record: record, Entries: []*pb.Entry{entry}}}}))
		s.Close()
		require.NoError(t, os.CopyFS(*writeSpecimen, os.DirFS(filepath.Join(dir, "raft"))))
	}

	dir := t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(dir, "raft"), os.DirFS("testdata/format1")))
	disk, err := store.Lock(vfs.Default, dir)
	require.NoError(t, err)
	defer disk.Close()
	s, err := disk.Open(quiet)
	require.NoError(t, err)
	defer s.Close()
	require.NoError(t, s.CheckCluster([]byte("cluster")))
	groups, err := s.Load()
	require.NoError(t, err)
	require.Len(t, groups, 2)
	require.True(t, record.EqualVT(groups[1].Record))
	require.Equal(t, consensus.Position{Term: 1, Index: 3}, groups[1].Applied)
	require.Equal(t, []string{"a"}, groups[1].Members.Voters)
	view := s.View(1)
	defer view.Close()
	require.Equal(t, []string{"in a table", "in the log"}, keys(t, view.Scan, nil, nil))
	var commands []string
	require.NoError(t, s.Log(1)(0, func(e *pb.Entry) bool { commands = append(commands, string(e.Data)); return true }))
	require.Equal(t, []string{"command"}, commands)
}
