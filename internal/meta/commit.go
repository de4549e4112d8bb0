package meta

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"vouch/internal/meta/folder"
	"vouch/internal/meta/replica"
	"vouch/internal/rpc"
	"vouch/internal/rpc/journey"
	"vouch/internal/stack"
	"vouch/internal/wire"
)

// Scouting in turn wakes no other thread. It stops once it has taken this long.
const scoutingInTurn = time.Millisecond

// errUnlogged answers an administrator's program from before the log of decisions, which dates no commit.
var errUnlogged = rpc.Errorf(rpc.Invalid, "this vouch is too old, and a restore would not repeat its order: upgrade it, and run the command again")

// commitCall is a gateway's batch, on its way through a round.
type commitCall struct {
	*wire.CommitBatch
	conn   *rpc.Conn
	left   time.Time
	came   time.Time
	answer func(*wire.CommitBatchReply, error)
}

func (s *Server) commit(conn *rpc.Conn, batch *wire.CommitBatch, answer func(*wire.CommitBatchReply, error)) {
	var refusal error
	if batch.Shard == wire.ControlGroup {
		refusal = errNotAShard
	}
	for _, commit := range batch.Commits {
		refusal = cmp.Or(refusal, checkOwner(batch.Shard, commit.Folder))
		if commit.SentNs == 0 && strings.HasSuffix(commit.Device, wire.AdministratorSuffix) {
			refusal = errUnlogged
		}
	}
	if refusal != nil {
		answer(nil, refusal)
		return
	}
	s.host.Expect()
	s.rounds.join(commitCall{batch, conn, conn.Left(time.Duration(batch.ConnectedNs)), time.Now(), answer}, batch.SizeVT())
}

// submit proposes a round, as one command for each shard. It calls ended as each is answered.
func (s *Server) submit(calls []commitCall, ended func()) {
	stack.Reserve()
	slices.SortStableFunc(calls, func(a, b commitCall) int { return cmp.Compare(a.Shard, b.Shard) })
	var scouts sync.WaitGroup
	began, proposals := time.Now(), make([]replica.Proposal, 0, len(calls))
	for len(calls) > 0 {
		n := 1
		for n < len(calls) && calls[n].Shard == calls[0].Shard {
			n++
		}
		part, command := calls[:n], &wire.ShardCommand{}
		calls, proposals = calls[n:], append(proposals, replica.Proposal{Group: part[0].Shard, Done: func(result any, err error) {
			ended()
			s.answer(part, command.Reign, result, err)
		}})
		if p := &proposals[len(proposals)-1]; time.Since(began) < scoutingInTurn {
			p.Command = s.compose(command, part)
		} else {
			scouts.Go(func() { p.Command = s.compose(command, part) })
		}
	}
	scouts.Wait()
	s.host.Submit(proposals)
}

// compose fills in one shard's command, and encodes it.
func (s *Server) compose(command *wire.ShardCommand, calls []commitCall) []byte {
	shard := calls[0].Shard
	s.stamp(shard, command)
	command.TimeNs = s.commitTime().UnixNano()
	for _, call := range calls {
		for _, commit := range call.Commits {
			commit.SentNs = journey.Now(commit.SentNs, time.Since(call.left))
		}
		command.Commits = append(command.Commits, call.Commits...)
	}
	if m := s.shard(shard); m != nil {
		command.Scouting = m.scout(command.Commits)
	}
	encoded, _ := command.MarshalVT() // Cannot fail.
	return encoded
}

// answer shares out one command's outcome.
func (s *Server) answer(calls []commitCall, reign uint64, result any, err error) {
	if err != nil {
		for _, call := range calls {
			call.answer(nil, redirect(err))
		}
		s.outgoing.Flush()
		return
	}
	applied := result.(*folder.Result)
	replies, mark := applied.Replies, s.markAt(calls[0].Shard, reign, applied.Index)
	for _, call := range calls {
		own := replies[:len(call.Commits)]
		replies = replies[len(own):]
		s.metrics.committed(own, time.Since(call.came))
		s.outgoing.Hold(call.conn)
		call.answer(&wire.CommitBatchReply{Replies: own, Mark: mark}, nil)
	}
}
