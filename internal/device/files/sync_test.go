package files_test

import (
	"context"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/wire"
)

func contents(of tree) []string { return slices.Sorted(maps.Values(of)) }

func TestEveryKindOfChangeSyncs(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		large := noise(1, 9<<20)
		a.mkdir("d")
		a.write("d/small", "one")
		a.write("empty", "")
		a.write("large", large)
		require.NoError(t, a.trySymlink("d/small", "link"))
		require.Equal(t, brief(tree{"d": "/", "d/small": "one", "empty": "", "large": large, "link": "->d/small"}), brief(requireSame(a, b)))

		mode, mtime := fs.FileMode(0o755), time.Unix(1000, 5)
		b.open("d/small", os.O_WRONLY|os.O_APPEND).write(" two").close()
		require.NoError(t, b.setAttr("d/small", files.Change{Mode: &mode, Mtime: &mtime}))
		b.rename("d", "e")
		b.remove("empty")
		size := int64(5)
		require.NoError(t, b.setAttr("large", files.Change{Size: &size}))
		want := tree{"e": "/", "e/small": "one two", "large": large[:5], "link": "->d/small"}
		require.Equal(t, want, requireSame(a, b, s.join("late")))
		attr, err := a.stat("e/small")
		require.NoError(t, err)
		require.Equal(t, mode, attr.Mode)
		require.Equal(t, mtime, attr.Mtime)
	})
}

func TestHistoryFollowsTheName(t *testing.T) {
	for name, save := range map[string]func(m *member, text string){
		"truncate and write":   func(m *member, text string) { m.write("notes", text) },
		"temporary and rename": func(m *member, text string) { m.replace("notes", text) },
		"move away and create": func(m *member, text string) {
			m.rename("notes", "notes.old")
			time.Sleep(100 * time.Millisecond)
			m.write("notes", text)
			m.remove("notes.old")
		},
		"delete and create": func(m *member, text string) {
			m.remove("notes")
			time.Sleep(100 * time.Millisecond)
			m.write("notes", text)
		},
		"delete and write slowly": func(m *member, text string) {
			m.remove("notes")
			f := m.open("notes", overwrite)
			time.Sleep(time.Minute)
			f.write(text).close()
		},
		"empty, then append slowly": func(m *member, text string) {
			m.write("notes", "")
			f := m.open("notes", os.O_WRONLY|os.O_APPEND).write(text)
			time.Sleep(time.Minute)
			f.close()
		},
		"temporary, remove and rename": func(m *member, text string) {
			m.write("new.tmp", text)
			m.remove("notes")
			m.rename("new.tmp", "notes")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.write("notes", "1")
				save(a, "2")
				save(a, "3")
				require.Equal(t, tree{"notes": "3"}, requireSame(a, b))
				var chain []string
				for _, r := range s.revisions() {
					if string(r.Place.Name) == "notes" {
						require.False(t, r.Deleted)
						require.Equal(t, s.revisions()[0].File, r.File)
						chain = append(chain, s.text(r.Content))
					}
				}
				require.Equal(t, []string{"1", "2", "3"}, chain)
			})
		})
	}
}

func TestDeletionsAndMovesLeaveUnaided(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("x", "1")
		a.write("y", "2")
		a.remove("x")
		time.Sleep(time.Millisecond)
		a.rename("y", "z")
		time.Sleep(time.Second)
		require.Equal(t, []string{"x=1", "y=2", "-x", "z=2"}, s.story())
	})
}

func TestRaceLeavesOneChainAndCopies(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		racers := []*member{s.join("a"), s.join("b"), s.join("c")}
		racers[0].write("cover.psd", "base")
		settle(racers...)
		for _, m := range racers {
			m.disconnect()
			m.write("cover.psd", m.name+" first")
			m.write("cover.psd", m.name)
			m.write("new", "new "+m.name)
			m.write("same", "same")
			m.mkdir("d")
			m.write("d/"+m.name, "in d")
		}
		for _, m := range racers {
			m.connect()
		}
		require.Equal(t, []string{"/", "a", "b", "c", "in d", "in d", "in d", "new a", "new b", "new c", "same"}, contents(requireSame(racers...)))
		require.Equal(t, 4, racers[0].Status().Conflicts)
		require.Equal(t, "shared/cover.psd", racers[1].Conflicts()[0].Original)
	})
}

func TestStaleEditorMakesOneCopy(t *testing.T) {
	for name, save := range map[string]func(*member, string, string){"in place": (*member).write, "by rename": (*member).replace} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.write("doc", "5")
				settle(a, b)
				editor := a.as(newEditor())
				editor.read("doc")
				b.write("doc", "6")
				settle(b, a)
				for _, text := range []string{"mine", "mine again"} {
					save(editor, "doc", text)
					shown := requireSame(a, b)
					require.Equal(t, []string{"6", text}, contents(shown))
					require.Equal(t, "6", shown["doc"])
				}
				editor.read("doc")
				save(editor, "doc", "7")
				require.Equal(t, []string{"7", "mine again"}, contents(requireSame(a, b)))
			})
		})
	}
}

func TestOnePersonGetsNoConflict(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "1")
		editor := a.as(newEditor())
		editor.read("doc")
		a.replace("doc", "by another program")
		a.wait()
		editor.replace("doc", "2")
		require.Equal(t, tree{"doc": "2"}, requireSame(a))
	})
}

func TestTemporaryFileKeepsTheParentOfItsBirth(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "5")
		settle(a, b)
		temporary := a.open("doc.tmp", overwrite).write("slow")
		b.write("doc", "6")
		settle(b, a)
		temporary.close()
		a.rename("doc.tmp", "doc")
		require.Equal(t, []string{"6", "slow"}, contents(requireSame(a, b)))
	})
}

func TestOpenFileKeepsItsRevision(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		old := noise(1, 9<<20)
		a.write("doc", old)
		settle(a, b)
		f := a.open("doc", os.O_RDWR)
		b.open("doc", os.O_RDWR).write("theirs").close()
		settle(b, a)
		time.Sleep(time.Minute)
		text, err := f.readAll()
		require.NoError(t, err)
		require.True(t, text == old)
		_, err = a.OpenFile(1, f.node, os.O_RDONLY)
		require.ErrorIs(t, err, syscall.ESTALE)

		f.write("mine").close()
		shown := requireSame(a, b)
		require.True(t, shown["doc"] == "theirs"+old[6:])
		require.Len(t, shown, 2)
		require.True(t, slices.Contains(contents(shown), "mine"+old[4:]))
	})
}

func TestSmallEditCostsAboutTheEdit(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("large", noise(1, 17<<20))
		settle(a, b)
		a.sent.Store(0)
		b.fetched.Store(0)
		a.open("large", os.O_RDWR).seek(9 << 20).write(noise(2, 4096)).close()
		requireSame(a, b)
		require.Less(t, a.sent.Load(), int64(8192))
		require.Zero(t, b.fetched.Load())
	})
}

func TestRotationAndSwapMoveNoBytes(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		const size = 2 << 20
		for i, name := range []string{"1.bak", "2.bak", "3.bak", "x", "y"} {
			a.write(name, noise(byte(i), size))
		}
		settle(a, b)
		b.disconnect()
		b.fetched.Store(0)
		a.sent.Store(0)
		a.rename("2.bak", "3.bak")
		a.rename("1.bak", "2.bak")
		a.write("1.bak", noise(9, size))
		a.rename("x", "t")
		a.rename("y", "x")
		a.rename("t", "y")
		a.wait()
		b.connect()
		want := tree{"1.bak": noise(9, size), "2.bak": noise(0, size), "3.bak": noise(1, size), "x": noise(4, size), "y": noise(3, size)}
		require.Equal(t, brief(want), brief(requireSame(a, b)))
		require.Less(t, a.sent.Load(), int64(size+8192))
		require.Equal(t, int64(size), b.fetched.Load())
	})
}

func TestSnapshotUntanglesSwappedNames(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		for _, name := range []string{"p", "q", "p/inner"} {
			a.mkdir(name)
			a.write(name+"/f", name)
		}
		a.write("intro", "text")
		settle(a, b)
		b.disconnect()
		a.rename("p/inner", "t")
		a.rename("p", "t/outer")
		a.rename("q", "p")
		a.rename("t", "q")
		a.rename("intro", "t")
		a.mkdir("intro")
		a.rename("t", "intro/v1")
		a.wait()
		require.NoError(t, b.snapshot(b.Core))
		b.connect()
		require.Equal(t, tree{"p": "/", "p/f": "q", "q": "/", "q/f": "p/inner", "q/outer": "/", "q/outer/f": "p", "intro": "/", "intro/v1": "text"}, requireSame(a, b))
	})
}

func TestEditBeatsDeletedDirectory(t *testing.T) {
	for _, deleterFirst := range []bool{true, false} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			a.mkdir("shots")
			a.write("shots/old", "old")
			a.write("shots/untouched", "untouched")
			settle(a, b)
			a.disconnect()
			b.disconnect()
			a.remove("shots")
			b.write("shots/old", "edited")
			b.write("shots/new", "new")
			order := map[bool][]*member{true: {a, b}, false: {b, a}}[deleterFirst]
			for _, m := range order {
				m.connect()
				m.wait()
			}
			require.Equal(t, tree{"shots": "/", "shots/old": "edited", "shots/new": "new"}, requireSame(a, b))
		})
	}
}

func TestHardLinksShareEditsHere(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("x", "1")
		require.NoError(t, a.tryLink("x", "y"))
		a.stop()
		a.start()
		a.connect()
		a.open("y", os.O_WRONLY|os.O_APPEND).write("2").close()
		require.Equal(t, tree{"x": "12", "y": "12"}, requireSame(a, b))
		attr, err := a.stat("x")
		require.NoError(t, err)
		require.EqualValues(t, 2, attr.Links)

		b.open("x", os.O_WRONLY|os.O_APPEND).write("3").close()
		settle(b, a)
		a.open("y", os.O_WRONLY|os.O_APPEND).write("4").close()
		require.Equal(t, tree{"x": "123", "y": "124"}, requireSame(a, b))
	})
}

func TestIgnoredFilesStayHere(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write(".vouchignore", "build/\n*.o\n")
		a.mkdir("build")
		a.write("build/out", "out")
		a.write("main.o", "object")
		a.mkdir("src")
		a.write("src/main.c", "source")
		settle(a, b)
		require.Equal(t, tree{".vouchignore": "build/\n*.o\n", "src": "/", "src/main.c": "source"}, b.tree())

		time.Sleep(time.Minute)
		a.rename("src", "build/src")
		a.rename("main.o", "main")
		settle(a, b)
		require.Equal(t, tree{".vouchignore": "build/\n*.o\n", "main": "object"}, b.tree())
		require.Equal(t, "source", a.read("build/src/main.c"))

		a.remove(".vouchignore")
		settle(a, b)
		require.Equal(t, tree{"main": "object"}, b.tree())
		require.NoError(t, a.Accept("shared/build"))
		require.Equal(t, tree{"main": "object", "build": "/", "build/out": "out", "build/src": "/", "build/src/main.c": "source"}, requireSame(a, b))
		require.Zero(t, a.Status().Quarantined)
	})
}

func TestReadersAndRemovedMembers(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "1")
		a.wait()
		a.disconnect()
		a.write("doc", "unsaved")
		for _, permission := range []wire.Permission{wire.Permission_READ, wire.Permission_NONE} {
			a.permission = permission
			a.connect()
			a.wait()
			_, err := a.tryOpen("doc", os.O_WRONLY)
			require.ErrorIs(t, err, syscall.EROFS)
			require.ErrorIs(t, a.tryMkdir("d"), syscall.EROFS)
			require.ErrorIs(t, a.tryRemoveAll("doc"), syscall.EROFS)
			require.Equal(t, "unsaved", a.read("doc"))
			require.Len(t, a.Status().Problems, 1)
			a.disconnect()
		}
		require.Equal(t, []string{"doc=1"}, s.story())
		a.permission = wire.Permission_WRITE
		a.connect()
		a.wait()
		require.Equal(t, []string{"doc=1", "doc=unsaved"}, s.story())
	})
}

func TestNamesThatClashElsewhereSyncAndAreReported(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		for _, name := range []string{"Cut.mov", "cut.mov", "aux.txt", "\xff", "plain"} {
			a.write(name, name)
		}
		require.Len(t, requireSame(a, b), 5)
		require.Len(t, b.Status().Problems, 3)
		a.remove("Cut.mov")
		require.Equal(t, "cut.mov", requireSame(a, b)["cut.mov"])
		require.Len(t, b.Status().Problems, 2)

		_, err := a.tryOpen(strings.Repeat("n", 256), overwrite)
		require.ErrorIs(t, err, syscall.ENAMETOOLONG)
		f := a.open("plain", os.O_WRONLY)
		require.ErrorIs(t, a.Write(context.Background(), 1, f.handle, []byte("x"), wire.MaxFileSize), syscall.EFBIG)
		f.close()
	})
}

func TestMalformedUpdateChangesNothing(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		revision := &wire.Revision{Seq: 1, Id: make([]byte, 16), File: 9, Kind: wire.Kind_DIRECTORY, Place: &wire.Place{Directory: 1, Name: []byte("..")}}
		require.ErrorContains(t, a.Learn(&wire.Update{Folder: folderID, Revisions: []*wire.Revision{revision}}), "not a usable name")
		revision.Seq, revision.Place.Name = 2, []byte("fine")
		require.ErrorContains(t, a.Learn(&wire.Update{Folder: folderID, Revisions: []*wire.Revision{revision}}), "follows")
		require.Empty(t, a.tree())
	})
}

func TestOpenSurvivesARevisionAfterItsLookup(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "1")
		settle(a, b)
		attr, err := b.Resolve("shared/doc")
		require.NoError(t, err)
		a.write("doc", "2")
		settle(a, b)
		handle, err := b.OpenFile(1, attr.Node, os.O_RDONLY)
		require.NoError(t, err)
		text, err := (&openFile{m: b, node: attr.Node, handle: handle}).readAll()
		require.NoError(t, err)
		require.Equal(t, "1", text)
	})
}

func TestReadingAJustReplacedRevisionMakesTheReaderStale(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "1")
		settle(a, b)
		attr, err := b.Resolve("shared/doc")
		require.NoError(t, err)
		a.write("doc", "2")
		settle(a, b)
		editor := b.as(newEditor())
		handle, err := b.OpenFile(editor.process, attr.Node, os.O_RDONLY)
		require.NoError(t, err)
		b.Release(handle)
		editor.write("doc", "1, edited")
		require.Equal(t, []string{"1, edited", "2"}, contents(requireSame(a, b)))
	})
}

func TestRenamedConflictCopyKeepsItsInode(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("f", "1")
		settle(a, b)
		a.disconnect()
		b.write("f", "theirs")
		b.wait()
		a.write("f", "mine")
		a.rename("f", "g")
		time.Sleep(time.Second)
		before, err := a.stat("g")
		require.NoError(t, err)
		a.connect()
		require.Equal(t, tree{"f": "theirs", "g": "mine"}, requireSame(a, b))
		after, err := a.stat("g")
		require.NoError(t, err)
		require.Equal(t, before.Inode, after.Inode)
	})
}

func TestStaleEditorNeverOverwritesANewFileOfTheSameName(t *testing.T) {
	for name, leave := range map[string]func(m *member){
		"deleted": func(m *member) { m.remove("doc") },
		"renamed": func(m *member) { m.rename("doc", "archived") },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				editor := a.as(newEditor())
				editor.write("doc", "5")
				settle(a, b)
				leave(b)
				settle(b, a)
				b.write("doc", "theirs")
				settle(b, a)
				editor.replace("doc", "mine")
				shown := requireSame(a, b)
				require.Len(t, b.Conflicts(), 1)
				want := tree{"doc": "theirs", strings.TrimPrefix(b.Conflicts()[0].Path, "shared/"): "mine"}
				if name == "renamed" {
					want["archived"] = "5"
				}
				require.Equal(t, want, shown)
			})
		})
	}
}

func TestLoserOfANameGoesOnSavingItsOwnCopy(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.disconnect()
		editor := a.as(newEditor())
		editor.write("doc", "mine")
		b.write("doc", "theirs")
		b.wait()
		a.connect()
		settle(a, b)
		editor.write("doc", "mine again")
		require.Equal(t, []string{"mine again", "theirs"}, contents(requireSame(a, b)))
	})
}

func TestStaleEditorOutlivesTheClient(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "5")
		editor := newEditor()
		a.as(editor).read("doc")
		time.Sleep(3 * time.Second)
		settle(a, b)
		b.write("doc", "6")
		for _, text := range []string{"mine", "mine again"} {
			a.kill()
			a.start()
			a.connect()
			settle(b, a)
			a.kill()
			a.start()
			a.connect()
			a.as(editor).write("doc", text)
			require.Equal(t, []string{"6", text}, contents(requireSame(a, b)))
		}
	})
}

func TestOwnRestoreMakesNobodyStale(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		editor := a.as(newEditor())
		editor.write("doc", "1")
		editor.write("doc", "2")
		a.wait()
		first, last := s.revisions()[0], s.revisions()[1]
		restore := []*wire.Op{{
			Id: []byte("sixteen bytes id"), Verb: wire.Op_WRITE, File: last.File, Parent: last.Id, Place: last.Place, Content: first.Content,
		}}
		a.ExpectRestore(folderID, restore)
		s.commit("a", &wire.CommitRequest{Ops: restore})
		a.wait()
		editor.write("doc", "3")
		require.Equal(t, tree{"doc": "3"}, requireSame(a))
	})
}

func TestFullFolderRefusesNewNames(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.PretendNames(files.MaxNames - 1)
		a.write("last", "1")
		_, err := a.tryOpen("one more", overwrite)
		require.ErrorIs(t, err, syscall.EDQUOT)
		require.ErrorIs(t, a.tryMkdir("one more"), syscall.EDQUOT)
		require.Len(t, a.Status().Problems, 1)
		a.write("last", "2")
		a.remove("last")
		a.mkdir("one more")
	})
}
