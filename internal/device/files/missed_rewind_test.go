package files_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/folder"
	"vouch/internal/wire"
)

// undo rewinds to a moment, and returns what 'vouch admin restore load' then tells a folder.
func (s *servers) undo(t *testing.T, to time.Time) (tell func()) {
	head := func() *wire.SnapshotReply {
		page, err := folder.Snapshot(s.meta.View(), &wire.SnapshotRequest{Folder: folderID})
		require.NoError(t, err)
		return page
	}
	time.Sleep(time.Minute)
	before := head()
	s.rewindAsAdministrator(t, to, wire.ID{1, byte(before.Cursor.Seq)})
	undoing := &wire.Undoing{Folder: folderID, Through: before.Cursor.Seq, End: head().Cursor, Forks: before.Forks, ToTimeNs: to.UnixNano()}
	return func() { s.meta.Apply(&wire.ShardCommand{Undoing: undoing}) }
}

func quietMoment(members ...*member) time.Time {
	settle(members...)
	time.Sleep(time.Hour)
	return time.Now().Add(-time.Minute)
}

func TestAnAuthorWhoMissedARewindSendsNothingAgainThatItUndid(t *testing.T) {
	for name, harm := range lostChanges {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				away, b := studio(s)
				strike, moment, want := s.disaster(away, b), quietMoment(away), b.tree()
				harm(away)
				away.wait()
				away.disconnect()
				tell := s.undo(t, moment)
				b.wait()
				strike()
				tell()
				connectInTurn(away, b)
				require.Equal(t, want, requireSame(away, b))
			})
		})
	}
}

func TestWorkFromBeforeAndAfterAMissedRewindIsSent(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		away := s.join("away")
		away.write("doc", "good")
		strike := s.disaster(away)
		away.write("earlier", "work")
		moment := quietMoment(away)
		away.write("doc", "scrambled")
		away.rename("earlier", "earlier.locked")
		away.wait()
		away.disconnect()
		tell := s.undo(t, moment)
		away.write("offline", "work")
		strike()
		tell()
		connectInTurn(away)
		require.Equal(t, tree{"doc": "good", "earlier": "work", "offline": "work"}, requireSame(away, s.join("b")))
		require.Equal(t, []string{"scrambled"}, away.quarantined())
	})
}

func TestWorkThatASecondRewindBroughtBackIsSentAgain(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		away := s.join("away")
		away.write("doc", "draft")
		strike, mistaken := s.disaster(away), quietMoment(away)
		away.write("doc", "finished")
		moment := quietMoment(away)
		away.write("junk", "harm")
		away.wait()
		away.disconnect()
		first, second := s.undo(t, mistaken), s.undo(t, moment)
		strike()
		first()
		second()
		connectInTurn(away)
		require.Equal(t, tree{"doc": "finished"}, away.tree())
	})
}

func TestRandomWorkAroundAMissedRewind(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				away, random, saves := s.join("away"), rand.New(rand.NewPCG(seed, 0)), 0
				work := func(what string) {
					for range 10 {
						saves++
						away.changeSomething(random, fmt.Sprint(what, saves))
						away.wait()
					}
				}
				work("old")
				strike := s.disaster(away)
				work("good")
				moment, want := quietMoment(away), away.tree()
				work("harm")
				stillHas := map[string]bool{}
				for _, text := range away.tree() {
					stillHas[text] = text != "/"
				}
				away.disconnect()
				tell := s.undo(t, moment)
				strike()
				tell()
				connectInTurn(away)
				got := requireSame(away, s.join("b"))
				require.NotContains(t, fmt.Sprint(got), "harm")
				for path, text := range want {
					if stillHas[text] {
						require.Equal(t, text, got[path], "%s in %v", path, got)
					}
				}
			})
		})
	}
}
