package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANewLinkIsNotSentWithBytesThatItNeverHeld(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "old")
		a.wait()
		saving := a.open("doc", overwrite).write("new")
		a.play("ln doc link")
		time.Sleep(10 * time.Second)
		saving.close()
		require.Equal(t, tree{"doc": "new", "link": "new"}, requireSame(a, b))
		require.NotContains(t, s.story(), "link=old")
	})
}
