package blockclient

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func pollOver(servers []*peer, weights ...int) *poll {
	p := &poll{}
	for _, weight := range weights {
		p.ballots = append(p.ballots, ballot{unasked: servers, weight: weight})
	}
	return p
}

func TestAPollAsksAnotherServerForEachThatDisappoints(t *testing.T) {
	servers := []*peer{{}, {}, {}, {}, {}, {}, {}}
	p := pollOver(servers, 1)
	open, _ := p.next()
	require.Len(t, open, 3)
	failure := errors.New("no answer")
	for i, answer := range []*question{{states: []wire.CopyState{wire.CopyState_ABSENT}}, {states: []wire.CopyState{wire.CopyState_BAD}}, {err: failure}} {
		open[i].states, open[i].err = answer.states, answer.err
		p.count(open[i])
		more, _ := p.next()
		require.Len(t, more, 1)
		require.Same(t, servers[3+i], more[0].to)
		open = append(open, more...)
	}
	for i, undecided := range []bool{true, false} {
		open[3+i].states = []wire.CopyState{wire.CopyState_GOOD}
		p.count(open[3+i])
		more, stillOpen := p.next()
		require.Empty(t, more, "a yes brings in nobody")
		require.Equal(t, undecided, stillOpen)
	}
	require.Equal(t, ballot{unasked: servers[6:], waiting: servers[5:6], first: servers[3], good: 2, bad: 1, absent: 1, weight: 1}, p.ballots[0])
	require.Same(t, failure, p.failure)
}

func TestAPollEndsWhenNoServerIsLeft(t *testing.T) {
	p := pollOver([]*peer{{}, {}}, 1)
	questions, _ := p.next()
	for i, state := range []wire.CopyState{wire.CopyState_GOOD, wire.CopyState_ABSENT} {
		_, open := p.next()
		require.True(t, open)
		questions[i].states = []wire.CopyState{state}
		p.count(questions[i])
	}
	_, open := p.next()
	require.False(t, open)
	require.False(t, p.confirmed(&p.ballots[0]))
}

func TestBallotsShareQuestionsUpToABatch(t *testing.T) {
	server := &peer{}
	questions, _ := pollOver([]*peer{server}, 1, smallBatchBytes-1, 1, smallBatchBytes, 1).next()
	var ballots [][]int
	for _, q := range questions {
		ballots = append(ballots, q.ballots)
	}
	require.Equal(t, [][]int{{0, 1}, {2}, {3}, {4}}, ballots)
}

func TestALaggingServerIsAskedOnlyIfTheQuorumNeedsIt(t *testing.T) {
	servers := []*peer{{}, {}, {}}
	p := pollOver(servers, 1)
	p.spares = func(to *peer) bool { return to == servers[2] }
	questions, _ := p.next()
	require.Len(t, questions, 2)
	questions[0].err = errors.New("no answer")
	require.True(t, p.count(questions[0]))
	questions, _ = p.next()
	require.Len(t, questions, 1)
}

func TestRequestsThatAreAllSlowAreNotHedged(t *testing.T) {
	require.True(t, isOverdue(pollCheck, time.Millisecond))
	require.False(t, isOverdue(2*pollCheck, pollCheck), "the one that answered was slow too")
	require.False(t, isOverdue(2*pollCheck, 0))
	require.True(t, isOverdue(longestWait, 0))
}

func TestAQuestionOutlivesItsCaller(t *testing.T) {
	client, _ := startStubs(t, 1)
	server := client.peer(client.Layout().Servers[0])
	ctx, cancel := context.WithCancel(t.Context())
	sent := make(chan func(*wire.ProbeReply, error), 1)
	ask := func(q *question) (*link, sender) {
		cancel()
		return q.to.small, func(_ *rpc.Conn, done func(*wire.ProbeReply, error)) { sent <- done }
	}
	require.ErrorIs(t, client.run(ctx, pollOver([]*peer{server}, 7), ask), context.Canceled)
	done := <-sent
	require.Positive(t, server.stragglers.age())
	done(&wire.ProbeReply{States: []wire.CopyState{wire.CopyState_GOOD}}, nil)
	require.Zero(t, server.stragglers.age())
}
