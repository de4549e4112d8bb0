package syncer

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// applier is a core that has all of each snapshot's pages, and is slow to apply them.
type applier struct {
	Core
	begun   atomic.Int32
	applied chan struct{}
}

func (*applier) Cursor(uint64) *wire.Cursor { return nil }

func (a *applier) LearnSnapshot(uint64, func([]byte) (*wire.SnapshotReply, error)) error {
	a.begun.Add(1)
	<-a.applied
	return nil
}

func TestAFoldersSnapshotsNeverOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		core, s := &applier{applied: make(chan struct{})}, New(Config{})
		s.mu.Lock()
		s.core, s.live = core, &session{ctx: t.Context()}
		s.mu.Unlock()
		defer close(core.applied)
		for range 3 { // It is removed, and added again.
			s.mu.Lock()
			s.unfollow(1)
			s.follow(1, nil, false)
			s.mu.Unlock()
			synctest.Wait()
		}
		require.EqualValues(t, 1, core.begun.Load())
		core.applied <- struct{}{}
		synctest.Wait()
		require.EqualValues(t, 2, core.begun.Load())
	})
}

type learner struct {
	Core
	learnt time.Time
}

func (*learner) SetConnected(bool) {}

func (l *learner) Learn(*wire.Update) error {
	l.learnt = time.Now()
	return nil
}

func TestADownloadLimitHoldsUpNoNews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		core, s := new(learner), New(Config{})
		s.mu.Lock()
		s.core, s.live = core, &session{ctx: t.Context()}
		s.mu.Unlock()
		s.SetLimits(0, 64<<10)
		began := time.Now()
		for range 2 {
			s.onUpdate(&wire.Update{Blocks: []*wire.Block{{Data: make([]byte, 1<<20)}}})
		}
		s.onUpdate(&wire.Update{})
		require.LessOrEqual(t, core.learnt.Sub(began), 2*time.Second)
		require.NoError(t, s.down.pass(t.Context(), 1<<20, false))
		require.InDelta(t, 3<<20/(64<<10), time.Since(began).Seconds(), 1, "downloads make up for it")
	})
}
