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
	s.reporter, s.hunger.isStarved = lagging{by: time.Minute}, func() bool { return false }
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
		s.mu.Lock()
		s.core, s.live = new(learner), &session{ctx: t.Context()}
		s.mu.Unlock()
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
		s.mu.Lock()
		s.core = new(lister)
		s.mu.Unlock()
		s.reach.mu.Unlock()
		go func() { _ = s.learnSnapshot(ended, 1) }()
		time.Sleep(15 * time.Second)
		require.Contains(t, s.backlog().excuse(), "has been catching up for 15s")
		time.Sleep(6 * time.Second)
		require.Empty(t, s.backlog().excuse())
	})
}

func TestAStarvedDeviceSaysSoBeforeItIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, starved := New(Config{}), false
		s.mu.Lock()
		s.core, s.live, s.hunger.isStarved = new(learner), &session{ctx: t.Context()}, func() bool { return starved }
		s.mu.Unlock()
		s.contact.made(&wire.Welcome{TimeNs: time.Now().UnixNano()})
		time.Sleep(time.Minute)
		arrives := func(age time.Duration) string {
			s.onUpdate(&wire.Update{Revisions: []*wire.Revision{{TimeNs: time.Now().Add(-age).UnixNano()}}})
			return s.backlog().excuse()
		}
		require.Empty(t, arrives(6*time.Second), "the servers may be to blame")
		starved = true
		require.Equal(t, "this device is 6s behind with others' changes, because it gets too little processor time for its folders", arrives(6*time.Second))
		time.Sleep(5 * time.Second)
		require.NotEmpty(t, s.backlog().excuse(), "the next may be as late")
		require.Empty(t, arrives(0))
		require.Empty(t, arrives(time.Hour), "it was away then")
		require.Empty(t, arrives(3*time.Second))
		s.reporter = lagging{by: 3 * time.Second}
		require.Contains(t, s.backlog().excuse(), "is 6s behind")
		time.Sleep(transitMemory)
		require.Contains(t, s.backlog().excuse(), "is 6s behind", "its content has yet to come")

		s.reporter = nil
		s.contact.lost()
		time.Sleep(7 * time.Second)
		s.contact.made(&wire.Welcome{TimeNs: time.Now().UnixNano()})
		require.Contains(t, arrives(8*time.Second), "is 8s behind", "a change of gateway is no absence")
	})
}
