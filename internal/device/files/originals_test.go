package files_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/finished"
)

func TestAnInputStaysIfWhatItsProgramMadeOfItIsHeld(t *testing.T) {
	for name, c := range map[string]struct {
		removes string
		code    int
		leaves  tree
	}{
		"it fails":             {"doc", 1, tree{"doc": "good", "other": "unread"}},
		"it succeeds":          {"doc", 0, tree{"out": "made of good", "other": "unread"}},
		"it has not read that": {"other", 1, tree{"doc": "good"}},
		"it has made that":     {"running", 1, tree{"doc": "good", "other": "unread"}},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.write("doc", "good")
				a.write("other", "unread")
				tool := a.tool("convert")
				if c.removes == "running" {
					tool.write("running", "1")
					tool.read("running")
				}
				a.wait()
				fates.Store(tool.process, finished.Status{Busy: true, Command: finished.Command{Name: "convert"}})
				tool.convert("doc", "out").remove(c.removes)
				tool.endWith(finished.ExitedWith(c.code))
				settle(a, b)
				require.Equal(t, c.leaves, b.tree())
			})
		})
	}
}

// withHeldEdit has a held edit of a good "new", beside an older "final".
func withHeldEdit(s *servers) (a, b *member) {
	a, b = s.join("a"), s.join("b")
	a.write("new", "good")
	a.write("final", "older")
	a.wait()
	a.program().open("new", os.O_WRONLY).atEnd().write(", half").closeAndExit(1)
	settle(a, b)
	return a, b
}

func TestAHeldFileThatTakesAnotherNameLeavesOthersItsLastSave(t *testing.T) {
	for steps, leaves := range map[string]tree{
		"mv new final":              {"new": "good", "final": "older"},
		"mv new t;mv t final":       {"new": "good", "final": "older"},
		"mv final old;mv new final": {"new": "good", "final": "older", "old": "older"},
		"ln new other;rm new":       {"new": "good", "final": "older"},
		"ln new other;rm other":     {"new": "good", "final": "older"},
		"mv new other":              {"other": "good", "final": "older"},
		"mv new final;s;rm new":     {"final": "older"},
		"mv new final;w new":        {"new": "step 1 of a", "final": "older"},
	} {
		t.Run(steps, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withHeldEdit(s)
				a.play(steps)
				settle(a, b)
				require.Equal(t, leaves, b.tree())
				require.NoError(t, a.Discard("shared"))
				require.Equal(t, leaves, requireSame(a, b))
			})
		})
	}
}

func TestAHeldFileThatReplacesItsEqualLeavesOthersOne(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withHeldEdit(s)
		b.write("same", "good")
		b.write("twin", "good")
		settle(b, a)
		a.program().open("twin", os.O_WRONLY).atEnd().write(", half").closeAndExit(1)
		a.play("mv twin same")
		settle(a, b)
		require.Contains(t, []string{b.tree()["twin"], b.tree()["same"]}, "good")
	})
}

func TestATemporaryFileThatAColleagueLeftShowsNoBeginningUnderItsFinalName(t *testing.T) {
	for rewrites, leaves := range map[bool]tree{true: {"out.tmp": "header"}, false: {"out.tmp": "theirs"}} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			b.write("out.tmp", "theirs")
			if settle(b, a); rewrites {
				a.write("out.tmp", "header")
				a.wait()
			}
			a.program().open("out.tmp", os.O_WRONLY).atEnd().write(", half").closeAndExit(1)
			a.rename("out.tmp", "out")
			settle(a, b)
			require.Equal(t, leaves, b.tree())
			require.NoError(t, a.Discard("shared/out"))
			require.Equal(t, leaves, requireSame(a, b))
		})
	}
}

func TestAHeldFileThatSwapsNamesLeavesOthersItsLastSave(t *testing.T) {
	for _, steps := range []string{"mv final t;mv new final;mv t new", "mv new t;mv final new;mv t final", "mv new t.tmp;mv final new;mv t.tmp final", "mv final t.tmp;mv new final;mv t.tmp new", "x new final", "x final new"} {
		t.Run(steps, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withHeldEdit(s)
				a.play(steps)
				settle(a, b)
				require.Subset(t, contents(b.tree()), []string{"good", "older"})
				require.NoError(t, a.Discard("shared"))
				require.Subset(t, contents(requireSame(a, b)), []string{"good", "older"})
			})
		})
	}
}

func TestAHeldFilesOldNameKeepsItsLastSaveThroughAKill(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withHeldEdit(s)
		a.play("mv new final")
		a.kill()
		a.comeBack()
		settle(a, b)
		require.Equal(t, tree{"new": "good", "final": "older"}, b.tree())
	})
}
