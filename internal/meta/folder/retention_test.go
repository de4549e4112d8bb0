package folder

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func (w *world) wait(d time.Duration) {
	w.Expire()
	w.now = w.now.Add(d)
	w.Expire()
}

func TestReplacedRevisionsLastNinetyDays(t *testing.T) {
	w := newWorld(t)
	first := w.put("a", "kept", "old")
	w.apply(w.write(first, "kept", "new"))
	w.put("b", "deleted")
	w.remove("b")

	w.wait(89 * day)
	require.Equal(t, set("kept", "old", "new", "deleted"), w.retained())
	_, err := History(w.View(), &wire.HistoryRequest{Folder: testFolder, Revision: first.Id})
	require.NoError(t, err)

	w.wait(2 * day)
	require.Equal(t, set("kept", "new"), w.retained())
	_, err = History(w.View(), &wire.HistoryRequest{Folder: testFolder, Revision: first.Id})
	require.Equal(t, rpc.NotFound, rpc.CodeOf(err))

	released, err := Released(w.View())
	require.NoError(t, err)
	require.Equal(t, []wire.BlockKey{{Folder: testFolder, Hash: wire.Sum([]byte("old"))}, {Folder: testFolder, Hash: wire.Sum([]byte("deleted"))}}, wire.SplitKeys(released.Keys))
	w.Apply(&wire.ShardCommand{ForgetReleased: released.Through})
	released, err = Released(w.View())
	require.NoError(t, err)
	require.Empty(t, released.Keys)
}

func TestRetentionCountsFromReplacementNotCreation(t *testing.T) {
	w := newWorld(t)
	old := w.put("a", "years old")
	w.wait(3 * 365 * day)
	require.Equal(t, set("years old"), w.retained())
	w.apply(w.write(old, "new"))
	w.wait(day)
	require.Equal(t, set("years old", "new"), w.retained())
	w.wait(88 * day)
	require.Equal(t, set("years old", "new"), w.retained())
	w.wait(2 * day)
	require.Equal(t, set("new"), w.retained())
}

func TestAWrongClockAtReplacementDoesNotShortenRetention(t *testing.T) {
	w := newWorld(t)
	old := w.put("a", "old")
	w.now = w.now.Add(-365 * day)
	w.apply(w.write(old, "new"))
	w.now = w.now.Add(365 * day)
	w.wait(89 * day)
	require.Equal(t, set("old", "new"), w.retained())
}

func TestALateDateDoesNotCoverLaterReplacements(t *testing.T) {
	w := newWorld(t)
	old := w.put("a", "old")
	period, read := w.Apply(&wire.ShardCommand{EndPeriod: true}).State.Period, w.now
	w.now = w.now.Add(30 * day) // The leader is paused between reading the clocks and proposing.
	w.apply(w.write(old, "new"))
	w.Apply(&wire.ShardCommand{DatePeriod: period, TimeNs: read.UnixNano()})
	w.wait(89 * day)
	require.Equal(t, set("old", "new"), w.retained())
}

func TestExpiryIsIncrementalAndLeavesNothingBehind(t *testing.T) {
	w := newWorld(t)
	head := w.put("a", "first")
	w.wait(91 * day)
	keys := w.keys.Len()
	for i := range 2 * expiryBudget {
		w.commit("dev2", w.on(head, wire.Op_MOVE)) // Merged: a memo and no revision.
		head = w.apply(w.write(head, fmt.Sprint(i)))
		w.apply(w.on(w.put("temporary", "t"), wire.Op_DELETE))
	}
	w.Expire()
	w.now = w.now.Add(91 * day)
	require.True(t, w.Apply(&wire.ShardCommand{Expire: true}).More)
	w.Expire()
	w.Apply(&wire.ShardCommand{ForgetReleased: 1 << 60})
	require.Equal(t, keys, w.keys.Len())
	chores, err := Due(w.View(), w.now)
	require.NoError(t, err)
	require.Zero(t, chores)
}

func TestCommitsBelowTheFloorAreSentBack(t *testing.T) {
	w := newWorld(t)
	w.apply(w.write(w.put("a", "expired"), "retained"))
	w.wait(91 * day)
	require.EqualValues(t, 2, w.Apply(&wire.ShardCommand{RaiseFloor: true}).State.Epoch)
	accepted := func(op *wire.Op, epoch uint64, unstamped bool) bool {
		commit := &wire.ShardCommit{Folder: testFolder, Device: "dev1", Ops: []*wire.Op{op}, Epoch: epoch}
		if unstamped {
			commit.Unstamped = op.Content.Hashes
		}
		result := w.Apply(&wire.ShardCommand{Commits: []*wire.ShardCommit{commit}})
		require.EqualValues(t, 2, result.Replies[0].Epoch)
		require.False(t, result.Replies[0].Reconfirm && len(result.Commits) != 0)
		return !result.Replies[0].Reconfirm
	}
	again := w.create(w.place("b"), "expired")
	require.False(t, accepted(again, 1, false), "stamped before the floor rose")
	require.False(t, accepted(again, 2, true), "unstamped, and no longer retained")
	require.True(t, accepted(w.create(w.place("c"), "retained"), 0, true))
	require.True(t, accepted(w.create(w.place("d")), 0, false), "no blocks")
	require.True(t, accepted(again, 2, false))
	require.True(t, accepted(again, 1, false), "a replay")
}
