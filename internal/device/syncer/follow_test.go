package syncer

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/entry"
	"vouch/internal/wire"
)

// applier is a core that has all of each snapshot's pages, and is slow to apply them.
type applier struct {
	Core
	begun   atomic.Int32
	applied chan struct{}
}

func (*applier) Subscriptions() []entry.Subscription { return nil }

func (a *applier) LearnSnapshot(uint64, func([]byte) (*wire.SnapshotReply, error)) error {
	a.begun.Add(1)
	<-a.applied
	return nil
}

func TestAFoldersSnapshotsNeverOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		core, s := &applier{applied: make(chan struct{})}, New(Config{})
		s.core, s.live = core, &session{ctx: t.Context()}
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
