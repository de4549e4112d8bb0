package files_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAParentsReadDoesNotSpeakForAChildThatFoundNoFile(t *testing.T) {
	for steps, want := range map[string][]string{
		"w f":                {unread, "step 0 of a"},
		"w f.tmp;mv f.tmp f": {unread, "step 0 of a"},
		"r f;w f":            {"step 1 of a"},
	} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			parent := a.as(newEditor())
			child := parent.child()
			require.ErrorIs(t, child.look("f"), os.ErrNotExist)
			b.play("u f")
			settle(b, a)
			parent.read("f")
			child.play(steps)
			require.ElementsMatch(t, want, contents(requireSame(a, b)), steps)
		})
	}
}
