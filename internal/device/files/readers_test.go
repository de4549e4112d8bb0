package files_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

func TestWhoeverReadsAFileAsItLosesItsNameOverwritesNothing(t *testing.T) {
	for _, opens := range []string{"before", "after", "after a listing", "long after a listing"} {
		for variant := range 8 {
			onDemand, deleted, slow := variant&1 != 0, variant&2 != 0, variant&4 != 0
			t.Run(fmt.Sprint(opens, ", on demand ", onDemand, ", deleted first ", deleted, ", slow ", slow), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					editor := a.as(newEditor())
					if onDemand {
						_, err := a.Evict("shared", nil)
						require.NoError(t, err)
					}
					if deleted {
						b.write("doc", "first")
						settle(b, a)
					}
					if a.disconnect(); deleted {
						a.remove("doc")
						time.Sleep(time.Second)
					}
					a.write("doc", "mine")
					b.write("doc", "theirs")
					b.wait()
					attr, err := a.Resolve("shared/doc")
					require.NoError(t, err)
					read := func() {
						handle, err := a.OpenFile(editor.process, attr.Node, os.O_RDONLY)
						require.NoError(t, err)
						a.Release(handle)
					}
					if opens == "before" {
						read()
					}
					a.connect()
					time.Sleep(100 * time.Millisecond)
					if strings.HasSuffix(opens, "a listing") {
						a.tree()
					}
					if strings.HasPrefix(opens, "long") {
						time.Sleep(time.Hour)
					}
					if opens != "before" {
						read()
					}
					if editor.write("doc.tmp", "mine, edited"); slow {
						time.Sleep(time.Second)
					}
					require.NoError(t, editor.tryRename("doc.tmp", "doc", files.Exchange))
					editor.remove("doc.tmp")
					settle(a, b)
					require.Subset(t, contents(b.tree()), []string{"mine, edited", "theirs"}, s.story())
				})
			})
		}
	}
}

func TestAChildSavesForTheProgramThatRead(t *testing.T) {
	for way, save := range map[string]func(editor *member, text string){
		"in place":        func(editor *member, text string) { editor.child().write("doc", text) },
		"by a grandchild": func(editor *member, text string) { editor.child().child().replace("doc", text) },
		"in two steps": func(editor *member, text string) {
			editor.child().write("doc.tmp", text)
			editor.child().rename("doc.tmp", "doc")
		},
		"after another child has read": func(editor *member, text string) {
			editor.child().read("doc")
			editor.child().write("doc", text)
		},
		"by a link": func(editor *member, text string) {
			editor.write("doc.new", text)
			editor.child().remove("doc")
			require.NoError(editor.t, editor.child().tryLink("doc.new", "doc"))
			editor.remove("doc.new")
		},
	} {
		t.Run(way, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b, editor := staleEditor(s)
				for _, text := range []string{"mine", "mine again"} {
					save(editor, text)
					shown := requireSame(a, b)
					require.Equal(t, []string{"*.ignored\n", "6", text}, contents(shown), s.story())
					require.Equal(t, "6", shown["doc"])
				}
				editor.read("doc")
				save(editor, "7")
				require.Equal(t, "7", requireSame(a, b)["doc"])
				require.Len(t, b.Conflicts(), 1)
			})
		})
	}
}

func TestAChildIsNotStaleForWhatItsParentOnlySavedOrItHasReadItself(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := staleEditor(s)
		editor.write("made", "1")
		settle(a, b)
		b.write("made", "2")
		settle(b, a)
		editor.child().write("made", "3")
		filter := editor.child()
		filter.replace("doc", filter.read("doc")+"7")
		require.Equal(t, tree{".vouchignore": "*.ignored\n", "made": "3", "doc": "67"}, requireSame(a, b))
	})
}

func TestAnAppendIsNeitherStaleNorAReading(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := staleEditor(s)
		editor.open("doc", os.O_RDWR|os.O_APPEND).write("7").close()
		require.Equal(t, "67", requireSame(a, b)["doc"])
		editor.write("doc", "mine")
		require.Equal(t, []string{"*.ignored\n", "67", "mine"}, contents(requireSame(a, b)))
	})
}

func TestAStalePatchDoesNotUndoTheOneBeforeIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := staleEditor(s)
		b.write("doc", "666")
		settle(b, a)
		for offset := range int64(2) {
			editor.open("doc", os.O_WRONLY).seek(offset).write("X").close()
			settle(a, b)
		}
		require.Equal(t, []string{"*.ignored\n", "666", "X", "XX"}, contents(requireSame(a, b)))
	})
}

func TestANameMayBeExchangedWithItsOwnConflictCopyJustAfterAStaleSave(t *testing.T) {
	for _, online := range []bool{true, false} {
		for _, copyFirst := range []bool{true, false} {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b, editor := staleEditor(s)
				editor.write("doc", "mine")
				if settle(a, b); !online {
					a.disconnect()
				}
				names := []string{"doc", strings.TrimPrefix(b.Conflicts()[0].Path, "shared/")}
				if editor.write("doc", "mine again"); copyFirst {
					slices.Reverse(names)
				}
				require.NoError(t, a.tryRename(names[0], names[1], files.Exchange))
				a.connect()
				require.Subset(t, contents(requireSame(a, b)), []string{"6", "mine again"}, s.story())
			})
		}
	}
}

func TestAProgramThatHasReadTheWinnerMayChooseItsConflictCopy(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := staleEditor(s)
		editor.write("doc", "mine")
		settle(a, b)
		editor.read("doc")
		editor.child().rename(strings.TrimPrefix(b.Conflicts()[0].Path, "shared/"), "doc")
		editor.write("doc", "mine again")
		require.Equal(t, tree{".vouchignore": "*.ignored\n", "doc": "mine again"}, requireSame(a, b))
	})
}

func TestASaveThatMovesTheFileOverItsLastBackupIsStillBuiltOnIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, stale := staleEditor(s)
		a.write("doc~", "older")
		a.wait()
		fresh := a.as(newEditor())
		text := fresh.read("doc")
		fresh.rename("doc", "doc~")
		fresh.write("doc", text+"7")
		fresh.remove("doc~")
		stale.write("doc", "mine")
		require.Equal(t, []string{"*.ignored\n", "67", "mine"}, contents(requireSame(a, b)))
	})
}

func TestAChildWhoseSaveWasStaleStaysSoWhenItsParentReads(t *testing.T) {
	for _, save := range []string{"w d/A", "w d/A.tmp;mv d/A.tmp d/A", "mv d/A d/A~;w d/A;rm d/A~"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b, _ := stage(s, "|")
			parent := a.as(newEditor())
			editor := parent.child()
			parent.read("d/A")
			b.play("u d/A")
			settle(b, a)
			for range 2 {
				editor.play(save)
				time.Sleep(time.Minute)
				require.Equal(t, unread, parent.read("d/A"), save)
			}
			require.Len(t, b.Conflicts(), 1, save)
			editor.play("r d/A;w d/A")
			require.Equal(t, "step 1 of a", requireSame(a, b)["d/A"], save)
		})
	}
}
