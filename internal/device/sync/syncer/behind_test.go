package syncer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

type lagging struct {
	Reporter
	by time.Duration
}

func (l lagging) Lag() *wire.Lag { return &wire.Lag{Files: 1, LongestMs: l.by.Milliseconds()} }

func TestADeviceThatIsItselfTooSlowSaysSo(t *testing.T) {
	s := New(Config{})
	s.reporter = lagging{by: time.Minute}
	require.Empty(t, s.backlog().excuse(), "a large file on a fast link")
	s.SetLimits(0, 64<<10)
	require.Contains(t, s.backlog().excuse(), "is 1m0s behind with others' changes, because its link, or `vouch limit")
	s.reporter = lagging{by: time.Second}
	require.Empty(t, s.backlog().excuse())
	require.Contains(t, backlog{news: time.Minute}.excuse(), "processor")
}

// lister is a core that takes a second over each page of a snapshot.
type lister struct{ learner }

func (*lister) LearnSnapshot(_ uint64, fetch func([]byte) (*wire.SnapshotReply, error)) error {
	for range 20 {
		_, _ = fetch(nil)
		time.Sleep(time.Second)
	}
	return nil
}

func TestADeviceThatCatchesUpForLongSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{})
		s.core, s.live = new(learner), &session{ctx: t.Context()}
		pages := func(count int) {
			for range count {
				s.onUpdate(&wire.Update{More: true})
				time.Sleep(time.Second)
			}
		}
		pages(9)
		require.Empty(t, s.backlog().excuse())
		pages(51)
		require.Contains(t, s.backlog().excuse(), "has been catching up for 1m0s")
		s.onUpdate(&wire.Update{})
		require.Empty(t, s.backlog().excuse())

		pages(20)
		time.Sleep(time.Minute)
		require.Empty(t, s.backlog().excuse(), "the last page was empty")
		pages(1)
		require.Empty(t, s.backlog().excuse())
	})
}

func TestADeviceThatListsItsFilesForLongSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{})
		ended, end := context.WithCancel(t.Context())
		end()             // No page is asked for.
		s.reach.mu.Lock() // Its timer is running.
		s.core = new(lister)
		s.reach.mu.Unlock()
		go func() { _ = s.learnSnapshot(ended, 1) }()
		time.Sleep(15 * time.Second)
		require.Contains(t, s.backlog().excuse(), "has been catching up for 15s")
		time.Sleep(6 * time.Second)
		require.Empty(t, s.backlog().excuse())
	})
}
