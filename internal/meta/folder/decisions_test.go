package folder

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func (w *world) decide(request *wire.BrakeRequest) *wire.BrakeReply {
	request.Folder, request.Device = testFolder, "dev2"
	return w.Apply(&wire.ShardCommand{Brake: request}).Brake
}

// sending commits for dev2, whose clock is right, and returns why that was deferred.
func (w *world) sending(saved time.Time, ops ...*wire.Op) string {
	marked(ops, func(op *wire.Op) { op.SavedNs = saved.UnixNano() })
	commit := &wire.ShardCommit{Folder: testFolder, Device: "dev2", Ops: ops, Epoch: 1<<64 - 1, SentNs: w.now.UnixNano()}
	return w.Apply(&wire.ShardCommand{Commits: []*wire.ShardCommit{commit}}).Replies[0].Deferral.GetReason()
}

func TestALateCopyOfADiscardedCommitChangesNothing(t *testing.T) {
	for _, verb := range []wire.BrakeRequest_Verb{wire.BrakeRequest_DISCARDED, wire.BrakeRequest_APPROVE} {
		w := brakeWorld(t)
		ops := w.deletions()
		require.Empty(t, w.looking("dev2", 0, ops[:9]...))
		require.Equal(t, wire.Braked, w.looking("dev2", 0, ops[9:]...))
		w.decide(&wire.BrakeRequest{Withdrawn: slices.Concat(ops[9].Id, ops[10].Id)})
		w.decide(&wire.BrakeRequest{Verb: verb})
		require.Empty(t, w.looking("dev2", 0, ops[9:]...))
		require.Len(t, w.tree(), 2)
	}
}

func TestALateCopyOfADecisionDoesNotEndALaterStop(t *testing.T) {
	w := brakeWorld(t)
	require.Equal(t, wire.Braked, w.looking("dev2", 0, w.deletions()...))
	decision := &wire.BrakeRequest{Verb: wire.BrakeRequest_DISCARDED, StopNs: w.decide(&wire.BrakeRequest{}).Stop.LastNs}
	require.NotNil(t, w.decide(decision).Stop)
	w.now = w.now.Add(time.Minute)
	require.Equal(t, wire.Braked, w.looking("dev2", 0, w.deletions()...))
	require.Nil(t, w.decide(decision).Stop)
	require.NotNil(t, w.decide(&wire.BrakeRequest{}).Stop)
}

func TestAnApprovalEndsWhenItWasGivenHoweverLateTheNextCommitIs(t *testing.T) {
	for _, byAdministrator := range []bool{false, true} {
		for savedAfter, want := range map[time.Duration]string{-time.Second: "", 5 * time.Second: wire.Braked} {
			w := brakeWorld(t)
			require.Equal(t, wire.Braked, w.sending(w.now, w.deletions()...))
			approved, request := w.now, &wire.BrakeRequest{Verb: wire.BrakeRequest_APPROVE}
			if !byAdministrator {
				request.ApprovedNs = new(approved.UnixNano())
			}
			w.decide(request)
			w.now = w.now.Add(time.Hour)
			require.Empty(t, w.sending(approved.Add(-time.Second), w.create(w.place("large"), "upload")))
			require.Equal(t, want, w.sending(approved.Add(savedAfter), w.deletions()...))
		}
	}
}

func TestAForgottenNameHasNeitherStopNorCount(t *testing.T) {
	for _, harmed := range []int{brakeFiles - 2, brakeFiles} {
		w := brakeWorld(t)
		ops := w.deletions()
		w.looking("dev2", 0, ops[:harmed]...)
		listed, err := Stops(w.View(), &wire.StopsRequest{Devices: []string{"dev2", "dev3"}})
		require.NoError(t, err)
		require.Len(t, listed.Stops, 1)
		w.decide(&wire.BrakeRequest{Verb: wire.BrakeRequest_DISCARDED, Forget: true})
		require.Empty(t, w.looking("dev2", 0, ops[brakeFiles-2:]...))
	}
}

func TestHarmBeginsWithTheFileThatReplacesTheFirstDeletedOne(t *testing.T) {
	for _, together := range []bool{false, true} {
		w := brakeWorld(t)
		w.now = w.now.Add(time.Hour)
		began, ops := w.now, w.deletions()
		locked := w.create(w.place(fmt.Sprint("f", 0, ".locked")), "x")
		if !together {
			require.Empty(t, w.sending(began, locked))
		}
		w.now = w.now.Add(time.Second)
		marked(ops, func(op *wire.Op) { op.SavedNs = w.now.UnixNano() })
		if locked.SavedNs = began.UnixNano(); together {
			ops = append([]*wire.Op{locked}, ops...)
		}
		w.Apply(&wire.ShardCommand{Commits: []*wire.ShardCommit{{Folder: testFolder, Device: "dev2", Ops: ops, Epoch: 1<<64 - 1, SentNs: w.now.UnixNano()}}})
		require.Equal(t, began.UnixNano(), w.decide(&wire.BrakeRequest{}).Stop.BeganNs)
	}
}
