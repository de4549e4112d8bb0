package files_test

import (
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/files/watch"
)

func TestAColleaguesRevisionShowsWhileTheSaveThatLostToItIsQueued(t *testing.T) {
	for n := range 16 {
		isNew, savesAgain, restarts, large := n&1 != 0, n&2 != 0, n&4 != 0, n&8 != 0
		t.Run(fmt.Sprint("new ", isNew, ", saves again ", savesAgain, ", restarts ", restarts, ", large ", large), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b, editor := s.join("a"), s.join("b"), newEditor()
				if !isNew {
					b.write("doc", "first")
					settle(b, a)
					a.as(editor).read("doc")
				}
				a.disconnect()
				a.connectWithoutUploads()
				mine := noise(1, 6*megabyte)
				if !large {
					a.write("render", mine)
					mine = "mine"
				}
				a.as(editor).write("doc", mine)
				time.Sleep(time.Second)
				b.write("doc", "theirs")
				b.wait()
				time.Sleep(6 * time.Second)
				require.Equal(t, "theirs", briefly(a.read("doc")))
				require.Contains(t, brieflyAll(a.tree()), briefly(mine), "the save is still at hand")
				if savesAgain {
					mine = "my last"
					a.as(editor).write("doc", mine)
					time.Sleep(6 * time.Second)
					require.Equal(t, "theirs", a.read("doc"))
				}
				if restarts {
					a.kill()
					a.start()
					a.connectWithoutUploads()
				}
				a.resumeUploads()
				shown := requireSame(a, b)
				delete(shown, "render")
				require.Equal(t, "theirs", shown["doc"])
				require.ElementsMatch(t, []string{"theirs", briefly(mine)}, brieflyAll(shown))
				require.Len(t, a.Conflicts(), 1)
				require.NoError(t, a.Audit())
			})
		})
	}
}

func TestAQueuedSaveKeepsItsNameAgainstATouchOrEqualBytes(t *testing.T) {
	for _, theirs := range []string{"first", "mine"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			b.write("doc", "first")
			settle(b, a)
			a.disconnect()
			a.connectWithoutUploads()
			a.write("render", noise(1, 6*megabyte))
			a.write("doc", "mine")
			time.Sleep(time.Second)
			b.write("doc", theirs)
			time.Sleep(time.Minute)
			require.Len(t, a.tree(), 2)
			require.Equal(t, "mine", a.read("doc"))
			a.resumeUploads()
			require.Len(t, requireSame(a, b), 2)
		})
	}
}

func TestAColleaguesRevisionShowsBeneathAQueuedMoveOrTouch(t *testing.T) {
	for _, name := range []string{"doc", "moved"} {
		for _, then := range []string{"nothing", "edit", "delete"} {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				b.write("doc", "first")
				settle(b, a)
				a.disconnect()
				a.connectWithoutUploads()
				a.write("render", noise(1, 6*megabyte))
				if name == "moved" {
					a.rename("doc", name)
				}
				require.NoError(t, a.setAttr(name, files.Change{Mode: new(fs.FileMode(0o700))}))
				time.Sleep(time.Second)
				b.write("doc", "theirs")
				time.Sleep(6 * time.Second)
				require.Equal(t, "theirs", a.read(name))
				want := tree{name: "theirs"}
				switch then {
				case "edit":
					a.write(name, "mine")
					want[name] = "mine"
				case "delete":
					a.remove(name)
					clear(want)
				}
				a.resumeUploads()
				shown := requireSame(a, b)
				delete(shown, "render")
				require.Equal(t, want, shown, "%s, then %s", name, then)
				if attr, err := b.stat(name); err == nil {
					require.EqualValues(t, 0o700, attr.Mode)
				}
				require.NoError(t, a.Audit())
			})
		}
	}
}

func TestAColleaguesRevisionShowsWhateverIsQueuedForItsFile(t *testing.T) {
	for _, c := range []struct {
		steps, winner string // The winner's name, both while the steps are queued and after.
		mine          int
	}{
		{"mv d/doc d/moved", "d/moved", 0},
		{"rm d/doc", "d/doc", 0},
		{"rm d", "d/doc", 0},
		{"w d/doc;s;rm d/doc", "d/doc", 0},
		{"rm d/doc;s;w d/doc", "d/doc", 1},
		{"mv d/doc d/moved;s;w d/moved", "d/moved", 1},
		{"mv d/doc d/moved;s;w d/moved;s;w d/moved", "d/moved", 1},
		{"w d/doc;s;mv d/doc d/mine", "d/doc", 1},
		{"w d/doc;s;mv d/doc d/mine;s;w d/mine", "d/doc", 1},
	} {
		for n := range 8 {
			isQueued, restarts, editsWinner := n&1 != 0, n&2 != 0, n&4 != 0
			t.Run(fmt.Sprint(c.steps, ", queued ", isQueued, ", restarts ", restarts, ", edits ", editsWinner), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					b.play("md d;w d/doc")
					settle(b, a)
					a.disconnect()
					a.connectWithoutUploads()
					a.write("render", noise(1, 6*megabyte))
					if a.play(c.steps); isQueued {
						time.Sleep(time.Minute)
					}
					b.write("d/doc", "theirs")
					time.Sleep(10 * time.Second)
					want := a.read(c.winner)
					require.Equal(t, "theirs", want)
					if editsWinner {
						want = "made from theirs"
						a.write(c.winner, want)
					}
					here := brieflyAll(a.tree())
					require.Len(t, here, 3+c.mine)
					require.NoError(t, a.Audit())
					if restarts {
						a.kill()
						a.start()
						a.connectWithoutUploads()
					}
					a.resumeUploads()
					shown := requireSame(a, b)
					require.Equal(t, want, shown[c.winner])
					require.ElementsMatch(t, here, brieflyAll(shown))
					require.NoError(t, a.Audit())
				})
			})
		}
	}
}

func TestAWinnerShowsAndIsWatchedThoughTheLoserWasRenamed(t *testing.T) {
	for _, theirs := range []string{"u doc", "u doc;mv doc final", "u doc;mv doc other"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			b.write("doc", "first")
			settle(b, a)
			lines := watch.NewQueue("shared")
			defer a.Watch(lines)()
			a.disconnect()
			a.connectWithoutUploads()
			a.write("render", noise(1, 6*megabyte))
			a.play("w doc;mv doc final;s")
			b.play(theirs)
			time.Sleep(10 * time.Second)
			a.resumeUploads()
			time.Sleep(time.Minute)
			require.Contains(t, contents(a.tree()), unread, theirs)
			shown := requireSame(a, b)
			require.Len(t, shown, 3, theirs)

			changes, err := lines.Next(t.Context())
			require.NoError(t, err)
			listed := map[string]bool{"doc": true}
			for _, change := range changes {
				name := path.Base(change.Path)
				delete(listed, path.Base(change.From))
				if listed[name] = true; change.Verb == watch.Delete {
					delete(listed, name)
				}
			}
			require.Equal(t, slices.Sorted(maps.Keys(shown)), slices.Sorted(maps.Keys(listed)), "%s: %v", theirs, changes)
		})
	}
}

func TestAnEditorThatLostOnAMovedFileGoesOnInItsCopy(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("doc", "first")
		settle(b, a)
		a.disconnect()
		a.connectWithoutUploads()
		a.write("render", noise(1, 6*megabyte))
		editor := a.as(newEditor())
		editor.play("mv doc moved;s;r moved;w moved;s")
		b.write("doc", "theirs")
		for _, text := range []string{"mine again", "my last"} {
			time.Sleep(10 * time.Second)
			require.Equal(t, "theirs", a.read("moved"))
			editor.write("moved", text)
		}
		a.resumeUploads()
		shown := requireSame(a, b)
		delete(shown, "render")
		require.Equal(t, "theirs", shown["moved"])
		require.ElementsMatch(t, []string{"theirs", "my last"}, brieflyAll(shown))
	})
}

func brieflyAll(files tree) (all []string) {
	for _, text := range files {
		all = append(all, briefly(text))
	}
	return all
}

func TestASaveInStepsOutlastsAColleaguesDeletionOfItsDirectory(t *testing.T) {
	for steps, want := range map[string]int{"rm d/e/doc;u d/e/doc": 3, "mv d/e/doc old;u d/e/doc;rm old": 3, "rm d/e/doc": 0} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			b.play("md d;md d/e;w d/e/doc")
			settle(b, a)
			a.disconnect()
			a.connectWithoutUploads()
			a.write("render", noise(1, 6*megabyte))
			a.play("w d/e/doc;s")
			b.play("rm d;s")
			a.play(steps)
			time.Sleep(10 * time.Second)
			here := a.tree()
			require.Len(t, brief(here), 1+want, steps)
			a.resumeUploads()
			require.Equal(t, here["d/e/doc"], requireSame(a, b)["d/e/doc"], steps)
		})
	}
}

func TestChangesFollowAQueuedSaveThatWinsAfterAll(t *testing.T) {
	for _, theirs := range []string{"w doc;s;rm doc", "w doc;s;u doc", "u doc"} {
		for mine, want := range map[string]tree{
			"w doc":            {"doc": "step 0 of a"},
			"w doc;s;w doc":    {"doc": "step 2 of a"},
			"w doc;s;mv doc m": {"m": "step 0 of a"},
			"w doc;s;rm doc":   {},
		} {
			t.Run(fmt.Sprint(theirs, "|", mine), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					b.play("w doc")
					settle(b, a)
					a.disconnect()
					a.play("u doc;s")
					a.write("render", noise(1, 6*megabyte))
					a.play(mine + ";s")
					b.play(theirs + ";s")
					a.connectWithoutUploads()
					time.Sleep(time.Minute)
					a.resumeUploads()
					shown := requireSame(a, b)
					delete(shown, "render")
					require.Equal(t, want, shown)
				})
			})
		}
	}
}
