package blockclient

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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
	open, _ := p.next(3)
	require.Len(t, open, 3)
	failure := errors.New("no answer")
	for i, answer := range []*question{{states: []wire.CopyState{wire.CopyState_ABSENT}}, {states: []wire.CopyState{wire.CopyState_BAD}}, {err: failure}} {
		open[i].states, open[i].err = answer.states, answer.err
		p.count(open[i])
		more, _ := p.next(3)
		require.Len(t, more, 1)
		require.Same(t, servers[3+i], more[0].to)
		open = append(open, more...)
	}
	for i, undecided := range []bool{true, false} {
		open[3+i].states = []wire.CopyState{wire.CopyState_GOOD}
		p.count(open[3+i])
		more, stillOpen := p.next(3)
		require.Empty(t, more, "a yes brings in nobody")
		require.Equal(t, undecided, stillOpen)
	}
	require.Equal(t, ballot{unasked: servers[6:], waiting: 1, good: 2, bad: 1, absent: 1, weight: 1}, p.ballots[0])
	require.Same(t, failure, p.failure)
}

func TestAPollEndsWhenNoServerIsLeft(t *testing.T) {
	p := pollOver([]*peer{{}, {}}, 1)
	questions, _ := p.next(3)
	for i, state := range []wire.CopyState{wire.CopyState_GOOD, wire.CopyState_ABSENT} {
		_, open := p.next(3)
		require.True(t, open)
		questions[i].states = []wire.CopyState{state}
		p.count(questions[i])
	}
	_, open := p.next(3)
	require.False(t, open)
	require.False(t, p.ballots[0].confirmed())
}

func TestBallotsShareQuestionsUpToABatch(t *testing.T) {
	server := &peer{}
	questions, _ := pollOver([]*peer{server}, 1, smallBatchBytes-1, 1, smallBatchBytes, 1).next(3)
	var ballots [][]int
	for _, q := range questions {
		ballots = append(ballots, q.ballots)
	}
	require.Equal(t, [][]int{{0, 1}, {2}, {3}, {4}}, ballots)
}

func TestAQuestionOutlivesItsCaller(t *testing.T) {
	client, _ := startStubs(t, 1)
	server := client.peer(client.Layout().Servers[0])
	ctx, cancel := context.WithCancel(t.Context())
	p, release, ended := pollOver([]*peer{server}, 7), make(chan struct{}), make(chan error, 1)
	p.ask = func(ctx context.Context, _ *peer, ballots []int) ([]wire.CopyState, error) {
		cancel()
		<-release
		ended <- ctx.Err()
		return slices.Repeat([]wire.CopyState{wire.CopyState_GOOD}, len(ballots)), nil
	}
	require.ErrorIs(t, client.run(ctx, p), context.Canceled)
	require.EqualValues(t, 7, server.straggles.Load())
	close(release)
	require.NoError(t, <-ended)
	eventually(t, func() bool { return server.straggles.Load() == 0 })
}
