package files_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/finished"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

// savesOfDoc lists the contents that doc and its conflict copies have had.
func (s *servers) savesOfDoc() (texts []string) {
	for _, r := range s.revisions() {
		if !r.Deleted && strings.HasPrefix(string(r.Place.Name), "doc") {
			texts = append(texts, s.text(r.Content))
		}
	}
	return texts
}

// awaitRules has a device hear of a colleague's rules, whose bytes come only once they are released.
func (m *member) awaitRules(from *member, rules string) (release func()) {
	var released atomic.Bool
	m.servers.terse, m.beforeFetch = true, func(wire.Hash) {
		for m.online.Load() && !released.Load() {
			time.Sleep(100 * time.Millisecond)
		}
	}
	from.write(".vouchignore", rules)
	from.wait()
	time.Sleep(time.Second)
	return func() { released.Store(true) }
}

func TestEachSaveOfANewFileIsARevisionWhateverItWaitsFor(t *testing.T) {
	for name, delay := range map[string]func(a, b *member) (end func()){
		"a connection":          func(a, _ *member) func() { a.disconnect(); return a.connect },
		"the end of a snapshot": func(a, _ *member) func() { a.disconnect(); a.beginSnapshotAndLoseTheServers(); return a.connect },
		"rules":                 func(a, b *member) func() { return a.awaitRules(b, "*.o\n") },
	} {
		for way, save := range waysToSaveAgain {
			for rival, theirs := range map[string][]string{"alone": nil, "against a colleague's": {"theirs"}} {
				if name == "rules" && theirs != nil && (way == "deleting first" || way == "moving away") {
					continue // Their file takes the name as soon as it is free, so this one has been deleted before it could leave.
				}
				t.Run(name+"/"+way+"/"+rival, func(t *testing.T) {
					inBubble(t, func(t *testing.T, s *servers) {
						a, b := s.join("A"), s.join("B")
						end := delay(a, b)
						save(a, "doc", "one")
						save(a, "doc", "two")
						for _, text := range theirs {
							b.write("doc", text)
						}
						time.Sleep(10 * time.Second)
						save(a, "doc", "three")
						end()
						settle(a, b)
						require.Equal(t, append(theirs, "one", "two", "three"), s.savesOfDoc())
						require.Equal(t, len(theirs), a.Status().Conflicts)
						require.Equal(t, a.tree(), b.tree())
						time.Sleep(time.Minute)
						requireNoLeftovers(a)
					})
				})
			}
		}
	}
}

func TestSavesThatWaitForRulesOutlastARestart(t *testing.T) {
	for name, end := range map[string]func(*member){
		"a stop":      (*member).stop,
		"a kill":      (*member).kill,
		"a power cut": func(m *member) { time.Sleep(time.Minute); m.cutPower(faultdisk.LoseEverything) },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b, text := s.join("A"), s.join("B"), noise(1, 2*megabyte)
				release := a.awaitRules(b, "*.o\n")
				a.write("doc.tmp", text)
				time.Sleep(time.Minute) // So that only a body holds it.
				a.rename("doc.tmp", "doc")
				want := []string{text}
				for _, edit := range []string{"one", "two", "six"} {
					a.open("doc", os.O_WRONLY).write(edit).close()
					want = append(want, edit+text[3:])
					end(a)
					a.start()
					a.connect()
					a.scrub()
					time.Sleep(time.Minute)
				}
				release()
				settle(a, b)
				require.True(t, slices.Equal(want, s.savesOfDoc()), "%d revisions", len(s.savesOfDoc()))
				a.requireNothingSetAside()
			})
		})
	}
}

func TestSavesThatWaitedForRulesAreKeptAfterALostOrOldIndex(t *testing.T) {
	for _, isLost := range []bool{true, false} {
		for _, wereSent := range []bool{true, false} {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("A"), s.join("B")
				release := a.awaitRules(b, "*.o\n")
				a.write("doc", "one")
				a.write("doc", "two")
				time.Sleep(time.Minute)
				spoil := a.loseIndex
				if !isLost {
					old, err := a.disk.Snapshot("index")
					require.NoError(t, err)
					spoil = func() { a.stop(); require.NoError(t, a.disk.Restore(old)) }
				}
				if wereSent {
					release()
					a.wait()
				}
				spoil()
				release()
				a.comeBack()
				if wereSent {
					require.Equal(t, []string{"one", "two"}, s.savesOfDoc(), "lost: %v", isLost)
					require.Empty(t, a.quarantined(), "lost: %v", isLost)
				} else {
					require.Subset(t, append(contents(a.tree()), a.quarantined()...), []string{"one", "two"}, "lost: %v", isLost)
				}
			})
		}
	}
}

func TestNoEarlierSaveLeavesThatTheRulesWouldHaveKept(t *testing.T) {
	for name, work := range map[string]func(*member){
		"it is ignored":    func(m *member) { m.write("a.key", "secret 1"); m.write("a.key", "secret 2") },
		"it was ignored":   func(m *member) { m.write("a.key", "secret"); m.write("a.key", "blank"); m.rename("a.key", "doc") },
		"it was put away":  func(m *member) { m.write("doc", "secret"); m.rename("doc", "a.key") },
		"it got an ending": func(m *member) { m.write("doc", "secret"); m.rename("doc", "doc.key") },
		"it was deleted":   func(m *member) { m.write("other", "secret"); m.remove("other") },
		"its directory is": func(m *member) {
			m.mkdir("d.key")
			m.write("d.key/doc", "secret")
			m.write("d.key/doc", "blank")
			m.rename("d.key/doc", "doc")
		},
		"its directory was": func(m *member) {
			m.mkdir("d.key")
			m.write("d.key/doc", "secret")
			m.remove("d.key/doc")
			m.rename("d.key", "d")
			m.write("d/doc", "blank")
		},
		"its directory was for a while": func(m *member) {
			m.mkdir("d")
			m.write("d/doc", "secret")
			m.rename("d", "d.key")
			m.write("d.key/doc", "blank")
			m.rename("d.key", "d")
		},
		"it was for a while": func(m *member) {
			m.write("doc", "secret")
			m.rename("doc", "a.key")
			m.write("a.key", "blank")
			m.rename("a.key", "doc")
		},
		"it became a likely secret":  func(m *member) { m.write("doc", "secret"); m.rename("doc", ".env"); m.replace(".env", "secret 2") },
		"that looks like its backup": func(m *member) { m.write("env", "secret"); m.rename("env", ".env"); m.write("env", "blank") },
		"a later save was accepted": func(m *member) {
			m.write("doc", "secret")
			m.rename("doc", ".env")
			m.write(".env", "blank")
			require.NoError(m.t, m.Accept("shared/.env"))
		},
		"its rule has gone since": func(m *member) {
			m.mkdir("d")
			m.write("d/doc", "secret")
			m.write("d/"+rulesName, "doc\n")
			time.Sleep(time.Minute)
			m.write("d/doc", "blank")
			m.write("d/"+rulesName, "other\n")
			time.Sleep(time.Minute)
			m.rename("d/doc", "d/other")
			m.rename("d/other", "doc")
		},
		"it is a link": func(m *member) {
			m.write("a.key", "secret")
			require.NoError(m.t, m.tryLink("a.key", "doc"))
			m.remove("doc")
		},
		"it is a backup": func(m *member) {
			m.write("a.key", "secret")
			m.write("a.key.orig", "secret")
			m.write("a.key.orig", "blank")
			m.rename("a.key.orig", "doc")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("A"), s.join("B")
				release := a.awaitRules(b, "*.key\n")
				work(a)
				a.write("doc", "work")
				release()
				requireNoLeak(a, b)
				require.Equal(t, "work", b.read("doc"))
				time.Sleep(time.Minute)
				requireNoLeftovers(a)
			})
		})
	}
}

func TestSavesThatWaitForRulesOutlastOrdinaryMoves(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("A"), s.join("B")
		release := a.awaitRules(b, "*.tmp\n")
		a.mkdir("untitled")
		a.write("untitled/draft.txt", "one")
		a.rename("untitled/draft.txt", "untitled/doc.txt")
		a.write("untitled/doc.txt", "two")
		a.rename("untitled", "d")
		a.write("d/doc.txt", "three")
		a.write("doc", "four")
		a.rename("doc", "~WRL0001.tmp")
		a.write("doc", "five")
		a.remove("~WRL0001.tmp")
		release()
		settle(a, b)
		require.ElementsMatch(t, []string{"one", "two", "three", "four", "five"}, s.savesOfDoc())
	})
}

func TestANewFileStillWaitsForRulesAfterARestart(t *testing.T) {
	for name, before := range map[string][]string{"the first": nil, "changed ones": {"*.o\n"}} {
		for way, end := range map[string]func(*member){"a stop": (*member).stop, "a kill": (*member).kill} {
			t.Run(name+"/"+way, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("A"), s.join("B")
					for _, rules := range before {
						b.write(rulesName, rules)
						settle(b, a)
					}
					release := a.awaitRules(b, "*.key\n")
					a.write("a.key", "secret")
					a.write("doc", "secret")
					a.rename("doc", "b.key")
					a.write("b.key", "work")
					a.rename("b.key", "doc")
					time.Sleep(time.Minute)
					end(a)
					a.start()
					a.connect()
					time.Sleep(time.Minute)
					release()
					requireNoLeak(a, b)
					require.Equal(t, "work", b.read("doc"))
				})
			})
		}
	}
}

func TestSavesThatWaitForRulesAreBoundedAsTheQueueIs(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("A")
		a.stop()
		a.memory = megabyte / 16
		a.start()
		a.beginSnapshotAndLoseTheServers()
		saves := 0
		for ; ; saves++ {
			require.Less(t, saves, 1000)
			f, err := a.tryOpen("doc", overwrite)
			if err != nil {
				require.ErrorIs(t, err, syscall.ENOSPC)
				break
			}
			f.write(fmt.Sprint(saves)).close()
		}
		a.connect()
		a.wait()
		a.write("doc", "fits again")
		a.wait()
		require.Len(t, s.savesOfDoc(), saves+1)
	})
}

func TestAWaitingFileStaysIfItCameFromWhereTheRulesKeepIt(t *testing.T) {
	for name, work := range map[string]func(*member){
		"by a link":          func(m *member) { require.NoError(m.t, m.tryLink("d.key/doc", "doc")) },
		"with its directory": func(m *member) { m.rename("d.key", "d") },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("A"), s.join("B")
				release := a.awaitRules(b, "*.key\n")
				a.mkdir("d.key")
				a.write("d.key/doc", "secret")
				work(a)
				release()
				settle(a, b)
				require.Empty(t, s.savesOfDoc())
			})
		})
	}
}

func TestASaveWhoseProgramFailsWhileItWaitsForRulesIsInNoHistory(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("A"), s.join("B")
		release := a.awaitRules(b, "*.o\n")
		a.write("doc", "one")
		writer := a.program()
		writer.write("doc", "half")
		time.Sleep(30 * time.Second)
		fates.Store(writer.process, finished.ExitedWith(1))
		time.Sleep(time.Minute)
		a.write("doc", "two")
		release()
		settle(a, b)
		require.Equal(t, []string{"one", "two"}, s.savesOfDoc())
	})
}

func TestAMarkerFollowsTheFirstSaveOfAFileThatWaitsForRules(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("A"), s.join("B")
		release := a.awaitRules(b, "*.o\n")
		a.write("data", "one")
		a.write("done", "yes")
		a.write("data", "two")
		release()
		settle(a, b)
		require.Equal(t, []string{"data=one", "done=yes", "data=two"}, s.story()[1:])
	})
}

func TestANewFileThatIsSavedAgainAndAgainLeavesWithEverySaveAheadOfItsMarker(t *testing.T) {
	for _, name := range []string{".progress", "shot.000123", "temp_log.csv"} {
		ways := maps.Clone(waysToSaveAgain)
		ways["fsyncing"] = func(m *member, name, text string) { m.open(name, overwrite).write(text).sync().close() }
		ways["fsyncing and renaming"] = func(m *member, name, text string) {
			ways["fsyncing"](m, name+".tmp", text)
			m.rename(name+".tmp", name)
		}
		for way, save := range ways {
			t.Run(name+"/"+way, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("A"), s.join("B")
					var want []string
					for i := range 50 {
						save(a, name, fmt.Sprint(i))
						if want = append(want, fmt.Sprint(name, "=", i)); i == 3 {
							a.write("started", "yes")
						}
						time.Sleep(50 * time.Millisecond)
					}
					require.Equal(t, "yes", b.read("started"))
					var passed error
					if b.tree()[name] == "" {
						passed = errors.New("the marker passed it")
					}
					settle(a, b)
					require.Equal(t, "49", b.read(name))
					if !slices.Equal(slices.Insert(slices.Clone(want), 4, "started=yes"), s.story()) {
						passed = errors.New("the marker passed it")
					}
					if way == "deleting first" && name == "shot.000123" { // That name waits, but is not temporary.
						require.Equal(t, want, slices.DeleteFunc(s.story(), func(told string) bool { return told == "started=yes" }))
					}
					if way == "deleting first" || way == "moving away" || way == "renaming" {
						known.Fails(t, "the marker passed it", passed)
					} else {
						require.NoError(t, passed)
					}
				})
			})
		}
	}
}

func TestTheSavesThatABusyTemporaryFileKeepsAreBounded(t *testing.T) {
	for name, kept := range map[string]int{"out.tmp": 1025, ".progress": 1100} { // The second leaves while it is busy.
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("A")
			for i := range 1100 {
				a.open(name, overwrite).write(fmt.Sprint(i)).sync().close()
				time.Sleep(50 * time.Millisecond)
			}
			a.wait()
			require.Len(t, s.story(), kept)
			require.Equal(t, name+"=1099", s.story()[kept-1])
		})
	}
}

func TestWaitCoversANewFileThatIsSavedAgainAndAgain(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, done := s.join("A"), make(chan struct{})
		a.write(".progress", "first")
		go func() {
			defer close(done)
			for i := range 100 {
				time.Sleep(50 * time.Millisecond)
				a.write(".progress", fmt.Sprint(i))
			}
		}()
		a.wait()
		story := s.story()
		<-done
		require.Contains(t, story, ".progress=first")
	})
}

func TestTheStepsOfATemporaryFileAreInNoHistoryAndHoldUpNothing(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("A")
		a.write("doc.tmp", "half")
		a.write("doc.tmp", "whole")
		a.rename("doc.tmp", "doc")
		for i := range 50 {
			a.open("doc.lock", overwrite).write(fmt.Sprint(i)).sync().close()
			a.write(".scratch", fmt.Sprint(i))
			a.remove("doc.lock")
			a.remove(".scratch")
			time.Sleep(50 * time.Millisecond)
		}
		a.write("done", "yes")
		time.Sleep(100 * time.Millisecond)
		require.Equal(t, []string{"doc=whole", "done=yes"}, s.story())
		a.write("doc.tmp", "other")
		time.Sleep(time.Minute)
		require.Equal(t, []string{"doc=whole", "done=yes", "doc.tmp=other"}, s.story())
		requireNoLeftovers(a)
	})
}

func TestANewRuleTakesNoSaveFromAFileThatHasLeftItsReach(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("A"), s.join("B")
		a.disconnect()
		for _, step := range []func(){
			func() { a.write("doc.part", "half") }, func() { a.write("doc.part", "whole") }, func() { a.rename("doc.part", "doc") },
			func() { a.write("doc", "one") }, func() { a.write("doc", "two") }, func() { a.write("done", "yes") },
		} {
			step()
			time.Sleep(time.Minute)
		}
		b.write(rulesName, "*.part\n")
		b.wait()
		a.connect()
		settle(a, b)
		require.Equal(t, []string{"whole", "one", "two"}, s.savesOfDoc())
		require.Equal(t, []string{"doc=whole", "doc=one", "doc=two", "done=yes"}, s.story()[1:5])
		requireSame(a, b)
		time.Sleep(time.Minute)
		requireNoLeftovers(a)
	})
}

func (m *member) beginSnapshotAndLoseTheServers() {
	require.Error(m.t, m.LearnSnapshot(folderID, func(page []byte) (*wire.SnapshotReply, error) {
		if page != nil {
			return nil, errOffline
		}
		return &wire.SnapshotReply{Cursor: m.Cursor(folderID), NextPage: []byte("next")}, nil
	}))
}

func TestATemporaryFileStaysHoweverLongItsStepsTake(t *testing.T) {
	const step, steps = "secret\n", 100
	for name, want := range map[string][]string{".env": nil, "doc": {"doc=" + strings.Repeat(step, steps)}} {
		for _, syncs := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/", syncs), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a := s.join("A")
					for range steps {
						f := a.open("out.tmp", os.O_WRONLY|os.O_CREATE|os.O_APPEND).write(step)
						if syncs {
							f.sync()
						}
						f.close()
						time.Sleep(100 * time.Millisecond)
					}
					require.Empty(t, s.story())
					a.rename("out.tmp", name)
					time.Sleep(time.Minute)
					require.Len(t, s.story(), len(want))
					for i, text := range s.savesOfDoc() {
						require.Equal(t, want[i], "doc="+text)
					}
				})
			})
		}
	}
}

func TestACopyOfASecretThatIsReplacedWhileItWaitsNeverLeaves(t *testing.T) {
	for name, pause := range map[string]time.Duration{"work": 0, ".work": 100 * time.Millisecond} {
		for way, save := range waysToSaveAgain {
			for _, awaitsRules := range []bool{false, true} {
				t.Run(fmt.Sprint(name, "/", way, "/", awaitsRules), func(t *testing.T) {
					inBubble(t, func(t *testing.T, s *servers) {
						a, b, release := s.join("A"), s.join("B"), func() {}
						a.write(".env", "secret")
						if time.Sleep(time.Minute); awaitsRules {
							release = a.awaitRules(b, "*.o\n")
						}
						copier := a.program()
						text := copier.read(".env")
						copier.open(name, overwrite).write(text).sync().close()
						time.Sleep(pause)
						save(a, name, "done")
						release()
						requireNoLeak(a, b)
						require.Equal(t, "done", b.read(name))
					})
				})
			}
		}
	}
}

func TestABusyTemporaryFileHoldsUpNothingOnceItsRulesHaveCome(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("A"), s.join("B")
		release := a.awaitRules(b, "*.o\n")
		a.write("out.tmp", "one")
		a.write("out.tmp", "two")
		a.write("other", "work")
		release()
		for i := range 100 {
			a.write("out.tmp", fmt.Sprint(i))
			time.Sleep(50 * time.Millisecond)
		}
		require.Equal(t, []string{"other=work"}, s.story()[1:])
	})
}
