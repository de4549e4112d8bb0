package files_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/rules/finished"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/testbed/known"
)

const (
	goodWords = "a good file that has every one of its many words in it"
	halfWords = "the first half of a new text"
)

// interruptions may come between any two steps, and must cost no evidence.
var interruptions = map[string]func(*member){
	"nothing":      func(*member) {},
	"a restart":    (*member).startAgain,
	"a crash":      (*member).crash,
	"a long pause": func(*member) { time.Sleep(2 * time.Hour) },
}

func acrossInterruptions(t *testing.T, scenario func(t *testing.T, s *servers, interrupt func(*member))) {
	t.Helper()
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) { inBubble(t, func(t *testing.T, s *servers) { scenario(t, s, interrupt) }) })
	}
}

func (m *member) git(verb string) *member {
	p := m.child()
	fates.Store(p.process, finished.Status{Command: finished.Command{Name: "git", Executable: "git", Verb: verb}})
	return p
}

// withHeldText shares doc and other, and has a failed program leave some text in doc.
func withHeldText(s *servers, text string) *member {
	a := s.join("a")
	a.write("doc", goodWords)
	a.write("other", "Another: "+goodWords)
	a.wait()
	f := a.program().open("doc", overwrite)
	if text != "" {
		f.write(text)
	}
	f.closeAndExit(1)
	a.wait()
	require.Equal(s.t, 1, a.Status().Held)
	return a
}

func requireHeldOrMarked(t *testing.T, s *servers, name, text string) {
	t.Helper()
	if s.markOn(name) == "" {
		require.NotContains(t, s.story(), name+"="+text)
	}
}

func TestAStashedStumpComesBackHeldHoweverGitIsRun(t *testing.T) {
	for _, stump := range []string{"", halfWords} {
		for _, verb := range []string{"stash", "cherry-pick"} {
			for _, gap := range []time.Duration{0, time.Second, time.Minute} {
				t.Run(fmt.Sprint(len(stump), verb, gap), func(t *testing.T) {
					acrossInterruptions(t, func(t *testing.T, s *servers, interrupt func(*member)) {
						a := withHeldText(s, stump)
						push := a.git("stash")
						push.read("doc")
						push.remove("doc")
						push.open("doc", overwrite).write(goodWords).closeAndExit(0)
						a.rename("doc", "moved")
						a.wait()
						interrupt(a)
						pop := a.git(verb)
						pop.remove("moved")
						a.write("unrelated", "work")
						if time.Sleep(gap); gap == time.Minute {
							require.Contains(t, s.story(), "unrelated=work")
						}
						f := pop.open("moved", overwrite|os.O_EXCL)
						if stump != "" {
							f.write(stump)
						}
						f.closeAndExit(0)
						a.wait()
						require.Equal(t, goodWords, s.join("b").tree()["moved"])
						require.Equal(t, 1, a.Status().Held)
					})
				})
			}
		}
	}
}

func TestAStumpThatIsStashedBeforeItsVerdictComesBackHeld(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", goodWords)
		a.wait()
		f, push := a.program().open("doc", overwrite), a.git("stash")
		push.read("doc")
		f.closeAndExit(1)
		push.remove("doc")
		push.open("doc", overwrite).write(goodWords).closeAndExit(0)
		a.git("stash").open("doc", overwrite).closeAndExit(0)
		a.wait()
		require.Equal(t, goodWords, s.join("b").read("doc"))
	})
}

func TestAFileThatWasEmptiedByAProgramWhoseEndIsNotLearntIsHeld(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", goodWords)
		a.wait()
		f, hidden := a.program().open("doc", overwrite), finished.Status{State: finished.Exited, Missed: true, Provisional: true}
		fates.Store(f.process, hidden)
		f.end(files.Closer{Process: f.process, Status: hidden})
		a.wait()
		require.Equal(t, goodWords, s.join("b").read("doc"))
	})
}

func TestNoStashedStumpIsForgotten(t *testing.T) {
	for name, interrupt := range map[string]func(*member){
		"among many":  func(*member) {},
		"a power cut": func(a *member) { a.cutPower(faultdisk.LoseEverything); a.comeBack() },
		"a lost index": func(a *member) {
			a.kill()
			require.NoError(a.t, a.disk.Destroy("index"))
			a.comeBack()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				const count = 100
				a := s.join("a")
				for i := range count {
					a.program().open(fmt.Sprint(i), overwrite).write(noise(byte(i), 100)).closeAndExit(1)
				}
				a.wait()
				for i := range count {
					a.git("stash").read(fmt.Sprint(i))
					a.remove(fmt.Sprint(i))
				}
				a.wait()
				time.Sleep(time.Minute)
				interrupt(a)
				for i := range count {
					a.git("stash").open(fmt.Sprint(i), overwrite).write(noise(byte(i), 100)).closeAndExit(0)
				}
				a.wait()
				require.Equal(t, count, a.Status().Held)
			})
		})
	}
}

func TestWhatComesOfAHeldFileIsHeldOrMarkedWhateverComesBetween(t *testing.T) {
	const packed = "\x00packed"
	for name, route := range map[string]func(a *member, between func()) (text string){
		"an ignored file that is moved": func(a *member, between func()) string {
			packer := a.program()
			packer.read("doc")
			packer.open("x.private", overwrite).write(packed).closeAndExit(0)
			between()
			a.rename("x.private", "other")
			return packed
		},
		"an ignored file that is copied": func(a *member, between func()) string {
			packer := a.program()
			packer.read("doc")
			packer.open("x.private", overwrite).write(packed).closeAndExit(0)
			between()
			copier := a.tool("cp")
			copier.write("other", copier.read("x.private"))
			return packed
		},
		"ignored files that are built from each other": func(a *member, between func()) string {
			a.program().convert("doc", "1.private")
			between()
			a.program().convert("1.private", "2.private")
			between()
			linker := a.program()
			linker.read("2.private")
			linker.write("other", packed)
			return packed
		},
		"changed text": func(a *member, between func()) string {
			text := strings.ToUpper(a.program().read("doc"))
			between()
			a.program().write("other", text)
			return text
		},
		"changed text after a discard": func(a *member, between func()) string {
			text := strings.ToUpper(a.program().read("doc"))
			require.NoError(a.t, a.Discard("shared/doc"))
			between()
			a.program().write("other", text)
			return text
		},
		"a program that has read it": func(a *member, between func()) string {
			packer := a.program()
			packer.read("doc")
			between()
			a.as(packer.process).write("other", packed)
			return packed
		},
		"a program that is about to read it": func(a *member, between func()) string {
			packer := a.program()
			between()
			a.as(packer.process).read("doc")
			a.as(packer.process).write("other", packed)
			return packed
		},
		"one of many programs that have read it": func(a *member, between func()) string {
			packer := a.program()
			packer.read("doc")
			for range 1100 {
				a.program().read("doc")
			}
			between()
			a.as(packer.process).write("other", packed)
			return packed
		},
	} {
		t.Run(name, func(t *testing.T) {
			acrossInterruptions(t, func(t *testing.T, s *servers, interrupt func(*member)) {
				a := withHeldText(s, halfWords)
				a.write(".vouchignore", "*.private\n")
				a.wait()
				text := route(a, func() { a.wait(); interrupt(a) })
				a.wait()
				requireHeldOrMarked(t, s, "other", text)
			})
		})
	}
}

func TestAnIgnoredProductOfAHeldFileMarksOnlyWhatMayBeMadeFromIt(t *testing.T) {
	for name, step := range map[string]func(a *member){
		"made anew":   func(a *member) { a.write("1.private", "afresh") },
		"vouched for": func(a *member) { require.NoError(a.t, a.Accept("shared/doc")) },
		"edited":      func(a *member) { a.read("other") },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := withHeldText(s, halfWords)
				a.write(".vouchignore", "*.private\n")
				a.wait()
				a.program().convert("doc", "1.private")
				a.wait()
				reader := a.program()
				step(reader)
				a.wait()
				reader.read("1.private")
				reader.write("other", "\x00result")
				a.wait()
				require.Contains(t, s.story(), "other=\x00result")
				require.Empty(t, s.markOn("other"))
			})
		})
	}
}

func TestAnIgnoredProductOfAHeldFileCountsAfterADiscard(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := withHeldText(s, halfWords)
		a.write(".vouchignore", "*.private\n")
		a.wait()
		a.program().convert("doc", "1.private")
		a.wait()
		require.NoError(t, a.Discard("shared/doc"))
		a.wait()
		linker := a.program()
		linker.read("1.private")
		linker.write("other", "\x00result")
		a.wait()
		known.Fails(t, `result has the mark ""`, fmt.Errorf("%s has the mark %q", s.join("b").read("other"), s.markOn("other")))
	})
}

func TestAnOldHeldFileCastsNoDoubtOnLaterEdits(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := withHeldText(s, goodWords[:30])
		editor := a.program()
		editor.read("doc")
		require.NoError(t, a.Discard("shared/doc"))
		a.write("doc", goodWords+", and more")
		editor.read("other")
		time.Sleep(2 * time.Hour)
		editor.write("other", "edited")
		editor.write("doc", editor.read("doc")[:27])
		a.wait()
		require.Equal(t, tree{"doc": goodWords[:27], "other": "edited"}, s.join("b").tree())
		require.Empty(t, s.markOn("doc")+s.markOn("other"))
	})
}

func TestADiscardedFileMarksNoSaveOnceItsLastGoodOneIsReplaced(t *testing.T) {
	for between, save := range map[string]func(a, b *member){
		"nothing":     func(_, _ *member) {},
		"a colleague": func(_, b *member) { b.write("doc", b.read("doc")+", and more") },
		"a swap": func(a, _ *member) {
			editor := a.program()
			editor.write("doc.tmp", editor.read("doc")[:1])
			require.NoError(a.t, editor.tryRename("doc.tmp", "doc", files.Exchange))
			editor.remove("doc.tmp")
		},
	} {
		t.Run(between, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.write("doc", "all of it")
				a.program().open("doc", overwrite).write("half").closeAndExit(1)
				a.wait()
				a.program().read("doc")
				require.NoError(t, a.Discard("shared/doc"))
				requireSame(a, b)
				save(a, b)
				requireSame(a, b)
				editor := a.program()
				editor.read("doc")
				editor.write("doc", "HALF")
				a.wait()
				require.Equal(t, between == "nothing", s.markOn("doc") != "")
			})
		})
	}
}

func TestAStashedStumpThatGitChangesComesBackHeld(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := withHeldText(s, halfWords)
		a.git("stash").read("doc")
		a.git("reset").open("doc", overwrite).write(goodWords).closeAndExit(0)
		a.git("stash").open("doc", overwrite).write(halfWords + "\r\n").closeAndExit(0)
		a.wait()
		require.Equal(t, goodWords, s.join("b").read("doc"))
	})
}

func TestAnIntakeEndsOnlyAtAnInputAfterAnOutput(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := withHeldText(s, halfWords)
		batch := a.program()
		batch.read("doc")
		for _, output := range []string{"first", "second"} {
			batch.read("other")
			batch.write(output, "made")
		}
		a.wait()
		require.NotContains(t, s.story(), "first=made")
		require.Contains(t, s.story(), "second=made")
	})
}

func TestAHeldFileThatGrowsLeavesFewTracesAndNoStateEscapes(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := withHeldText(s, "\x00"+halfWords)
		var states []string
		for i := range 100 {
			a.program().open("doc", os.O_WRONLY|os.O_APPEND).atEnd().write(noise(byte(i), 9)).closeAndExit(0)
			a.wait()
			states = append(states, a.read("doc"))
		}
		a.stop()
		a.comeBack()
		info, err := a.fs.Lstat("traces")
		require.NoError(t, err)
		require.Less(t, info.Size(), int64(8<<10))
		a.write("other", states[50])
		a.write("unrelated", noise(1, len(states[50])))
		a.wait()
		require.NotEmpty(t, s.markOn("other"))
		require.Empty(t, s.markOn("unrelated"))
	})
}

func TestWhatWasReadOfAnOpenFileComesBackHeldIfThatIsTorn(t *testing.T) {
	acrossInterruptions(t, func(t *testing.T, s *servers, interrupt func(*member)) {
		a := withGoodDoc(s)
		f, first := a.program().open("doc", overwrite).write("\x00"+halfWords), a.Core
		copied := a.read("doc")
		f.write(", and more")
		if interrupt(a); a.Core == first {
			f.die()
		}
		a.write("other", copied)
		a.wait()
		require.Equal(t, tree{"doc": goodWords}, s.join("b").tree())
	})
}

func TestAcceptingANamesakeFreesNoStashedStump(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := withHeldText(s, "")
		a.git("stash").read("doc")
		a.git("reset").open("doc", overwrite).write(goodWords).closeAndExit(0)
		a.mkdir("d")
		a.program().open("d/doc", overwrite).closeAndExit(1)
		a.wait()
		require.NoError(t, a.Accept("shared/d/doc"))
		a.git("stash").open("doc", overwrite).closeAndExit(0)
		a.wait()
		require.Equal(t, goodWords, s.join("b").read("doc"))
	})
}

func TestAHealthyEditComesOutOfAStashThoughGitHasSeenAHeldAppend(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := withHeldText(s, goodWords+", and half of")
		a.git("diff").read("doc")
		for _, step := range [][2]string{{"checkout", goodWords}, {"stash", "A" + goodWords[1:] + ", and so"}} {
			a.git(step[0]).open("doc", overwrite).write(step[1]).closeAndExit(0)
			a.wait()
			require.Zero(t, a.Status().Held+a.Status().Doubted, step[0])
		}
	})
}
