package outbox_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/outbox"
	"vouch/internal/wire"
)

// revisionOf gives a save an id, and returns what it would become.
func revisionOf(s *save, seq uint64) *wire.Revision {
	s.Op.Id = wire.Derive(nil, seq)[:wire.IDSize]
	return &wire.Revision{Id: s.Op.Id, File: s.Op.File, Seq: seq}
}

func TestAnAnswerFromTheLogStandsAndEndsNoSeries(t *testing.T) {
	r := newRig(t)
	q := r.orderedFolder(1)
	saves, requests := r.sendEach(q, 2)
	q.Logged(revisionOf(saves[0], 7))
	later, more := r.sendEach(q, 1)
	require.EqualValues(t, 2, more[0].GetNumber())
	for _, request := range append(requests, more...) {
		r.Finish(request, nil)
	}
	require.Equal(t, outbox.Answered, saves[0].State)
	require.EqualValues(t, 7, saves[0].Outcome.Seq)
	require.Equal(t, []*wire.Op{saves[1].Op, later[0].Op}, r.next().Ops)
}

func TestTheLogAnswersAFilesOpsInOrder(t *testing.T) {
	r := newRig(t)
	q := r.folder(1)
	first, second := r.add(q, 0), r.add(q, 0)
	second.Entry = first.Entry
	q.Logged(revisionOf(second, 7))
	require.Equal(t, outbox.Ready, second.State)
}

func TestAnUnhashedOpKeepsItsAnswerUnlessThatIsDoubted(t *testing.T) {
	for doubted, want := range map[bool]outbox.State{false: outbox.Answered, true: outbox.Ready} {
		r := newRig(t)
		q := r.folder(1)
		s := r.add(q, 10, 0)
		s.State = outbox.Unhashed
		if q.Logged(revisionOf(s, 7)); doubted {
			r.AskAgain(q)
		}
		require.Equal(t, outbox.Unhashed, s.State)
		r.Offer(s)
		require.Equal(t, want, s.State)
	}
}
