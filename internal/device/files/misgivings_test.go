package files_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/finished"
	"vouch/internal/testbed/known"
)

func TestAWriterThatFailsLateHasItsLastSaveMarked(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(a, writer *member)
		marked    string
	}{
		"it sleeps":              {func(_, _ *member) {}, "doc"},
		"another renames it":     {func(a, _ *member) { a.rename("doc", "other") }, "other"},
		"it renames it":          {func(_, writer *member) { writer.rename("doc", "other") }, ""},
		"it syncs another file":  {func(_, writer *member) { writer.open("other", overwrite).write("x").sync().close() }, ""},
		"its child writes":       {func(_, writer *member) { writer.child().write("other", "x") }, ""},
		"another saves over it":  {func(a, _ *member) { a.write("doc", "mended") }, ""},
		"over a minute has gone": {func(_, _ *member) { time.Sleep(time.Minute) }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				writer := a.program()
				writer.write("doc", "half")
				time.Sleep(30 * time.Second)
				require.Equal(t, []string{"doc=half"}, s.story())
				c.meanwhile(a, writer)
				fates.Store(writer.process, finished.ExitedWith(1))
				time.Sleep(time.Second)
				if a.wait(); c.marked == "" {
					require.Empty(t, a.problemPaths())
				} else {
					require.Equal(t, []string{c.marked}, a.problemPaths())
					require.Contains(t, s.markOn(c.marked), "ended with an error")
				}
			})
		})
	}
}

func TestAMarkerThatPassesAHeldSaveIsMarkedUntilThatSyncs(t *testing.T) {
	for name, c := range map[string]struct {
		act   func(a *member)
		stays bool
	}{
		"accepted":  {act: func(a *member) { require.NoError(a.t, a.Accept("shared/out")) }},
		"made anew": {act: func(a *member) { a.write("out", "whole") }},
		"discarded": {func(a *member) { require.NoError(a.t, a.Discard("shared/out")) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				job := a.as(newEditor())
				fates.Store(job.process, finished.Status{Command: finished.Command{Name: "bash", Executable: "bash"}})
				job.child().open("out", overwrite).write("half").die()
				job.write("DONE", "ok")
				job.child().write("READY", "")
				job.write("job.log", "over\n")
				a.write("unrelated", "work")
				a.wait()
				var fault error
				if slices.Contains(s.story(), "DONE=ok") {
					fault = errors.New("the marker showed first")
				}
				known.Fails(t, "showed first", fault)
				require.Contains(t, s.markOn("DONE"), "saved out before it")
				require.ElementsMatch(t, []string{"out", "DONE", "READY"}, a.problemPaths())
				c.act(a)
				a.wait()
				require.Equal(t, c.stays, s.markOn("DONE") != "")
			})
		})
	}
}

func TestProgramsThatADesktopStartedAreNoJob(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		desktop := a.program()
		desktop.child().open("out", overwrite).write("half").die()
		desktop.child().write("notes", "work")
		a.wait()
		require.Empty(t, s.markOn("notes"))
	})
}

func TestAStumpThatItsWriterDeletesIsInNoRevision(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "good")
		a.wait()
		gunzip := a.program()
		gunzip.open("doc", overwrite).write("half").close()
		gunzip.remove("doc")
		fates.Store(gunzip.process, finished.ExitedWith(1))
		a.wait()
		require.Equal(t, []string{"doc=good", "-doc"}, s.story())
		require.Empty(t, a.problemPaths())
	})
}

func TestANewFileThatItsWriterDeletesAtOnceIsInHistoryUnlessThatFails(t *testing.T) {
	kept, failure := []string{"doc=new", "-doc"}, func(m *member) { m.endWith(finished.ExitedWith(1)) }
	for name, c := range map[string]struct {
		tool  string
		then  func(writer *member)
		story []string
	}{
		"it exits":               {"export", (*member).exit, kept},
		"it stays":               {"export", func(*member) {}, kept},
		"it fails":               {"export", failure, nil},
		"it fails at a retry":    {"export", func(m *member) { m.open("doc", overwrite).write("half").closeAndExit(1) }, nil},
		"it has others to do":    {"unxz", func(*member) {}, nil},
		"it makes the file anew": {"export", func(m *member) { m.write("doc", "next") }, []string{"doc=new", "-doc", "doc=next"}},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				writer := a.tool(c.tool)
				writer.open("doc", overwrite).write("new").close()
				writer.remove("doc")
				time.Sleep(10 * time.Millisecond)
				c.then(writer)
				a.write("later", "work")
				a.wait()
				require.Equal(t, append(c.story, "later=work"), s.story())
			})
		})
	}
}

func TestAHeldFilesBytesAreHeldWheneverTheyComeBack(t *testing.T) {
	for name, meanwhile := range map[string]func(a *member){
		"still there": func(*member) {},
		"discarded":   func(a *member) { require.NoError(a.t, a.Discard("shared/doc")) },
		"mended":      func(a *member) { a.write("doc", "mended") },
		"restarted":   func(a *member) { a.remove("doc"); a.startAgain() },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.write("other", "good")
				a.program().open("doc", overwrite).write("the first half of it").closeAndExit(1)
				a.wait()
				stump := a.program().read("doc")
				time.Sleep(time.Minute)
				meanwhile(a)
				a.program().write("other", stump)
				a.program().write("alike", "the other half of it")
				settle(a, b)
				require.Equal(t, "good", b.read("other"))
				require.Equal(t, "the other half of it", b.read("alike"))
				require.NoError(t, a.Accept("shared/other"))
				a.program().write("again", stump)
				settle(a, b)
				require.Equal(t, stump, b.read("again"))
			})
		})
	}
}

func TestASecondRunThatMakesAHeldFilesBytesIsMarked(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		for _, code := range []int{1, 0} {
			run := a.as(newEditor())
			fates.Store(run.process, finished.Status{Command: finished.Command{Name: "export"}})
			run.open("doc", overwrite).write("rows").closeAndExit(code)
			a.wait()
			a.program().open("doc", os.O_RDONLY).close()
			a.wait()
		}
		require.Contains(t, s.markOn("doc"), "same bytes")
	})
}

func TestAHeldFileThatEqualsItsLastSaveHoldsNoLaterCopy(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "good")
		a.program().open("doc", overwrite).write("good").closeAndExit(1)
		a.wait()
		a.program().read("doc")
		a.wait()
		a.program().write("copy", "good")
		a.wait()
		require.Empty(t, s.markOn("copy"))
	})
}

func TestAHeldFileThatEqualsItsLastSaveHoldsNoCopyThoughItIsDiscardedAtOnce(t *testing.T) {
	for range 10 { // The discard races the comparison.
		inBubble(t, func(t *testing.T, s *servers) {
			a, good := s.join("a"), strings.Repeat("good ", 1000)
			a.write("doc", good)
			a.program().open("doc", overwrite).write(good).closeAndExit(1)
			a.wait()
			a.program().read("doc")
			require.NoError(t, a.Discard("shared/doc"))
			a.wait()
			a.program().write("copy", good)
			a.wait()
			require.Zero(t, a.Status().Held)
			require.Empty(t, s.markOn("copy"))
		})
	}
}

func TestAShorterSaveOverAHeldFileThatWasReadIsMarked(t *testing.T) {
	for _, c := range []struct {
		isRead, isMarked bool
		save             string
	}{{true, true, "HALF"}, {true, false, "all of it, anew"}, {false, false, "HALF"}} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.write("doc", "all of it")
			a.program().open("doc", overwrite).write("half").closeAndExit(1)
			if a.wait(); c.isRead {
				a.program().read("doc")
			}
			a.program().write("doc", c.save)
			a.wait()
			require.Equal(t, c.isMarked, s.markOn("doc") != "", c)
		})
	}
}

func TestALockThatItsWriterDeletesUndoesNoDeletion(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("ref", "loose")
		a.wait()
		packer := a.program()
		packer.write("refs-lock", packer.read("ref"))
		packer.remove("ref")
		packer.remove("refs-lock")
		a.wait()
		require.Empty(t, a.tree())
	})
}

func TestAnEditThatItsEditorDeletesAtOnceIsInHistory(t *testing.T) {
	for name, meet := range map[string]func(editor *member){
		"read":  func(editor *member) { editor.read("doc") },
		"saved": func(editor *member) { editor.write("doc", "mine") },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				a.write("doc", "good")
				editor := a.program()
				meet(editor)
				a.wait()
				editor.open("doc", overwrite).write("edit").close()
				editor.remove("doc")
				a.wait()
				require.Subset(t, s.story(), []string{"doc=edit", "-doc"})
			})
		})
	}
}

func TestAFileWrittenThroughTwoHandlesIsDeletedWithoutATrace(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "all that there was")
		a.wait()
		p := a.as(newEditor())
		fates.Store(p.process, finished.Status{})
		first := p.open("doc", overwrite).write("one")
		second := p.open("doc", os.O_WRONLY|os.O_APPEND).write("two")
		first.close()
		second.close()
		p.remove("doc")
		a.wait()
		require.Empty(t, a.tree())
		require.Empty(t, a.problemPaths())
	})
}
