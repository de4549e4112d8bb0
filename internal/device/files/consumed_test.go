package files_test

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func TestAnInputComesBackIfItsOpenOutputIsNeverFinished(t *testing.T) {
	for name, c := range map[string]struct {
		output    string
		end       func(*member, *openFile)
		comesBack bool
	}{
		"finished":        {"out", func(_ *member, f *openFile) { f.closeAndExit(0) }, false},
		"a log":           {"out.log", func(_ *member, f *openFile) { f.die() }, false},
		"failed":          {"out", func(_ *member, f *openFile) { f.closeAndExit(1) }, true},
		"killed":          {"out", func(_ *member, f *openFile) { f.die() }, true},
		"the client dies": {"out", func(a *member, _ *openFile) { interruptions["a crash"](a) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			for _, pause := range []time.Duration{0, time.Hour} {
				for _, isOffline := range []bool{false, true} {
					inBubble(t, func(t *testing.T, s *servers) {
						a := s.join("a")
						a.program().write("in", goodWords)
						if a.wait(); isOffline {
							a.disconnect()
						}
						converter := a.program()
						converter.read("in")
						f := converter.open(c.output, overwrite).write(halfWords)
						converter.remove("in")
						time.Sleep(pause)
						c.end(a, f)
						time.Sleep(time.Minute)
						a.disconnect()
						a.connect()
						time.Sleep(time.Minute)
						text, _ := s.join("b").tryRead("in")
						require.Equal(t, c.comesBack, text == goodWords, "after %v, offline: %v", pause, isOffline)
					})
				}
			}
		})
	}
}

func TestAWorkingFileComesBackIfGitIsInterruptedBeforeItWritesThat(t *testing.T) {
	for _, code := range []int{0, 130} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := withGoodDoc(s)
			git := a.git("checkout")
			git.read("doc")
			git.remove("doc")
			time.Sleep(time.Minute)
			git.exitWith(code)
			time.Sleep(time.Minute)
			_, err := s.join("b").tryRead("doc")
			require.Equal(t, code != 0, err == nil)
		})
	}
}

func TestAnInputStaysDeletedIfOnlyAListOfOutputsIsUnfinished(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := withGoodDoc(s)
		worker := a.program()
		list := worker.open("done", overwrite).write("doc")
		worker.read("doc")
		worker.open("out", overwrite).write("whole").close()
		worker.remove("doc")
		time.Sleep(time.Minute)
		list.die()
		time.Sleep(time.Minute)
		_, err := s.join("b").tryRead("doc")
		require.Error(t, err)
	})
}

func TestAnInputStaysDeletedIfOnlyItsScriptsListOfOutputsIsUnfinished(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		script := withGoodDoc(s).program()
		list, worker := script.open("done", overwrite), script.child()
		worker.read("doc")
		worker.open("out", overwrite).write("whole").close()
		list.handTo(worker).write("doc")
		worker.remove("doc")
		time.Sleep(time.Minute)
		list.die()
		time.Sleep(time.Minute)
		_, err := s.join("b").tryRead("doc")
		require.Error(t, err)
	})
}

func TestAnInputStaysDeletedIfOnlyALockOrAPidFileIsUnfinished(t *testing.T) {
	outputs := map[string]string{"block": "", "total": "7\n", "picture_lock": "cut 1\n"}
	files := map[string]string{"worker.pid": "pid=7\n", "worker.lock": "", "LOCK": "", "worker_lock": "", "worker.lock.1": "", "owner": "PID\n"}
	maps.Copy(files, outputs)
	for name, text := range files {
		for _, crashes := range []bool{false, true} {
			inBubble(t, func(t *testing.T, s *servers) {
				a := withGoodDoc(s)
				worker := a.program()
				kept := worker.open(name, overwrite)
				if text != "" {
					kept.write(strings.ReplaceAll(text, "PID", fmt.Sprint(worker.process)))
				}
				worker.read("doc")
				worker.remove("doc")
				if time.Sleep(time.Minute); crashes {
					interruptions["a crash"](a)
				} else {
					kept.die()
				}
				time.Sleep(time.Minute)
				_, err := s.join("b").tryRead("doc")
				_, isOutput := outputs[name]
				require.Equal(t, isOutput, err == nil, name)
			})
		}
	}
}

func TestAnInputStaysDeletedIfOnlyItsWorkersProgressIsUnfinished(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		worker := withGoodDoc(s).program()
		progress := worker.open("worker.out", overwrite)
		worker.read("doc")
		progress.write("done with doc\n")
		worker.remove("doc")
		time.Sleep(time.Minute)
		progress.die()
		time.Sleep(time.Minute)
		var fault error
		if _, err := s.join("b").tryRead("doc"); err == nil {
			fault = errors.New("the finished job is back")
		}
		known.Fails(t, "is back", fault)
	})
}
