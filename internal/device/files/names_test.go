package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitDoesNotPublishTheGapInASave(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "1")
		a.rename("doc", "doc.bak")
		waited := make(chan error)
		go func() { waited <- a.Wait(t.Context()) }()
		time.Sleep(100 * time.Millisecond)
		a.write("doc", "2")
		require.NoError(t, <-waited)
		a.wait()
		require.ElementsMatch(t, []string{"doc=1", "doc.bak=1", "doc=2"}, s.story())
		require.Equal(t, s.revisions()[0].File, s.revisions()[2].File)
	})
}

func TestFileRenamedOverItsEqualSurvivesThatOnesDeletion(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("x", "same")
		b.write("y", "same")
		settle(b, a)
		b.disconnect()
		b.remove("y")
		a.rename("x", "y")
		a.wait()
		b.connect()
		require.Equal(t, tree{"y": "same"}, requireSame(a, b))
	})
}
