package files_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/programs/seenfile"
	"vouch/internal/sim/faultdisk"
)

// mishaps are what can befall a stopped client, given a copy of its index from long before.
var mishaps = map[string]func(m *member, oldIndex *faultdisk.Snapshot) error{
	"only a crash":      func(*member, *faultdisk.Snapshot) error { return nil },
	"index lost":        func(m *member, _ *faultdisk.Snapshot) error { return m.disk.Destroy("index") },
	"index rolled back": func(m *member, old *faultdisk.Snapshot) error { return m.disk.Restore(old) },
	"index and files lost": func(m *member, _ *faultdisk.Snapshot) error {
		return errors.Join(m.disk.Destroy("index"), m.disk.Destroy("files"))
	},
	"records lost": func(m *member, _ *faultdisk.Snapshot) error { return m.outside.Destroy(".") },
	"records rotten": func(m *member, _ *faultdisk.Snapshot) error {
		_, err := m.outside.Damage(faultdisk.Damage{Rot: faultdisk.FlipBit, Name: seenfile.Name, Offset: 100})
		return err
	},
	"index and records lost": func(m *member, _ *faultdisk.Snapshot) error {
		return errors.Join(m.disk.Destroy("index"), m.outside.Destroy("."))
	},
}

// afterEachMishap runs a scenario for each mishap and way to save. Its crash kills a at
// once, does what happens meanwhile, and restarts a twice, since a doubt must last.
func afterEachMishap(t *testing.T, scenario func(t *testing.T, a, b *member, crash func(meanwhile func()), save func(*member, string, string))) {
	t.Helper()
	for name, mishap := range mishaps {
		for way, save := range map[string]func(*member, string, string){"in place": (*member).write, "by rename": (*member).replace} {
			t.Run(name+", "+way, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					a.write("doc", "4")
					settle(a, b)
					time.Sleep(time.Minute)
					oldIndex, err := a.disk.Snapshot("index")
					require.NoError(t, err)
					scenario(t, a, b, func(meanwhile func()) {
						a.kill()
						require.NoError(t, a.disk.Settle())
						require.NoError(t, mishap(a, oldIndex))
						meanwhile()
						b.wait()
						a.comeBack()
						a.kill()
						a.comeBack()
					}, save)
				})
			})
		}
	}
}

func TestNoMishapLetsAnEditorOverwriteWhatItNeverSaw(t *testing.T) {
	changes := map[string]func(b *member){
		"edited": func(b *member) { b.write("doc", "6") },
		"made anew": func(b *member) {
			b.remove("doc")
			b.wait()
			b.write("doc", "6")
		},
	}
	for name, change := range changes {
		for _, when := range []string{"before", "during", "after"} {
			t.Run(name+" "+when, func(t *testing.T) {
				t.Parallel()
				afterEachMishap(t, func(t *testing.T, a, b *member, crash func(func()), save func(*member, string, string)) {
					at := func(now string) {
						if now == when {
							change(b)
						}
					}
					b.write("doc", "5")
					settle(b, a)
					editor := newEditor()
					a.as(editor).read("doc")
					if at("before"); when == "before" {
						settle(b, a)
					}
					crash(func() { at("during") })
					at("after")
					settle(b, a)
					for _, text := range []string{"mine", "mine again"} {
						save(a.as(editor), "doc", text)
						shown := requireSame(a, b)
						require.Equal(t, []string{"6", text}, contents(shown))
						require.Equal(t, "6", shown["doc"])
					}
					a.as(editor).read("doc")
					save(a.as(editor), "doc", "7")
					require.Equal(t, []string{"7", "mine again"}, contents(requireSame(a, b)))
				})
			})
		}
	}
}

func TestANameThatChangesHandsAcrossARestartIsNotOverwritten(t *testing.T) {
	t.Parallel()
	for name, arrive := range map[string]func(b *member){
		"created": func(b *member) { b.write("doc", "theirs") },
		"moved":   func(b *member) { b.rename("other", "doc") },
	} {
		t.Run(name, func(t *testing.T) {
			afterEachMishap(t, func(t *testing.T, a, b *member, crash func(func()), save func(*member, string, string)) {
				editor := newEditor()
				a.as(editor).read("doc")
				b.write("other", "theirs")
				b.rename("doc", "old")
				settle(b, a)
				b.write("old", "edited")
				settle(b, a)
				crash(func() {})
				arrive(b)
				settle(b, a)
				save(a.as(editor), "doc", "mine")
				require.Subset(t, contents(requireSame(a, b)), []string{"edited", "theirs", "mine"})
			})
		})
	}
}

func TestNoMishapGivesOnePersonAConflict(t *testing.T) {
	afterEachMishap(t, func(t *testing.T, a, _ *member, crash func(func()), save func(*member, string, string)) {
		editor := newEditor()
		a.as(editor).read("doc")
		save(a.as(editor), "doc", "5")
		save(a.as(editor), "remade", "1")
		a.wait()
		a.remove("remade")
		a.wait()
		save(a, "remade", "2")
		save(a, "doc", "by another program")
		a.wait()
		crash(func() {})
		save(a.as(editor), "doc", "6")
		save(a.as(editor), "remade", "3")
		if strings.Contains(t.Name(), "index_and_records") { // Then nothing says what the other program's saves were built on.
			require.Equal(t, []string{"2", "3", "6", "by another program"}, contents(requireSame(a)))
			return
		}
		require.Equal(t, tree{"doc": "6", "remade": "3"}, requireSame(a))
	})
}

func TestALostIndexMakesNoFalseConflict(t *testing.T) {
	afterEachMishap(t, func(t *testing.T, a, b *member, crash func(func()), save func(*member, string, string)) {
		if strings.Contains(t.Name(), "records") {
			return // Then nothing says what was read.
		}
		for _, name := range []string{"doc", "never read", "touched"} {
			b.write(name, "5")
		}
		settle(b, a)
		editor := newEditor()
		a.as(editor).read("doc")
		a.as(editor).read("touched")
		save(a.as(editor), "touched", "saved before")
		settle(a, b)
		a.disconnect()
		save(a.as(editor), "doc", "never sent")
		crash(func() {
			mode := fs.FileMode(0o600)
			require.NoError(t, b.setAttr("touched", files.Change{Mode: &mode}))
			b.write("never read", "6")
		})
		for _, name := range []string{"doc", "never read", "touched"} {
			save(a.as(editor), name, "mine")
		}
		require.Equal(t, tree{"doc": "mine", "never read": "mine", "touched": "mine"}, requireSame(a, b))
	})
}

func TestATouchDoesNotHideASaveThatWasNeverAcknowledged(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := s.join("a"), s.join("b"), newEditor()
		b.write("doc", "5")
		settle(b, a)
		a.as(editor).read("doc")
		a.disconnect()
		a.as(editor).write("doc", "6")
		request, err := a.NextCommit(t.Context())
		require.NoError(t, err)
		s.commit(a.name, request)
		a.kill()
		a.loseIndex()
		b.wait()
		touchDoc(b)
		b.wait()
		a.comeBack()
		a.as(editor).write("doc", "7")
		require.Equal(t, tree{"doc": "7"}, requireSame(a, b))
	})
}

func TestAnEditorContinuesItsConflictCopyAfterALostIndex(t *testing.T) {
	for saves := range 2 {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b, editor := s.join("a"), s.join("b"), newEditor()
			b.write("doc", "5")
			settle(b, a)
			a.as(editor).read("doc")
			a.WithoutDownloads(func() { // So the editor's view never turns stale here.
				b.write("doc", noise(1, 2*megabyte))
				time.Sleep(time.Second)
				for i := range 1 + saves {
					a.as(editor).write("doc", fmt.Sprint("mine ", i))
					time.Sleep(time.Second)
				}
				a.kill()
			})
			a.loseIndex()
			a.comeBack()
			a.as(editor).write("doc", "my last")
			require.Len(t, requireSame(a, b), 2)
		})
	}
}

func TestAViewThatTheDiskRefusedIsNotTakenForNone(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "5")
		settle(a, b)
		a.disk.Fill(0)
		editor := newEditor()
		a.as(editor).read("doc")
		a.kill()
		a.disk.Heal()
		b.write("doc", "6")
		b.wait()
		a.comeBack()
		a.as(editor).write("doc", "mine")
		require.Equal(t, []string{"6", "mine"}, contents(requireSame(a, b)))
	})
}

func TestAProgramThatReadTooManyFilesToListOverwritesNothing(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "5")
		a.write("own", "1")
		settle(a, b)
		editor := a.as(newEditor())
		a.PretendViews(editor.process)
		editor.read("doc")
		editor.write("own", "2")
		b.write("doc", "6")
		settle(b, a)
		editor.write("doc", "mine")
		editor.write("own", "3")
		require.Equal(t, []string{"3", "6", "mine"}, contents(requireSame(a, b)))
	})
}

func TestAViewFollowsAFileThatMergedWithItsEqual(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.disconnect()
		editor := a.as(newEditor())
		editor.write("doc", "5")
		b.write("doc", "5")
		b.wait()
		a.connect()
		settle(a, b)
		b.write("doc", "6")
		settle(b, a)
		editor.write("doc", "mine")
		require.Equal(t, []string{"6", "mine"}, contents(requireSame(a, b)))
	})
}

func TestAnOfficeSaveThatLosesARaceKeepsTheNameWhileItIsReopened(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		office := a.as(newEditor())
		office.write(".~lock.doc#", "")
		office.write("doc", "5")
		settle(a, b)
		a.disconnect()
		b.write("doc", "6")
		b.wait()
		office.replace("doc", "mine")
		a.connect()
		time.Sleep(time.Second)
		require.Equal(t, "mine", office.read("doc"))
		office.remove(".~lock.doc#")
		require.Equal(t, []string{"6", "mine"}, contents(requireSame(a, b)))
	})
}

func TestARevisionThatArrivesInTheMiddleOfAnOfficeSaveIsNotOverwritten(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		office := a.as(newEditor())
		office.write("doc", "5")
		office.write(".~lock.doc#", "")
		document := office.open("doc", os.O_RDWR)
		settle(a, b)
		office.read("doc") // For a backup.
		document.close()
		office.remove(".~lock.doc#")
		b.write("doc", "6")
		settle(b, a)
		office.open("doc", os.O_RDWR).close() // For a lock.
		office.replace("doc", "mine")
		require.Equal(t, []string{"6", "mine"}, contents(requireSame(a, b)))
	})
}

func TestAnOfficeProgramThatIsSlowToReopenItsStaleSaveOverwritesNothingWithTheNext(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		office := a.as(newEditor())
		office.write("doc", "5")
		office.write(".~lock.doc#", "")
		document := office.open("doc", os.O_RDWR)
		settle(a, b)
		b.write("doc", "6")
		for _, text := range []string{"mine", "more"} {
			settle(b, a)
			time.Sleep(time.Minute)
			office.read("doc") // For a backup.
			document.close()
			office.replace("doc", text)
			time.Sleep(3 * time.Second)
			document = office.open("doc", os.O_RDWR)
		}
		document.close()
		settle(a, b)
		require.Equal(t, []string{"6", "more"}, contents(b.tree()))

		time.Sleep(time.Minute)
		require.Equal(t, "6", office.read("doc"))
		office.replace("doc", "reloaded")
		settle(a, b)
		require.Equal(t, "reloaded", b.read("doc"))
	})
}

func TestATemporaryFileDoesNotContinueAConflictCopyMadeAfterItsBirth(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "5")
		settle(a, b)
		a.disconnect()
		a.write("doc.tmp", "slow")
		a.write("doc", "loser")
		b.write("doc", "6")
		b.wait()
		a.connect()
		settle(a, b)
		a.rename("doc.tmp", "doc")
		require.Equal(t, []string{"6", "loser", "slow"}, contents(requireSame(a, b)))
	})
}

func TestOpeningAFileToSaveItIsNotReadingIt(t *testing.T) {
	cut := func(f *openFile, size int64) *openFile {
		_, err := f.m.SetAttr(t.Context(), f.process, f.node, files.Change{Size: &size, Handle: f.handle})
		require.NoError(f.m.t, err)
		return f
	}
	for name, way := range map[string]struct {
		save func(editor *member, f *openFile)
		want []string
	}{
		"truncate and write": {func(_ *member, f *openFile) { cut(f, 0).write("mine") }, []string{"666666", "mine"}},
		"write and truncate": {func(_ *member, f *openFile) { cut(f.write("mine"), 4) }, []string{"666666", "mine"}},
		"write over all":     {func(_ *member, f *openFile) { f.write("mine").write(", long") }, []string{"666666", "mine, long"}},
		"rename over":        {func(editor *member, _ *openFile) { editor.replace("doc", "mine") }, []string{"666666", "mine"}},
		"swap": {func(editor *member, _ *openFile) {
			editor.write("doc.tmp", "mine")
			require.NoError(editor.t, editor.tryRename("doc.tmp", "doc", files.Exchange))
			editor.remove("doc.tmp")
		}, []string{"666666", "mine"}},
		"patch":                     {func(_ *member, f *openFile) { f.write("mine") }, []string{"666666", "mine"}},
		"append":                    {func(_ *member, f *openFile) { f.seek(6).write("mine") }, []string{"666666mine"}},
		"header last":               {func(_ *member, f *openFile) { f.seek(6).write("mine").seek(0).write("H") }, []string{"666666", "H66666mine"}},
		"glance and patch":          {func(_ *member, f *openFile) { f.glance().write("mine") }, []string{"mine66"}},
		"glance and write over all": {func(_ *member, f *openFile) { f.glance().write("mine, long") }, []string{"666666", "mine, long"}},
		"glance and rename over":    {func(editor *member, f *openFile) { f.glance(); editor.replace("doc", "mine") }, []string{"666666", "mine"}},
		"through a mapping": {func(editor *member, f *openFile) {
			_, err := editor.ReadPages(t.Context(), f.handle, make([]byte, 4096), 0)
			require.NoError(editor.t, errors.Join(err, editor.Write(t.Context(), 0, f.handle, []byte("mine!!"), 0)))
		}, []string{"666666", "mine!!"}},
		"read, and write through a mapping": {func(editor *member, f *openFile) {
			_, err := f.readAll()
			require.NoError(editor.t, errors.Join(err, editor.Write(t.Context(), 0, f.handle, []byte("mine!!"), 0)))
		}, []string{"mine!!"}},
		"read first": {func(_ *member, f *openFile) {
			text, _ := f.readAll()
			cut(f, 0).write(text + "7")
		}, []string{"6666667"}},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				editor := a.as(newEditor())
				editor.write("doc", "5")
				settle(a, b)
				b.write("doc", "666666")
				settle(b, a)
				f := editor.open("doc", os.O_RDWR)
				way.save(editor, f)
				f.close()
				require.Equal(t, way.want, contents(requireSame(a, b)))
			})
		})
	}
}

func TestATemporaryFileDoesNotReplaceAFileThatCameAfterItsBirth(t *testing.T) {
	t.Parallel()
	for name, arrive := range map[string]func(b *member){
		"created": func(b *member) { b.write("doc", "theirs") },
		"moved":   func(b *member) { b.rename("other", "doc") },
		"among thousands": func(b *member) {
			b.write("doc", "theirs")
			b.wait()
			for i := range 4200 {
				b.write(fmt.Sprint("many/", i), "")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				b.write("other", "theirs")
				b.mkdir("many")
				settle(b, a)
				temporary := a.open("doc.tmp", overwrite).write("slow")
				arrive(b)
				settle(b, a)
				temporary.close()
				a.rename("doc.tmp", "doc")
				settle(a, b)
				require.Equal(t, "theirs", b.read("doc"))
				require.Equal(t, "slow", b.read(strings.TrimPrefix(b.Conflicts()[0].Path, "shared/")))
			})
		})
	}
}

func TestAStaleSaveIsKnownAsOneAfterManyOtherFilesWereMade(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		editor := a.as(newEditor())
		editor.write("doc", "5")
		settle(a, b)
		b.write("doc", "6")
		settle(b, a)
		editor.write("doc.tmp", "mine")
		for range 1100 {
			a.write(".doc.swp", "")
			a.remove(".doc.swp")
		}
		editor.rename("doc.tmp", "doc")
		require.Equal(t, []string{"6", "mine"}, contents(requireSame(a, b)))
	})
}

func TestOwnTouchDoesNotMakeAnothersContentOwn(t *testing.T) {
	t.Parallel()
	mode := fs.FileMode(0o600)
	for name, touch := range map[string]func(a *member){
		"touched":  func(a *member) { require.NoError(a.t, a.setAttr("doc", files.Change{Mode: &mode})) },
		"and back": func(a *member) { a.rename("doc", "away"); time.Sleep(time.Minute); a.rename("away", "doc") },
	} {
		t.Run(name, func(t *testing.T) {
			afterEachMishap(t, func(t *testing.T, a, b *member, crash func(func()), save func(*member, string, string)) {
				editor := newEditor()
				a.as(editor).read("doc")
				a.disconnect()
				b.write("doc", "6")
				b.wait()
				touch(a)
				time.Sleep(time.Minute)
				crash(func() {})
				settle(a, b)
				save(a.as(editor), "doc", "mine")
				require.Equal(t, []string{"6", "mine"}, contents(requireSame(a, b)))
			})
		})
	}
}

func TestOnePersonsTouchesMakeNoConflict(t *testing.T) {
	afterEachMishap(t, func(t *testing.T, a, _ *member, crash func(func()), save func(*member, string, string)) {
		if strings.Contains(t.Name(), "index_and_records") {
			return // Then nothing says who wrote the content, or what was read.
		}
		editor := newEditor()
		for _, mode := range []fs.FileMode{0o600, 0o640} {
			a.as(editor).read("doc")
			require.NoError(t, a.setAttr("doc", files.Change{Mode: &mode}))
			a.wait()
		}
		crash(func() {})
		save(a.as(editor), "doc", "5")
		require.Equal(t, tree{"doc": "5"}, requireSame(a))
	})
}

// Here the touch is still in the stale index's queue, and is committed during the rebuild.
func TestATouchThatOutlivesARottenIndexDoesNotMakeAnothersContentOwn(t *testing.T) {
	for way, save := range map[string]func(*member, string, string){"in place": (*member).write, "by rename": (*member).replace} {
		t.Run(way, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b, editor, mode := s.join("a"), s.join("b"), newEditor(), fs.FileMode(0o600)
				a.write("doc", "4")
				settle(a, b)
				a.disconnect()
				a.as(editor).read("doc")
				b.write("doc", "6")
				b.wait()
				require.NoError(t, a.setAttr("doc", files.Change{Mode: &mode}))
				time.Sleep(time.Minute)
				good, err := a.fs.Lstat("index/main")
				require.NoError(t, err)
				a.mkdir("forgotten")
				time.Sleep(time.Minute)
				a.kill()
				for _, name := range []string{"index/main", "index/spare"} {
					_, err := a.disk.Damage(faultdisk.Damage{Rot: faultdisk.FlipBit, Name: name, Offset: good.Size() + 20})
					require.NoError(t, err)
				}
				witness, err := a.disk.Boot().OpenFile("index.witness", os.O_WRONLY, 0)
				require.NoError(t, err)
				require.NoError(t, witness.Truncate(4096)) // It has the last changes too, after its header.
				a.comeBack()
				require.Equal(t, []string{"doc=4", "doc=6", "doc=6"}, s.story(), "the touch was sent, and what followed it was lost")
				save(a.as(editor), "doc", "mine")
				require.Equal(t, []string{"6", "mine"}, contents(requireSame(a, b)))
			})
		})
	}
}

func TestViewsThatAFullDiskRefusedAreStoredSoonAfterItHasRoom(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := s.join("a"), s.join("b"), newEditor()
		b.write("doc", "5")
		settle(b, a)
		a.kill()
		require.NoError(t, a.outside.Destroy("."))
		a.disk.Fill(0)
		a.start()
		a.disk.Heal()
		a.as(editor).read("doc")
		a.as(editor).write("doc", "mine")
		time.Sleep(time.Second)
		a.kill()
		b.write("doc", "6")
		b.wait()
		a.comeBack()
		a.as(editor).replace("doc", "mine again")
		require.Equal(t, []string{"6", "mine again"}, contents(requireSame(a, b)))
	})
}

func TestRevisionsThatARebuildPassesDoNotOutdateTheSaveAfterThem(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := s.join("a"), s.join("b"), newEditor()
		time.Sleep(time.Minute)
		oldIndex, err := a.disk.Snapshot("index")
		require.NoError(t, err)
		b.write("doc", "4")
		b.wait()
		b.write("doc", "5")
		settle(b, a)
		a.as(editor).read("doc")
		a.disconnect()
		a.as(editor).write("doc", "6")
		request, err := a.NextCommit(t.Context())
		require.NoError(t, err)
		s.commit(a.name, request)
		a.kill()
		require.NoError(t, errors.Join(a.disk.Settle(), a.disk.Restore(oldIndex)))
		b.wait()
		touchDoc(b)
		b.wait()
		a.comeBack()
		a.as(editor).write("doc", "7")
		require.Equal(t, tree{"doc": "7"}, requireSame(a, b))
	})
}
