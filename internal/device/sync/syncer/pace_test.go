package syncer

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// trickle offers whatever has been saved since its last commit, and answers that too.
type trickle struct {
	Source
	Gateway
	saves   chan *wire.Op
	commits atomic.Int32
}

func (s *trickle) NextCommit(context.Context) (*wire.CommitRequest, error) {
	first, goesOn := <-s.saves
	if !goesOn {
		return nil, context.Canceled
	}
	request := &wire.CommitRequest{Number: 1, Ops: []*wire.Op{first}}
	for len(s.saves) > 0 {
		request.Ops = append(request.Ops, <-s.saves)
	}
	return request, nil
}

func (*trickle) SendCommit(context.Context, *wire.CommitRequest) (*wire.CommitReply, error) {
	return new(wire.CommitReply), nil
}

func (s *trickle) FinishCommit(*wire.CommitRequest, *wire.CommitReply) { s.commits.Add(1) }

func TestOnlyABurstOfSavesSharesItsCommits(t *testing.T) {
	for gap, commits := range map[time.Duration]int{500 * time.Microsecond: 23, 6 * time.Millisecond: 1000} {
		synctest.Test(t, func(t *testing.T) {
			source, run := &trickle{saves: make(chan *wire.Op, 1000)}, &session{ctx: t.Context()}
			run.workers.Go(func() { NewSender(source, slog.New(slog.DiscardHandler)).sendCommits(run, source) })
			for range cap(source.saves) {
				time.Sleep(gap)
				source.saves <- &wire.Op{SavedNs: time.Now().UnixNano()}
			}
			close(source.saves)
			run.workers.Wait()
			require.InDelta(t, commits, source.commits.Load(), 3)
		})
	}
}

func TestABacklogNeverWaitsLonger(t *testing.T) {
	for _, apart := range []time.Duration{0, time.Millisecond, time.Second} {
		var p pace
		for i := range 100 {
			request := &wire.CommitRequest{Ops: []*wire.Op{{SavedNs: int64(i) * int64(apart)}}}
			require.LessOrEqual(t, p.restAfter(request, 0), leastGap)
		}
	}
}
