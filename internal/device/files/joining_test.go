package files_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	core "vouch/internal/device/tree"
	"vouch/internal/meta/folder"
	"vouch/internal/wire"
)

// longestHold is an Observer that finds the most entries that one hold of the lock has changed.
type longestHold struct {
	core           *files.Core
	entries, shown int
}

func (*longestHold) Learned(uint64, *wire.Revision)   {}
func (*longestHold) Snapshotted(uint64, *wire.Cursor) {}

func (h *longestHold) Shown(uint64, *wire.Revision) {
	h.entries, h.shown = max(h.entries, h.core.InTransaction()), h.shown+1
}

func TestNoHoldOfTheLockGrowsWithASnapshot(t *testing.T) {
	const directories, links = 5000, 3000
	inBubble(t, func(t *testing.T, s *servers) {
		m, hold := s.join("joiner"), new(longestHold)
		m.stop()
		var err error
		m.Core, err = files.Open(files.Config{Disk: m.disk.Boot(), Remote: m, Processes: editors{&s.editors}, Device: m.name, Observer: hold})
		require.NoError(t, err)
		hold.core = m.Core

		const top = 1 << 60 // By its id, it would come last.
		var made []*wire.Op
		create := func(file, directory uint64, kind wire.Kind, content *wire.Content) {
			made = append(made, &wire.Op{
				Id: binary.BigEndian.AppendUint64(make([]byte, 8), file), File: file, Kind: kind, Content: content, Place: core.PlaceIn(directory, fmt.Sprint(file)),
			})
			s.meta.Commit(folderID, "author", made[len(made)-1])
		}
		create(top, wire.RootDirectory, wire.Kind_DIRECTORY, nil)
		for i := range uint64(directories) {
			create(100_000+i, top, wire.Kind_DIRECTORY, nil)
		}
		for i := range uint64(links) {
			create(2+i, top, wire.Kind_SYMLINK, &wire.Content{LinkTarget: []byte("x")})
		}
		snapshot := func() {
			require.NoError(t, m.LearnSnapshot(folderID, func(page []byte) (*wire.SnapshotReply, error) {
				return folder.Snapshot(s.meta.View(), &wire.SnapshotRequest{Folder: folderID, Page: page})
			}))
		}
		snapshot()
		require.Equal(t, 1+directories+links, hold.shown)
		require.LessOrEqual(t, hold.entries, 2*core.Chunk, "in joining")

		for _, op := range made[1+directories:] {
			s.meta.Commit(folderID, "author", &wire.Op{Id: append([]byte{1}, op.Id[1:]...), Verb: wire.Op_DELETE, File: op.File, Kind: op.Kind, Parent: op.Id, Place: op.Place, VersionControl: true})
		}
		m.paging.Store(true)
		snapshot()
		require.Equal(t, 1+directories+2*links, hold.shown)
		require.LessOrEqual(t, hold.entries, 2*core.Chunk, "in returning to deletions")

		old, name := made[:1+directories], made[0].Place
		for _, op := range slices.Backward(old) {
			s.meta.Commit(folderID, "author", &wire.Op{Id: append([]byte{1}, op.Id[1:]...), Verb: wire.Op_DELETE, File: op.File, Kind: op.Kind, Parent: op.Id, Place: op.Place, VersionControl: true})
		}
		s.meta.Commit(folderID, "author", &wire.Op{Id: bytes.Repeat([]byte{2}, wire.IDSize), File: top + 1, Kind: wire.Kind_DIRECTORY, Place: name})
		for i := range uint64(links) {
			create(200_000+i, top+1, wire.Kind_SYMLINK, &wire.Content{LinkTarget: []byte("x")})
		}
		snapshot()
		require.Len(t, m.list(string(name.Name)), links)
		require.LessOrEqual(t, hold.entries, 2*core.Chunk, "in returning to a tree that has replaced another")
	})
}

func TestASaveAllocatesTheSameHoweverManyAreQueued(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m := s.join("offline")
		m.disconnect()
		allocated := func(first, saves int) uint64 {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			for i := range saves {
				m.write("state", fmt.Sprint("step ", first+i))
				time.Sleep(time.Second)
			}
			runtime.ReadMemStats(&after)
			return after.TotalAlloc - before.TotalAlloc
		}
		early := allocated(0, 200)
		allocated(200, 2000)
		require.Less(t, allocated(2200, 200), 2*early)
	})
}
