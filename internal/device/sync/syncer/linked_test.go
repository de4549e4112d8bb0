package syncer

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/link"
	"vouch/internal/wire"
)

// oneCommit has a commit to offer whenever the channel holds it.
type oneCommit struct {
	Source
	here chan *wire.CommitRequest
}

func (s oneCommit) NextCommit(ctx context.Context) (*wire.CommitRequest, error) {
	select {
	case request := <-s.here:
		return request, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s oneCommit) FinishCommit(request *wire.CommitRequest, _ *wire.CommitReply) { s.here <- request }

type silentGateway struct{ Gateway }

func (silentGateway) SendCommit(ctx context.Context, _ *wire.CommitRequest) (*wire.CommitReply, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestACommitStaysWithItsCoreDuringAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, source := newReach(func() {}), oneCommit{here: make(chan *wire.CommitRequest, 1)}
		sender := NewSender(recalling{silentGateway{}, r}, slog.New(slog.DiscardHandler))
		go sender.sendCommits(&session{ctx: t.Context()}, linkedSource{source, &r.linked})
		isOutAfter := func(connected bool) bool {
			r.set(link.Status{Connected: connected})
			synctest.Wait()
			return len(source.here) == 0
		}
		isOutAfter(true)
		r.welcome()
		isOutAfter(false)
		source.here <- new(wire.CommitRequest)
		require.False(t, isOutAfter(false), "saved just after the connection ended")
		require.True(t, isOutAfter(true))
		require.True(t, isOutAfter(false), "a move to another gateway recalls nothing")
		time.Sleep(outageGrace)
		synctest.Wait()
		require.Len(t, source.here, 1)
		require.Empty(t, sender.problems.failures)
		require.False(t, isOutAfter(true), "the core has yet to hear")
		time.Sleep(outageGrace)
		require.True(t, isOutAfter(true), "no welcome may come")
	})
}
