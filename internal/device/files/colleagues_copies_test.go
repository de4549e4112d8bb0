package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAColleaguesConflictCopyShowsWhileTheOriginalsDeletionIsQueued(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, loser := s.join("a"), s.join("loser")
		a.write("doc", "first")
		settle(a, loser)
		loser.disconnect()
		loser.write("doc", "lost")
		a.write("doc", "won")
		a.wait()
		a.disconnect()
		a.connectWithoutUploads()
		a.write("render", noise(1, 6*megabyte))
		a.remove("doc")
		time.Sleep(time.Second)

		loser.connect()
		loser.wait()
		time.Sleep(6 * time.Second)
		require.Contains(t, brieflyAll(a.tree()), "lost")
		a.resumeUploads()
		shown := requireSame(a, loser)
		delete(shown, "render")
		require.Equal(t, []string{"lost"}, brieflyAll(shown))
	})
}
