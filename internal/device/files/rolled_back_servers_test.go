package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// lacks asks the shard whether it would refuse a commit for its cursor.
func (s *servers) lacks(cursor *wire.Cursor) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.meta.Apply(&wire.ShardCommand{Commits: []*wire.ShardCommit{{Folder: folderID, Cursor: cursor}}}).Replies[0].Diverged
}

func TestOfflineWorkOutlastsServersThatAllWentBackUnannounced(t *testing.T) {
	for _, savesSince := range []string{"", "w 1", "w 1;w 2;w 3"} { // The lost position is past the head, at it, or before it.
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.write("doc", "in the copy")
			a.wait()
			putBack := s.backUp()
			a.write("doc", "after the copy")
			a.wait()
			a.disconnect()
			a.write("doc", "offline")
			time.Sleep(time.Hour)
			putBack()
			b := s.join("b")
			if savesSince != "" {
				b.play(savesSince)
			}
			b.wait()
			want := b.tree()
			want["doc"] = "offline"
			a.emptyPages = 1 // Its queue leaves before it hears what the servers have.
			a.connect()
			time.Sleep(time.Minute)
			require.Equal(t, want, requireSame(a, b))
		})
	}
}

func TestASaveOutlastsTheRollbackOfAnAnswerThatItsRevisionNeverFollowed(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "in the copy")
		a.wait()
		putBack := s.backUp()
		a.disconnect()
		a.write("doc", "was acknowledged")
		request, err := a.NextCommit(t.Context())
		require.NoError(t, err)
		a.FinishCommit(request, s.commit("a", request))
		putBack()
		b := s.join("b")
		b.play("w 1;w 2")
		b.wait()
		connectInTurn(a)
		require.Equal(t, "was acknowledged", requireSame(a, b)["doc"])
	})
}
