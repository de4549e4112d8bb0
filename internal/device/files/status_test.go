package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/report"
	"vouch/internal/disk"
)

func TestNoAmountOfRotHidesALostSave(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		keep := func(path, reason string) {
			_, err := a.Quarantine().Keep(path, reason, func(disk.File) error { return nil })
			require.NoError(t, err)
		}
		keep("shared/a", "lost: it was damaged")
		time.Sleep(time.Minute)
		for range report.MaxProblems + 1 {
			keep("shared/b", "rot: it changed")
		}
		problems := a.Status().Problems
		require.Len(t, problems, report.MaxProblems+1)
		require.Equal(t, "shared/a", problems[0].Path)
	})
}

func TestAFileIsNotCalledLostOnceItsAuthorHasSentItAgain(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := studio(s)
		strike := s.disaster(a, b)
		b.write("back", "first")
		b.write("changed", "first")
		requireSame(b, a)
		strike()
		connectInTurn(a)
		require.Equal(t, tree{"back": "first", "changed": "first"}, a.keptAside())
		b.write("changed", "other")
		connectInTurn(b)
		requireSame(b, a)
		problems := a.Status().Problems
		require.Len(t, problems, 2)
		require.Contains(t, problems[0].Message, "the servers have this content again")
		require.Contains(t, problems[1].Message, "lost: ")
	})
}

func TestWhatHasComeBackIsNotCalledLostAgainAsItsFileMovesOn(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := studio(s)
		strike := s.disaster(a, b)
		b.write("moved", "first")
		b.write("saved", "first")
		requireSame(b, a)
		strike()
		connectInTurn(a)
		require.NotContains(t, a.Status().Problems[1].Message, "saved since")
		time.Sleep(time.Minute)
		connectInTurn(b)
		requireSame(b, a)
		b.rename("moved", "elsewhere")
		b.write("saved", "second")
		requireSame(b, a)
		problems := a.Status().Problems
		require.Contains(t, problems[0].Message, "the servers have this content again")
		require.Contains(t, problems[1].Message, "saved since")
	})
}
