package folder

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func cursorAt(r *wire.Revision) *wire.Cursor { return &wire.Cursor{Seq: r.Seq, Revision: r.Id} }

func (w *world) readLog(after *wire.Cursor) *wire.LogReply {
	reply, err := Log(w.View(), &wire.LogRequest{Folder: testFolder, After: after})
	require.NoError(w.t, err)
	return reply
}

func (w *world) fill(commits, opsEach int) {
	for range commits {
		var ops []*wire.Op
		for range opsEach {
			ops = append(ops, w.create(in(wire.RootDirectory, fmt.Sprint("f", w.ids)), "x"))
		}
		w.commit("dev1", ops...)
	}
}

// snapshot reads every page, calling between after each.
func (w *world) snapshot(between func()) map[uint64]uint64 {
	files, request := map[uint64]uint64{}, &wire.SnapshotRequest{Folder: testFolder}
	for {
		reply, err := Snapshot(w.View(), request)
		require.NoError(w.t, err)
		for _, r := range reply.Revisions {
			require.LessOrEqual(w.t, r.Seq, reply.Cursor.Seq)
			files[r.File] = r.Seq
		}
		if request.Page = reply.NextPage; request.Page == nil {
			return files
		}
		between()
	}
}

func (w *world) living() map[uint64]uint64 {
	files := map[uint64]uint64{}
	for file, r := range w.heads {
		if !r.Deleted {
			files[file] = r.Seq
		}
	}
	return files
}

func TestLogPagesNeverSplitACommit(t *testing.T) {
	w := newWorld(t)
	w.fill(7, 1000)
	first := w.readLog(nil)
	require.Len(t, first.Revisions, 5000)
	require.True(t, first.More)
	second := w.readLog(cursorAt(first.Revisions[4999]))
	require.Len(t, second.Revisions, 2000)
	require.False(t, second.More)
}

func TestHugeRevisionsAreSplitToFitFrames(t *testing.T) {
	w := newWorld(t)
	op := w.create(w.place("huge"), "x")
	op.Content = &wire.Content{Size: wire.MaxFileSize, Hashes: make([]byte, wire.BlockCount(wire.MaxFileSize)*wire.HashSize)}
	head := w.apply(op)
	w.commit("dev1", w.move(head, w.place("a")), w.move(head, w.place("b")), w.move(head, w.place("c")), w.move(head, w.place("d")))
	require.Less(t, w.readLog(cursorAt(head)).SizeVT(), rpc.MaxPayload/2)
}

func TestForeignAndExpiredCursorsNeedASnapshot(t *testing.T) {
	w := newWorld(t)
	first := w.put("a", "1")
	second := w.apply(w.write(first, "2"))
	require.True(t, w.readLog(&wire.Cursor{Seq: 1, Revision: second.Id}).NeedsSnapshot)
	require.True(t, w.readLog(&wire.Cursor{Seq: 3, Revision: second.Id}).NeedsSnapshot)
	w.wait(91 * day)
	w.put("b", "3")
	require.True(t, w.readLog(nil).NeedsSnapshot)
	require.True(t, w.readLog(cursorAt(first)).NeedsSnapshot)
	require.Len(t, w.readLog(cursorAt(second)).Revisions, 1)
}

func TestSnapshotStaysAtOnePositionWhileCommitsContinue(t *testing.T) {
	w := newWorld(t)
	w.fill(9, 1000)
	want, pages := w.living(), 1
	require.Equal(t, want, w.snapshot(func() {
		pages++
		for i := pages; i < 9000; i += 100 {
			w.apply(w.write(w.apply(w.write(w.heads[w.log[i].File], "y")), "z"))
			w.apply(w.on(w.heads[w.log[i+50].File], wire.Op_DELETE))
		}
		w.fill(1, 10)
	}))
	require.Equal(t, 3, pages)
}

func (w *world) history(path string) (lines []string) {
	reply, err := History(w.View(), &wire.HistoryRequest{Folder: testFolder, Path: []byte(path)})
	require.NoError(w.t, err)
	for i, r := range reply.Revisions {
		lines = append(lines, fmt.Sprintf("%d %s", r.Seq, reply.Paths[i]))
	}
	return lines
}

func TestHistoryFindsDeletedPaths(t *testing.T) {
	w := newWorld(t)
	w.put("d")
	w.put("dd", "beside")
	w.apply(w.move(w.apply(w.write(w.put("d/a", "1"), "2")), w.place("d/b")))
	w.remove("d/b", "d")
	w.put("d")
	require.Equal(t, []string{"3 d/a", "4 d/a", "5 d/b", "6 d/b"}, w.history("d/b"))
	require.Equal(t, []string{"1 d", "3 d/a", "4 d/a", "5 d/b", "6 d/b", "7 d", "8 d"}, w.history("d/"))
	require.Len(t, w.history(""), 8)
	for path, code := range map[string]rpc.Code{"d/c": rpc.NotFound, "d/../dd": rpc.Invalid} {
		_, err := History(w.View(), &wire.HistoryRequest{Folder: testFolder, Path: []byte(path)})
		require.Equal(t, code, rpc.CodeOf(err))
	}
}

func TestAFilesHistoryIsPaged(t *testing.T) {
	w := newWorld(t)
	head := w.put("a", "0")
	for range pageRevisions {
		head = w.apply(w.write(head, "x"))
	}
	request := &wire.HistoryRequest{Folder: testFolder, File: head.File}
	first, err := History(w.View(), request)
	require.NoError(t, err)
	require.True(t, first.More)
	request.AfterSeq = first.Revisions[pageRevisions-1].Seq
	second, err := History(w.View(), request)
	require.NoError(t, err)
	require.False(t, second.More)
	require.Len(t, second.Revisions, 1)
	require.Equal(t, head.Id, second.Revisions[0].Id)
}

func TestRestoringADeletedTreeLeavesOlderDeletionsAlone(t *testing.T) {
	w := newWorld(t)
	w.put("d")
	w.put("d/sub")
	w.put("d/sub/a", "a")
	w.put("d/long gone", "g")
	w.put("other", "o")
	w.remove("d/long gone")
	w.now = w.now.Add(time.Hour)
	w.remove("d/sub/a", "other", "d/sub", "d")
	steps := w.rewind(&wire.RewindRequest{Path: []byte("d")})
	require.Len(t, steps, 4)
	require.Contains(t, reasons(steps)["d/long gone"], "deleted earlier")
	require.Equal(t, map[string]string{"d": "/", "d/sub": "/", "d/sub/a": "a"}, w.tree())
}

func TestRewindingOneDeviceKeepsTheOthersWork(t *testing.T) {
	w := newWorld(t)
	a, b, c := w.put("a", "a"), w.put("b", "b"), w.put("c", "c")
	before := w.now
	w.now = w.now.Add(time.Hour)
	w.commit("sick", w.write(a, "junk"), w.write(b, "junk"), w.on(c, wire.Op_DELETE), w.create(w.place("new")), w.create(w.place("ransom"), "junk"))
	w.apply(w.move(w.at("a"), w.place("moved")))
	w.apply(w.write(w.at("b"), "redone"))
	w.put("new/work", "w")
	length := len(w.log)
	w.rewind(&wire.RewindRequest{ToTimeNs: before.UnixNano(), Device: "sick"})
	require.Equal(t, map[string]string{"moved": "a", "b": "redone", "c": "c", "new": "/", "new/work": "w"}, w.tree())
	require.Len(t, w.history(""), length+3, "a rewind erases nothing")
}

func TestRewindRefusesExpiredHistory(t *testing.T) {
	w := newWorld(t)
	w.apply(w.write(w.put("a", "1"), "2"))
	before := w.now.Add(-time.Second)
	w.wait(91 * day)
	_, err := Rewind(w.View(), &wire.RewindRequest{Folder: testFolder, ToTimeNs: before.UnixNano()}, wire.ID{})
	require.ErrorContains(t, err, "has expired")
}

func TestHistoryCanIncludeConflictCopies(t *testing.T) {
	w := newWorld(t)
	base := w.put("a", "0")
	winner := w.apply(w.write(base, "1"))
	loser := w.write(base, "2")
	w.do("dev2", loser, wire.Outcome_CONFLICT_COPY)
	w.put("unrelated", "u")
	w.apply(w.write(winner, "3"))
	w.apply(w.write(queued(loser), "4"))
	reply, err := History(w.View(), &wire.HistoryRequest{Folder: testFolder, Path: []byte("a"), AfterSeq: 1, WithConflictCopies: true})
	require.NoError(t, err)
	copied := []byte("a" + copyOfDev2)
	require.Equal(t, [][]byte{[]byte("a"), copied, []byte("a"), copied}, reply.Paths)
}
