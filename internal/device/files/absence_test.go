package files_test

import (
	"os"
	"slices"
	"strings"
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

func TestARestartForgetsNoSearchAndRevivesNone(t *testing.T) {
	for steps, want := range map[string][]string{
		"stat f":              {unread, "mine"},
		"stat f;s;sh f":       {"mine"}, // Its command has made the file.
		"stat f;sh f":         {"mine"},
		"stat f;s;restart":    {unread, "mine"},
		"stat f;restart;sh f": {"mine"},
	} {
		for _, isKilled := range []bool{false, true} {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				restart := func() {
					if time.Sleep(time.Second); isKilled {
						a.kill()
					}
					a.stop()
					a.start()
					a.connect()
				}
				script := a.shell().process
				for step := range strings.SplitSeq(steps, ";") {
					switch step {
					case "restart":
						restart()
					case "sh f":
						a.as(script).tool("cp").write("f", "a template")
					default:
						a.as(script).play(step)
					}
				}
				settle(a, b)
				b.play("u f")
				settle(b, a)
				restart()
				a.as(script).tool("cp").write("f", "mine")
				require.ElementsMatch(t, want, contents(requireSame(a, b)), steps)
			})
		}
	}
}

func TestACrashJustAfterASearchDoesNotForgetIt(t *testing.T) {
	eachWay(t, "the colleague's file was replaced", func(t *testing.T, s *servers, isAtOnce bool) bool {
		a, b := s.join("a"), s.join("b")
		script := a.shell().process
		if a.as(script).play("stat f"); !isAtOnce {
			time.Sleep(time.Second)
		}
		a.kill()
		a.start()
		a.connect()
		b.play("u f")
		settle(b, a)
		a.as(script).tool("cp").write("f", "mine")
		return !slices.Contains(contents(requireSame(a, b)), unread)
	})
}
