package outbox_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/outbox"
	"vouch/internal/wire"
)

func taken(request *wire.CommitRequest) *wire.CommitReply {
	return &wire.CommitReply{Outcomes: slices.Repeat([]*wire.Outcome{{}}, len(request.Ops)), Ordered: true}
}

// orderedFolder has heard from a gateway that keeps order.
func (r *rig) orderedFolder(id uint64) *outbox.Queue[*save] {
	q := r.folder(id)
	r.add(q, 0)
	request := r.next()
	r.Finish(request, taken(request))
	return q
}

// sendEach sends so many small saves, each in a commit of its own.
func (r *rig) sendEach(q *outbox.Queue[*save], count int) (saves []*save, requests []*wire.CommitRequest) {
	for range count {
		saves, requests = append(saves, r.add(q, 10, 0)), append(requests, r.next())
	}
	return saves, requests
}

func (r *rig) allNext() (requests []*wire.CommitRequest) {
	for request := r.next(); request != nil; request = r.next() {
		requests = append(requests, request)
	}
	return requests
}

func TestRepliesCountInOrder(t *testing.T) {
	r := newRig(t)
	saves, requests := r.sendEach(r.orderedFolder(1), 3)
	for i, request := range requests {
		require.Equal(t, requests[0].Series, request.Series)
		require.EqualValues(t, i, request.Number)
	}
	require.False(t, r.Finish(requests[1], taken(requests[1])))
	require.Equal(t, outbox.Sent, saves[1].State)
	require.True(t, r.Finish(requests[0], taken(requests[0])))
	require.Equal(t, []outbox.State{outbox.Answered, outbox.Answered, outbox.Sent}, []outbox.State{saves[0].State, saves[1].State, saves[2].State})
}

func TestAFailureSendsAllBehindItAgain(t *testing.T) {
	r := newRig(t)
	q := r.orderedFolder(1)
	saves, requests := r.sendEach(q, 4)
	r.Finish(requests[1], nil)
	r.add(q, 10, 0)
	for _, i := range []int{2, 0, 3} {
		require.Nil(t, r.next(), "the series has to end first")
		r.Finish(requests[i], taken(requests[i]))
	}
	again := r.next()
	require.NotEqual(t, requests[0].Series, again.Series)
	require.Zero(t, again.Number)
	require.Len(t, again.Ops, 4)
	require.Equal(t, saves[1].Op.File, again.Ops[0].File)
}

func TestACommitBeingReadDoesNotPassOneThatFailed(t *testing.T) {
	r := newRig(t)
	q := r.orderedFolder(1)
	_, requests := r.sendEach(q, 1)
	r.add(q, 10, 0)
	commit := r.Take(func(s *save) outbox.Content { return s })
	r.Finish(requests[0], nil)
	commit.ReadInline(t.Context())
	require.Nil(t, r.Send(commit))
	require.Len(t, r.next().Ops, 2)
}

func TestDoubtedAnswersEndTheSeries(t *testing.T) {
	r := newRig(t)
	q := r.orderedFolder(1)
	_, requests := r.sendEach(q, 1)
	r.AskAgain(q)
	r.add(q, 10, 0)
	require.Nil(t, r.next())
	r.Finish(requests[0], taken(requests[0]))
	require.Len(t, r.next().Ops, 2)
}

func TestOnlyWhatIsMissingIsSentAgain(t *testing.T) {
	r := newRig(t)
	q := r.orderedFolder(1)
	r.add(q, 10, 0)
	lacking := r.add(q, 8<<20)
	first := r.next()
	_, behind := r.sendEach(q, 2)
	r.Finish(first, &wire.CommitReply{Missing: lacking.Op.Content.Hashes, Stored: true, Ordered: true})
	r.Finish(behind[0], &wire.CommitReply{Stored: true, Ordered: true})
	r.Finish(behind[1], nil)
	r.nextUpload()
	r.FinishUpload(lacking, nil)
	again := r.next()
	require.Len(t, again.Ops, 4)
	require.Equal(t, behind[1].Blocks, again.Blocks)
}

func TestWhatIsOutIsBounded(t *testing.T) {
	r := newRig(t)
	q := r.orderedFolder(1)
	for range 600 {
		r.add(q, 128<<10, 0)
	}
	out := r.allNext()
	for _, mib := range []int{2, 4, 8, 16, 16} {
		require.Equal(t, 4*mib, len(out))
		for range len(out) {
			require.Len(t, out[0].Ops, 2)
			r.Finish(out[0], taken(out[0]))
			out = append(out[1:], r.allNext()...)
		}
	}

	r = newRig(t)
	for id, want := range []int{wire.MaxCommitsOut, wire.MaxCommitsOut, 3, 1} {
		_, requests := r.sendEach(r.orderedFolder(uint64(id)), 100)
		require.Equal(t, want, slices.Index(requests, nil))
	}
}

func TestOnlyFullCommitsFollowOneThatWaitsInLine(t *testing.T) {
	r := newRig(t)
	q := r.orderedFolder(1)
	_, requests := r.sendEach(q, 1)
	busy := taken(requests[0])
	busy.Busy = true
	r.Finish(requests[0], busy)
	_, requests = r.sendEach(q, 3)
	require.Equal(t, 1, slices.Index(requests, nil))
	for range 6 {
		r.add(q, 100<<10, 0)
	}
	require.Equal(t, 2, len(r.allNext()))
}

func TestASlowLinkGetsOneCommit(t *testing.T) {
	r := newRig(t)
	q := r.orderedFolder(1)
	_, requests := r.sendEach(q, 1)
	r.accept(requests[0])
	for range 10 {
		r.add(q, 128<<10, 0)
	}
	require.Len(t, r.next().Ops, 10)
	r.add(q, 1, 0)
	require.Nil(t, r.next())
}
