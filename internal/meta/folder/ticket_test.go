package folder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAnApprovalDoesNotLetALateCopyOfABrakedCommitIn(t *testing.T) {
	w := brakeWorld(t)
	ops := w.deletions()
	send := func(device string, ticket uint64, ops ...*wire.Op) *wire.ShardCommitReply {
		commit := &wire.ShardCommit{Folder: testFolder, Device: device, Ops: ops, Epoch: 1<<64 - 1, Ticket: &ticket}
		return w.Apply(&wire.ShardCommand{Commits: []*wire.ShardCommit{commit}}).Replies[0]
	}
	for range 2 {
		refused := send("dev2", 0, ops...)
		require.Equal(t, wire.Braked, refused.Deferral.GetReason())
		require.Zero(t, refused.Ticket, "a stopped device must not hold one")
		w.decide(&wire.BrakeRequest{VoidTicket: true})
	}
	w.decide(&wire.BrakeRequest{Verb: wire.BrakeRequest_APPROVE})
	late := send("dev2", 0, ops...)
	require.Empty(t, late.Outcomes)
	require.Len(t, send("dev1", 0, ops[0]).Outcomes, 1, "others' tickets stand")
	require.Len(t, send("dev2", late.Ticket, ops[1:]...).Outcomes, len(ops)-1)
}
