package files_test

import (
	"os"
	"slices"
	"testing"
	"time"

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

func TestAProgramThatPollsForAFileMayReplaceIt(t *testing.T) {
	for _, pause := range []time.Duration{10 * time.Millisecond, 5 * time.Second} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			program := a.as(newEditor())
			for looks := 1; program.look("f") != nil; looks++ {
				if looks == 2 {
					b.play("u f")
				}
				time.Sleep(pause)
			}
			program.play("stat f;w f")
			require.Equal(t, "step 1 of a", requireSame(a, b)["f"])
		})
	}
}

func TestAProgramThatFoundNoDirectoryReplacesNoFileThatCameSince(t *testing.T) {
	for play, kept := range map[[2]string]bool{
		{"stat d", "w d/e/f"}:                        true,
		{"stat d", "w d/e/f.tmp;mv d/e/f.tmp d/e/f"}: true,
		{"stat d;md d", "w d/e/f"}:                   true,
		{"stat d", "r d/e/f;w d/e/f"}:                false,
		{"stat d", "stat d/e/f;s;w d/e/f"}:           false,
		{"md d", "w d/e/f"}:                          false,
	} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			program := a.as(newEditor())
			program.play(play[0])
			settle(a, b)
			b.play("md d;md d/e;u d/e/f")
			settle(b, a)
			program.play(play[1])
			require.Equal(t, kept, slices.Contains(contents(requireSame(a, b)), unread), play)
		})
	}
}
