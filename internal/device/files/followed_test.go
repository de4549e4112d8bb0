package files_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/finished"
)

func (m *member) exitWith(code int) {
	fates.Store(m.process, finished.ExitedWith(code))
	ended.Store(m.process, true)
}

func withGoodDoc(s *servers) *member {
	a := s.join("a")
	a.write("doc", goodWords)
	a.wait()
	return a
}

func TestAProgramsLateFailureMarksItsSaveWhateverComesBetween(t *testing.T) {
	for name, meanwhile := range map[string]func(a, writer *member){
		"nothing else": func(_, _ *member) {},
		"a move": func(a, _ *member) {
			a.write("other", "x")
			a.rename("doc", "other")
			a.wait()
			a.rename("other", "doc")
		},
		"its next file": func(_, writer *member) { writer.write("next", "begun") },
		"many other programs": func(a, _ *member) {
			for i := range 300 {
				a.program().write(fmt.Sprint(i), "work")
			}
		},
	} {
		for code := range 2 {
			t.Run(fmt.Sprint(name, code), func(t *testing.T) {
				acrossInterruptions(t, func(t *testing.T, s *servers, interrupt func(*member)) {
					a := withGoodDoc(s)
					writer := a.program()
					writer.write("doc", halfWords)
					a.wait()
					meanwhile(a, writer)
					a.wait()
					interrupt(a)
					writer.exitWith(code)
					a.wait()
					a.startAgain()
					a.wait()
					require.Equal(t, code != 0, s.markOn("doc") != "")
				})
			})
		}
	}
}

func TestASaveIsMarkedIfItsProgramEndsWhileNoClientRuns(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		writer := a.program()
		writer.write("doc", halfWords)
		a.wait()
		a.kill()
		writer.exitWith(1)
		a.comeBack()
		a.wait()
		require.Contains(t, s.markOn("doc"), "could not learn")
	})
}

func TestWritingOfItsFailureIsNotGoingOn(t *testing.T) {
	for name, flags := range map[string]int{"run.log": overwrite, "errors.txt": overwrite, "diary": os.O_WRONLY | os.O_CREATE | os.O_APPEND} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			for _, file := range []string{"first", "second"} { // The log is there the second time.
				writer := a.program()
				writer.write(file, halfWords)
				writer.open(name, flags).write("it went wrong\n").closeAndExit(1)
				a.wait()
				require.NotContains(t, s.story(), file+"="+halfWords, name)
			}
		})
	}
}

func TestACopyOfAnOpenFileSharesItsFate(t *testing.T) {
	acrossInterruptions(t, func(t *testing.T, s *servers, interrupt func(*member)) {
		a := withGoodDoc(s)
		whole := a.program().open("whole", overwrite).write("all of it")
		a.program().convert("whole", "of whole")
		whole.closeAndExit(0)
		f, first := a.program().open("doc", overwrite).write(halfWords), a.Core
		a.program().convert("doc", "of half")
		a.wait()
		a.program().convert("of half", "of that")
		a.wait()
		if interrupt(a); a.Core == first {
			f.die()
		}
		a.wait()
		require.NotEmpty(t, s.markOn("of half"))
		require.NotEmpty(t, s.markOn("of that"))
		require.Empty(t, s.markOn("of whole"))
	})
}

func TestAStumpThatAwaitedItsProgramIsMarkedAfterACrash(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			writer := a.program()
			writer.write("doc", halfWords)
			writer.remove("doc")
			if time.Sleep(10 * time.Millisecond); crashes {
				a.crash()
			}
			time.Sleep(time.Minute)
			require.Equal(t, crashes, s.revisions()[0].Doubt != nil)
		})
	}
}

func TestAMarkerIsMarkedWhateverComesAfterItsJobsHeldFile(t *testing.T) {
	for _, others := range []int{0, 70} {
		acrossInterruptions(t, func(t *testing.T, s *servers, interrupt func(*member)) {
			a := s.join("a")
			job := a.program()
			job.tool("dump").open("data", overwrite).write(halfWords).closeAndExit(1)
			for i := range others {
				a.program().open(fmt.Sprint(i), overwrite).write("half").closeAndExit(1)
			}
			a.wait()
			interrupt(a)
			a.as(job.process).write("DONE", "ok")
			a.wait()
			require.Contains(t, s.markOn("DONE"), "data")
			require.NoError(t, a.Accept("shared/data"))
			a.wait()
			require.Empty(t, s.markOn("DONE"))
		})
	}
}

func TestOldTextMakesAConflictCopyWhateverComesBetween(t *testing.T) {
	for name, route := range map[string]func(a *member, theirSave, between func()){
		"the file is packed and unpacked": func(a *member, theirSave, between func()) {
			editor := a.program()
			editor.read("doc")
			theirSave()
			text := a.read("doc")
			a.remove("doc")
			between()
			a.write("doc", text)
			between()
			a.as(editor.process).write("doc", "mine")
		},
		"it is copied out and back": func(a *member, theirSave, between func()) {
			out := a.tool("cp")
			out.read("doc")
			out.exit()
			theirSave()
			between()
			a.tool("cp").write("doc", "mine")
		},
	} {
		t.Run(name, func(t *testing.T) {
			acrossInterruptions(t, func(t *testing.T, s *servers, interrupt func(*member)) {
				a, b := withGoodDoc(s), s.join("b")
				route(a, func() { b.write("doc", "theirs"); settle(b, a) }, func() { a.wait(); interrupt(a) })
				require.ElementsMatch(t, []string{"mine", "theirs"}, contents(requireSame(a, b)))
			})
		})
	}
}

func TestAMarkerIsMarkedThoughItsScriptHasEndedByThen(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		script := a.program()
		fates.Store(script.process, finished.Status{Command: finished.Command{Executable: "bash"}})
		script.tool("dump").open("data", overwrite).write(halfWords).closeAndExit(1)
		a.wait()
		marker := script.tool("touch").open("DONE", overwrite)
		fates.Store(script.process, finished.ExitedWith(0))
		marker.closeAndExit(0)
		a.wait()
		require.Contains(t, s.markOn("DONE"), "data")
	})
}

func TestABatchGoesOnFromEachFileThoughAllLookLikeLogs(t *testing.T) {
	for name, flags := range map[string]int{"car_crash.%d.obj": overwrite, "table%d": os.O_WRONLY | os.O_CREATE | os.O_APPEND} {
		for _, pause := range []time.Duration{0, time.Second} {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				batch := a.program()
				for i := range 5 {
					batch.open(fmt.Sprintf(name, i), flags).write("whole").close()
					time.Sleep(pause)
				}
				batch.exitWith(1)
				a.wait()
				require.Equal(t, 1, a.Status().Held+a.Status().Doubted, "%s, %v apart", name, pause)
			})
		}
	}
}

func TestAnUndatedDownloadIsMarkedOnlyIfItsProgramFails(t *testing.T) {
	for code, isMarked := range map[int]bool{0: false, 4: true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			wget := a.tool("wget")
			wget.write("page", "text")
			next := wget.open("next", overwrite).write("text")
			time.Sleep(5 * time.Second)
			next.closeAndExit(code)
			a.wait()
			require.Equal(t, isMarked, s.markOn("page") != "")
		})
	}
}
