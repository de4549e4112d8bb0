package files_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
)

// slowly is longer than a move to a backup waits.
const slowly = 6 * time.Second

// staleEditor has read "5" from doc, which b has since replaced with "6".
func staleEditor(s *servers) (a, b, editor *member) {
	a, b = s.join("a"), s.join("b")
	a.write(".vouchignore", "*.ignored\n")
	a.write("doc", "5")
	settle(a, b)
	editor = a.as(newEditor())
	editor.read("doc")
	b.write("doc", "6")
	settle(b, a)
	return a, b, editor
}

// slowSaves are the ways to save doc that first take the old file from its name.
func slowSaves(removeBackup func(*member, string)) map[string]func(editor *member, text string, pause func()) {
	ways := map[string]func(editor *member, text string, pause func()){
		"delete and create": func(editor *member, text string, pause func()) {
			editor.remove("doc")
			pause()
			editor.write("doc", text)
		},
	}
	ways["move, delete and create"] = func(editor *member, text string, pause func()) {
		editor.rename("doc", "doc~")
		pause()
		removeBackup(editor, "doc~")
		time.Sleep(time.Millisecond)
		editor.write("doc", text)
	}
	for _, backup := range []string{"doc~", "doc.ignored"} {
		for way, save := range map[string]func(*member, string, string){"create": (*member).write, "rename": (*member).replace} {
			ways["move to "+backup+" and "+way] = func(editor *member, text string, pause func()) {
				editor.rename("doc", backup)
				pause()
				save(editor, "doc", text)
				pause()
				removeBackup(editor, backup)
			}
		}
	}
	return ways
}

func TestNoPauseInAStaleSaveLosesAColleaguesRevision(t *testing.T) {
	for way, save := range slowSaves((*member).remove) {
		for _, pause := range []time.Duration{0, time.Second, time.Hour} {
			for _, offline := range []bool{false, true} {
				t.Run(fmt.Sprint(way, ", pause ", pause, ", offline ", offline), func(t *testing.T) {
					inBubble(t, func(t *testing.T, s *servers) {
						a, b, editor := staleEditor(s)
						for _, text := range []string{"mine", "mine again"} {
							if offline {
								a.disconnect()
							}
							save(editor, text, func() { time.Sleep(pause) })
							a.connect()
							time.Sleep(time.Minute)
							settle(a, b)
							tree := requireSame(a, b)
							require.Equal(t, "6", tree["doc"], s.story())
							require.Contains(t, contents(tree), text)
						}
					})
				})
			}
		}
	}
}

func TestAStaleDeletionIsUndoneOnce(t *testing.T) {
	for way, remove := range map[string]func(editor *member){
		"deleted":        func(editor *member) { editor.remove("doc") },
		"by a child":     func(editor *member) { editor.child().remove("doc") },
		"put out of use": func(editor *member) { editor.rename("doc", "doc.ignored") },
	} {
		t.Run(way, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b, editor := staleEditor(s)
				remove(editor)
				settle(a, b)
				require.Equal(t, "6", a.read("doc"))
				require.Contains(t, fmt.Sprint(a.Status().Problems), "shared/doc a deletion was undone")
				a.kill()
				a.comeBack()
				remove(a.as(editor.process))
				settle(a, b)
				require.NotContains(t, a.tree(), "doc")
				require.NotContains(t, b.tree(), "doc")
			})
		})
	}
}

func TestADeletionStandsUnlessItsProgramIsStale(t *testing.T) {
	for who, remove := range map[string]func(a, editor *member){
		"another program":   func(a, _ *member) { a.remove("doc") },
		"one that has read": func(_, editor *member) { editor.read("doc"); editor.remove("doc") },
	} {
		t.Run(who, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b, editor := staleEditor(s)
				remove(a, editor)
				require.NotContains(t, requireSame(a, b), "doc")
				require.Empty(t, a.Status().Problems)
			})
		})
	}
}

func TestARestartAfterAStaleSaveStillBringsBackWhatItDeleted(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := staleEditor(s)
		editor.remove("doc")
		settle(a, b)
		a.disconnect()
		editor.write("doc", "mine")
		a.kill()
		a.comeBack()
		settle(a, b)
		tree := requireSame(a, b)
		require.Equal(t, "6", tree["doc"])
		require.Contains(t, contents(tree), "mine")
		require.NoError(t, a.Audit())
	})
}

func TestNoMishapInTheMidstOfAStaleSaveLosesAColleaguesRevision(t *testing.T) {
	// A lost index may have undone the move.
	for way, save := range slowSaves(func(editor *member, backup string) { _ = editor.tryRemoveAll(backup) }) {
		for name, mishap := range mishaps {
			for _, when := range []string{"before", "at once", "once sent", "after", "before the edit"} {
				if when == "before the edit" && !strings.HasPrefix(way, "move") {
					continue
				}
				t.Run(fmt.Sprint(way, ", ", name, ", ", when), func(t *testing.T) {
					t.Parallel()
					inBubble(t, func(t *testing.T, s *servers) { crashInSlowSave(t, s, save, mishap, when) })
				})
			}
		}
	}
}

func crashInSlowSave(t *testing.T, s *servers, save func(*member, string, func()), mishap func(*member, *faultdisk.Snapshot) error, when string) {
	a, b := s.join("a"), s.join("b")
	a.write(".vouchignore", "*.ignored\n")
	a.write("doc", "5")
	settle(a, b)
	time.Sleep(time.Minute)
	oldIndex, err := a.disk.Snapshot("index")
	require.NoError(t, err)
	editor := a.as(newEditor())
	editor.read("doc")
	if when == "before the edit" {
		b.disconnect()
	}
	b.write("doc", "6")
	time.Sleep(time.Minute)
	crash := func() {
		a.kill()
		require.NoError(t, errors.Join(a.disk.Settle(), mishap(a, oldIndex)))
		a.comeBack()
		a.kill()
		a.comeBack()
		b.connect()
		time.Sleep(time.Minute)
		editor.Core = a.Core
	}
	if when == "before" {
		crash()
	}
	pauses := 0
	save(editor, "mine", func() {
		if pauses++; when != "at once" {
			time.Sleep(time.Minute)
		}
		if pauses == 1 && when != "before" && when != "after" {
			crash()
		}
	})
	if when == "after" {
		crash()
		editor.write("doc", "mine") // It may have gone with the index, and so may the deletion.
		_ = editor.tryRemoveAll("doc.ignored")
	}
	time.Sleep(time.Minute)
	tree := requireSame(a, b)
	if when == "before the edit" && tree["doc~"] != "" { // The edit has followed a move that was not stale when it was made.
		require.Equal(t, "6", tree["doc~"], s.story())
	} else {
		require.Equal(t, "6", tree["doc"], s.story())
	}
	require.Contains(t, contents(tree), "mine")
	require.NoError(t, a.Audit())
}

func TestAStaleDeletionThatTheDiskCannotRememberIsUndone(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := staleEditor(s)
		a.disk.Fill(0)
		editor.remove("doc")
		a.disk.Heal()
		time.Sleep(time.Second)
		a.kill()
		a.comeBack()
		a.as(editor.process).write("doc", "mine")
		require.Subset(t, contents(requireSame(a, b)), []string{"6", "mine"})
	})
}

func TestAFinishedSlowSaveBringsNothingBackAfterARestart(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := staleEditor(s)
		editor.remove("doc")
		settle(a, b)
		editor.write("doc", "mine")
		time.Sleep(time.Minute)
		b.remove("doc")
		settle(b, a)
		a.kill()
		a.comeBack()
		a.as(editor.process).write("doc", "mine again")
		require.NotContains(t, contents(requireSame(a, b)), "6")
	})
}

func TestARevisionThatArrivesInTheMidstOfASlowSaveSurvivesIt(t *testing.T) {
	// Each runs before the editor reads, and returns what happens during one of its pauses.
	for name, start := range map[string]func(a, b *member) func(){
		"an unsent save loses": func(a, b *member) func() {
			a.disconnect()
			a.write("doc", "unsent")
			b.write("doc", "theirs")
			b.wait()
			return a.connect
		},
		"an edit follows the move": func(_, b *member) func() {
			b.disconnect()
			b.write("doc", "theirs")
			return b.connect
		},
	} {
		for _, way := range []string{"move", "delete"} {
			for when := range 2 {
				t.Run(fmt.Sprint(name, ", ", way, ", pause ", when), func(t *testing.T) {
					inBubble(t, func(t *testing.T, s *servers) {
						a, b := s.join("a"), s.join("b")
						a.write("doc", "5")
						settle(a, b)
						meanwhile, editor := start(a, b), a.as(newEditor())
						pause := func(which int) {
							if time.Sleep(slowly); which == when {
								meanwhile()
							}
							time.Sleep(time.Minute)
						}
						if editor.read("doc"); way == "move" {
							editor.rename("doc", "doc~")
						} else {
							editor.remove("doc")
						}
						pause(0)
						editor.write("doc", "mine")
						if pause(1); way == "move" {
							editor.remove("doc~")
						}
						settle(a, b)
						require.Subset(t, contents(requireSame(a, b)), []string{"theirs", "mine"}, s.story())
					})
				})
			}
		}
	}
}

func TestSeveralSlowSavesOfOneProgramMayOverlap(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		editor, names := a.as(newEditor()), []string{"deleted", "moved", "unsent"}
		for _, name := range names {
			editor.write(name, "old")
		}
		settle(a, b)
		b.write("deleted", "theirs")
		b.write("moved", "theirs")
		settle(b, a)
		a.disconnect()
		editor.write("unsent", "loser")
		b.write("unsent", "theirs")
		b.wait()
		editor.remove("deleted")
		editor.rename("moved", "moved~")
		editor.rename("unsent", "unsent~")
		a.connect()
		time.Sleep(time.Minute)
		for _, name := range names {
			editor.write(name, "my "+name)
			_ = editor.tryRemoveAll(name + "~")
		}
		settle(a, b)
		tree := requireSame(a, b)
		for _, name := range names {
			require.Equal(t, "theirs", tree[name], name)
			require.Contains(t, contents(tree), "my "+name)
		}
		require.Len(t, tree, 2*len(names), tree)
	})
}

func TestLaterSavesDoNotBuryAnEditThatFollowedTheBackup(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		editor := a.as(newEditor())
		editor.write("doc", "5")
		settle(a, b)
		a.disconnect()
		b.write("doc", "theirs")
		b.wait()
		for _, text := range []string{"mine", "mine again", "my last"} {
			editor.rename("doc", "doc~")
			time.Sleep(slowly)
			editor.write("doc", text)
			time.Sleep(time.Minute)
			editor.remove("doc~")
			a.connect()
			time.Sleep(time.Minute)
			require.Subset(t, contents(requireSame(a, b)), []string{"theirs", text}, s.story())
		}
	})
}

func TestWhatASlowSaveDeletedComesBackThoughTheIndexIsLostAfterIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := staleEditor(s)
		editor.remove("doc")
		settle(a, b)
		a.disconnect()
		editor.write("doc", "mine")
		a.kill()
		a.loseIndex()
		a.comeBack()
		require.Equal(t, "6", requireSame(a, b)["doc"])
	})
}

func TestASlowSaveBringsBackWhatItDeletedBesideAnEditThatRevivedTheFile(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, c := s.join("a"), s.join("b"), s.join("c")
		editor := a.as(newEditor())
		editor.write("doc", "5")
		settle(a, b, c)
		c.disconnect()
		c.write("doc", "offline")
		b.write("doc", "6")
		settle(b, a)
		editor.remove("doc")
		settle(a, b)
		c.connect()
		settle(c, a)
		editor.write("doc", "mine")
		require.Equal(t, []string{"6", "mine", "offline"}, contents(requireSame(a, b, c)))
	})
}

func TestABackupThatIsAConflictCopyKeepsAnEditOfIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		editor := a.as(newEditor())
		editor.write("doc", "1")
		settle(a, b)
		b.write("doc", "2")
		settle(b, a)
		editor.write("doc", "mine")
		time.Sleep(100 * time.Millisecond)
		a.disconnect()
		for name, text := range b.tree() {
			if text == "mine" {
				b.write(name, "theirs")
			}
		}
		b.wait()
		editor.rename("doc", "doc~")
		a.connect()
		settle(a, b)
		editor.write("doc", "mine again")
		editor.remove("doc~")
		require.Subset(t, contents(requireSame(a, b)), []string{"2", "theirs", "mine again"})
	})
}

func TestASlowSaveDoesNotBringBackItsOwnLastOne(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := staleEditor(s)
		editor.write("doc", "mine")
		editor.remove("doc")
		time.Sleep(time.Minute)
		editor.write("doc", "mine again")
		require.Equal(t, []string{"*.ignored\n", "6", "mine again"}, contents(requireSame(a, b)), s.story())
	})
}

func TestABackupThatIsAConflictCopyKeepsTheSaveThatContinuesIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := staleEditor(s)
		editor.write("doc", "mine")
		editor.rename("doc", "doc~")
		time.Sleep(time.Minute)
		editor.write("doc", "mine again")
		time.Sleep(time.Minute)
		editor.remove("doc~")
		require.Subset(t, contents(requireSame(a, b)), []string{"6", "mine again"}, s.story())
	})
}

func TestABackupThatIsAConflictCopyKeepsItsSaveAcrossLostIndexes(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := staleEditor(s)
		editor.write("doc", "mine")
		editor.rename("doc", "doc~")
		time.Sleep(time.Minute)
		a.loseIndex()
		a.comeBack()
		a.disconnect()
		a.as(editor.process).write("doc", "mine again")
		request, err := a.NextCommit(t.Context())
		require.NoError(t, err)
		s.commit(a.name, request)
		a.kill()
		a.loseIndex()
		a.comeBack()
		a.as(editor.process).remove("doc~")
		require.Subset(t, contents(requireSame(a, b)), []string{"6", "mine again"}, s.story())
	})
}

func TestASlowSaveLeavesOneConflictCopyUnderAConflictName(t *testing.T) {
	for way, save := range slowSaves((*member).remove) {
		for _, pause := range []time.Duration{405 * time.Millisecond, time.Second, time.Minute} {
			if !strings.HasPrefix(way, "move to doc~") {
				continue
			}
			t.Run(fmt.Sprint(way, ", pause ", pause), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b, editor := staleEditor(s)
					editor.write("doc", "mine")
					time.Sleep(100 * time.Millisecond) // The name still shows it.
					b.wait()
					require.Len(t, b.Conflicts(), 1)
					save(editor, "mine again", func() { time.Sleep(pause) })
					time.Sleep(time.Minute)
					require.Equal(t, []string{"*.ignored\n", "6", "mine again"}, contents(requireSame(a, b)), s.story())
					require.Len(t, b.Conflicts(), 1, s.story())
					require.NoError(t, a.Audit())
				})
			})
		}
	}
}

func TestASaveAfterARestartBringsBackNothingThatWasOnlyMoved(t *testing.T) {
	for _, written := range []bool{true, false} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b, editor := staleEditor(s)
			a.disconnect()
			editor.rename("doc", "doc~")
			if time.Sleep(time.Second); written {
				editor.write("doc", "mine")
				editor.remove("doc~")
			}
			b.write("doc", "7")
			b.wait()
			if a.kill(); written {
				a.start()
			} else {
				a.loseIndex()
				a.comeBack()
			}
			a.as(editor.process).replace("doc", "mine again")
			a.connect()
			require.Equal(t, []string{"*.ignored\n", "7", "mine again"}, contents(requireSame(a, b)), s.story())
		})
	}
}
