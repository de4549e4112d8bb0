package folder

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// purgeStep reports whether there is more to do.
func (w *world) purgeStep(file uint64) bool {
	result := w.Apply(&wire.ShardCommand{Purge: &wire.PurgeCommand{Folder: testFolder, Device: "admin", Purge: &wire.Purge{File: file}}})
	for _, part := range result.Commits {
		w.log, w.heads[file] = append(w.log, part.Revisions...), part.Revisions[0]
	}
	return result.More
}

func (w *world) purge(file uint64) {
	for w.purgeStep(file) {
	}
}

func TestAPurgeLeavesNoRevisionAndOnlyTheBlocksThatOthersUse(t *testing.T) {
	w := newWorld(t)
	first := w.put("secret", "own", "common")
	w.put("other", "common")
	then := w.now.Add(time.Minute)
	w.now = then.Add(time.Minute)
	for i := range 2 * expiryBudget {
		w.apply(w.write(w.at("secret"), fmt.Sprint(i%7), "common"))
	}
	require.True(t, w.purgeStep(first.File))
	w.put("secret", "next")
	w.purge(first.File)
	w.purge(first.File)
	require.Equal(t, set("common", "next"), w.retained())

	_, err := History(w.View(), &wire.HistoryRequest{Folder: testFolder, Revision: first.Id})
	require.Equal(t, rpc.NotFound, rpc.CodeOf(err))
	all, err := History(w.View(), &wire.HistoryRequest{Folder: testFolder})
	require.NoError(t, err)
	require.Len(t, all.Revisions, 2)
	log, err := Log(w.View(), &wire.LogRequest{Folder: testFolder, After: first.Cursor()})
	require.NoError(t, err)
	require.Len(t, log.Revisions, len(w.log)-1, "a cursor still holds")
	require.NoError(t, wire.CheckRevisions(log.Revisions))

	w.rewind(&wire.RewindRequest{ToTimeNs: then.UnixNano()})
	require.Equal(t, map[string]string{"other": "common"}, w.tree())
}

func TestABoundedPurgeLeavesAFileThatWasSavedSinceItLooked(t *testing.T) {
	w := newWorld(t)
	first := w.put("report", "secret")
	command := &wire.PurgeCommand{Folder: testFolder, Device: "admin", Purge: &wire.Purge{File: first.File}, Through: &first.Seq}
	w.apply(w.write(first, "new work"))
	w.Apply(&wire.ShardCommand{Purge: command})
	require.Equal(t, set("secret", "new work"), w.retained())

	command.Through = new(first.Seq + 1)
	w.put("other", "later")
	w.Apply(&wire.ShardCommand{Purge: command})
	require.Equal(t, set("later"), w.retained())
}

func TestAPurgeThatHistoryHasDroppedIsNoSignOfARollback(t *testing.T) {
	for _, format := range []uint32{formats.Purges, formats.BoundedPurges} {
		w := newWorld(t)
		w.Format = format
		w.purge(w.put("secret", "secret").File)
		heard := w.log[len(w.log)-1].Cursor()
		w.Apply(&wire.ShardCommand{Usage: &wire.UsageCommand{Folder: testFolder, DropThrough: w.put("later", "work").Seq}})
		require.Equal(t, wire.Proof_SHARED, view{w.View(), testFolder}.standingOf(heard))
		heard.Revision = make([]byte, wire.IDSize)
		require.Equal(t, wire.Proof_LOST, view{w.View(), testFolder}.standingOf(heard))
	}
}

func TestAReplayedSaveOfAPurgedFileCallsForAnotherErasure(t *testing.T) {
	w := newWorld(t)
	op := w.write(w.put("secret", "draft"), "secret")
	w.apply(op)
	w.purge(op.File)
	purges := func() uint64 { return view{w.View(), testFolder}.state().Usage.Purges }
	before := purges()
	w.Apply(&wire.ShardCommand{Commits: []*wire.ShardCommit{{Folder: testFolder, Device: "dev1", Ops: []*wire.Op{op}, Epoch: 1}}})
	require.Greater(t, purges(), before)
}

func TestNothingBringsAPurgedFileBack(t *testing.T) {
	w := newWorld(t)
	had, unheardOf := w.put("secret", "1"), w.create(w.place("later"), "2")
	w.purge(had.File)
	w.purge(unheardOf.File)
	for range 3 {
		unheardOf.Id = w.id()
		for _, op := range []*wire.Op{w.write(had, "edited"), w.move(had, w.place("moved")), unheardOf} {
			w.changeUsage(&wire.UsageCommand{Erased: w.usage().Purges})
			require.Equal(t, wire.WasPurged, w.do("dev2", op, wire.Outcome_REFUSED).Reason)
			require.Greater(t, w.usage().Purges, w.usage().Erased, "the blocks that it brought are erased too")
		}
		w.wait(100 * day)
	}
}

func TestPurgesKeepEveryCountExact(t *testing.T) {
	eachSeed(t, func(t *testing.T, s *story) {
		for range 6 {
			s.sizedSteps(60)
			for _, file := range slices.Sorted(maps.Keys(s.heads)) {
				if !isDirectory(s.heads[file]) && s.random.IntN(4) == 0 {
					s.purge(file)
				}
			}
			s.purge(s.random.Uint64() | 2)
			s.wait(47 * day)
			usage := s.usage()
			usage.Purges = 0
			require.Equal(t, s.usageByLog().String(), usage.String())
			require.Equal(t, s.living(), s.snapshot(nil))
		}
	})
}
