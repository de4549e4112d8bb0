package fetch

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

type waitingStage struct {
	inSite bool
	begun  atomic.Int32
}

func (s *waitingStage) Fetch(ctx context.Context, _ int, _ wire.Hash, _ int) error {
	if s.begun.Add(1); s.inSite {
		defer StepAside(ctx)()
	}
	<-ctx.Done()
	return nil
}

func TestOnlyBlocksThatWaitForNeighboursWidenAPrefetch(t *testing.T) {
	for inSite, want := range map[bool]int32{false: prefetchWorkers, true: prefetchWindow} {
		synctest.Test(t, func(t *testing.T) {
			stage := &waitingStage{inSite: inSite}
			announce(t, stage, 2*prefetchWindow)
			require.Equal(t, want, stage.begun.Load())
		})
	}
}

// sharingStage has all fetches wait for the first, as those of one block do in a site.
type sharingStage struct {
	begun, ended atomic.Int32
	spread, done chan struct{}
}

func (s *sharingStage) Fetch(ctx context.Context, _ int, _ wire.Hash, _ int) error {
	if s.begun.Add(1) == 1 {
		over := StepAside(ctx)
		<-s.spread
		over()
		close(s.done)
	}
	select {
	case <-s.done:
		s.ended.Add(1)
	case <-ctx.Done():
	}
	return nil
}

func TestFetchesThatWaitForAnotherDoNotKeepItFromEnding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blocks = 3 * prefetchWorkers
		stage := &sharingStage{spread: make(chan struct{}), done: make(chan struct{})}
		announce(t, stage, blocks)
		close(stage.spread)
		synctest.Wait()
		require.EqualValues(t, blocks, stage.ended.Load())
	})
}

func announce(t *testing.T, stage Stage, blocks uint32) {
	var prefetches Prefetcher[Stage]
	for i := range blocks {
		if run := prefetches.Announce(&wire.Incoming{Index: i, Hash: make([]byte, wire.HashSize)}, func() bool { return true }); run != nil {
			go run(t.Context(), Staging[Stage]{
				New: func() (Stage, error) { return stage, nil }, Discard: func(Stage) {}, Room: func() int64 { return math.MaxInt64 },
			})
		}
	}
	synctest.Wait()
}
