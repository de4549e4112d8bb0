package files_test

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/disk"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

func (m *member) loseIndex() {
	m.stop()
	require.NoError(m.t, m.disk.Destroy("index"))
}

func (m *member) comeBack() {
	m.start()
	m.fetched.Store(0)
	m.connect()
	m.wait()
}

func (m *member) flipBit(name string, offset int64) {
	require.NoError(m.t, m.disk.Settle())
	_, err := m.disk.Damage(faultdisk.Damage{Rot: faultdisk.FlipByte, Name: "files/" + m.full(name), Offset: offset})
	require.NoError(m.t, err)
}

func TestARebuildKeepsIgnoredFilesAndSendsNothing(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("A")
		a.write(".vouchignore", "build/\n")
		a.mkdir("build")
		a.write("build/output", "hours of compiling")
		a.write("empty", "")
		a.write("twin 1", "the same")
		a.write("twin 2", "the same")
		require.NoError(t, a.trySymlink("empty", "link"))
		a.wait()
		before, revisions := a.tree(), len(s.revisions())

		a.loseIndex()
		a.comeBack()
		time.Sleep(time.Minute)
		require.Equal(t, before, a.tree())
		require.Equal(t, before, a.plainTree())
		require.Len(t, s.revisions(), revisions)
		require.Zero(t, a.fetched.Load())
		require.Empty(t, a.Status().Problems)
		requireNoLeftovers(a)
	})
}

func TestARebuildFetchesOnlyTheRottenBlock(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, text := s.join("A"), noise(1, 3*wire.BlockSize)
		a.write("big", text)
		a.wait()
		a.flipBit("big", wire.BlockSize+5)
		a.loseIndex()
		a.comeBack()
		require.True(t, text == a.readPlain("files/"+a.full("big")))
		require.EqualValues(t, wire.BlockSize, a.fetched.Load())
		require.Equal(t, 1, a.Status().Quarantined)
	})
}

func TestASaveThatTheIndexForgotIsKeptOnce(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("A")
		a.write("notes", "sent")
		a.wait()
		a.disconnect()
		a.write("notes", "never sent")
		a.loseIndex()
		a.comeBack()
		require.Equal(t, "sent", a.read("notes"))
		require.Equal(t, 1, a.Status().Quarantined)
		require.Contains(t, a.Status().Problems[0].Message, "lost")
	})
}

func TestTheBackgroundScrubFindsColdRotAndStrays(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("A")
		a.write("cold", "nobody reads this")
		a.wait()
		a.flipBit("cold", 3)
		stray := "files/" + a.full("stray")
		file, err := a.fs.OpenFile(stray, os.O_WRONLY|os.O_CREATE, 0o644)
		require.NoError(t, err)
		require.NoError(t, file.Close())

		time.Sleep(time.Hour)
		require.Equal(t, "nobody reads this", a.readPlain("files/"+a.full("cold")))
		_, err = a.fs.Lstat(stray)
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.Equal(t, 2, a.Status().Quarantined)
	})
}

func TestAScrubOfflineReportsWhatItCannotRepair(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("A")
		a.write("cold", "nobody reads this")
		a.wait()
		a.flipBit("cold", 3)
		a.disconnect()
		report, err := a.Scrub(t.Context(), nil)
		require.NoError(t, err)
		require.Len(t, report.Damaged, 1)
		a.connect()
		a.wait()
		require.Equal(t, "nobody reads this", a.readPlain("files/"+a.full("cold")))
	})
}

func TestASaveCutFromTheEndOfTheIndexIsKeptUnlessItWasSent(t *testing.T) {
	for sent, quarantined := range map[bool]int{false: 1, true: 0} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("A")
			a.write("notes", "first")
			a.wait()
			time.Sleep(time.Minute)
			if !sent {
				a.disconnect()
			}
			synced, err := a.fs.Lstat("index/main")
			require.NoError(t, err)
			a.write("notes", "second")
			time.Sleep(time.Millisecond)
			a.kill()
			_, err = a.disk.Damage(faultdisk.Damage{Rot: faultdisk.FlipBit, Name: "index/main", Offset: synced.Size() + 20})
			require.NoError(t, err)

			a.start()
			a.stop() // A restart before the servers can be asked must not forget it.
			a.comeBack()
			require.Equal(t, map[bool]string{false: "first", true: "second"}[sent], a.read("notes"))
			require.Equal(t, quarantined, a.Status().Quarantined)
		})
	}
}

func TestARebuildPartsFilesThatSharedTheirBytes(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, text := s.join("A"), noise(1, megabyte)
		a.write("one", text)
		require.NoError(t, a.tryLink("one", "two"))
		a.wait()
		a.loseIndex()
		a.comeBack()
		a.open("one", os.O_WRONLY).write("edit").close()
		a.wait()
		require.True(t, text == a.read("two"))
		require.Zero(t, a.fetched.Load())
		require.Equal(t, a.tree(), a.plainTree())
	})
}

func TestOpeningAFileNoticesWhatWasDoneToItsPlainCopy(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, names := s.join("A"), []string{"deleted", "replaced", "extended"}
		for _, name := range names {
			a.write(name, "good")
		}
		a.wait()
		for _, name := range names[:2] {
			require.NoError(t, a.fs.Remove("files/"+a.full(name)))
		}
		for _, name := range names[1:] {
			file, err := a.fs.OpenFile("files/"+a.full(name), os.O_WRONLY|os.O_CREATE, 0o644)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("foreign"), 4)
			require.NoError(t, err)
		}
		for _, name := range names {
			require.Equal(t, "good", a.read(name))
		}
		a.wait()
		require.Equal(t, a.tree(), a.plainTree())
		require.Equal(t, 2, a.Status().Quarantined)
	})
}

func TestAPowerCutDoesNotBringBackAMoveThatBecameASave(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("A")
		a.write("notes", "first")
		a.wait()
		a.rename("notes", "notes.old")
		time.Sleep(200 * time.Millisecond) // The move alone becomes durable.
		a.write("notes", "second")
		time.Sleep(10 * time.Millisecond) // It is sent, even behind another commit, but not yet synced.
		require.Contains(t, s.story(), "notes=second")
		a.cutPower(faultdisk.LoseEverything)
		a.comeBack()
		require.Equal(t, tree{"notes": "second", "notes.old": "first"}, a.tree())
	})
}

func TestAnEditorCannotOpenWhatAStaleIndexShows(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("A")
		first := noise(1, megabyte)
		a.write("notes", first)
		a.wait()
		time.Sleep(time.Minute)
		backup, err := a.disk.Snapshot("index")
		require.NoError(t, err)
		a.open("notes", os.O_WRONLY).write("second").close() // In place, so that the stale index still opens it.
		a.wait()
		a.stop()
		require.NoError(t, a.disk.Restore(backup))

		a.start()
		_, err = a.tryOpen("notes", os.O_RDONLY)
		require.ErrorIs(t, err, syscall.EIO)
		a.connect()
		require.Equal(t, briefly("second"+first[6:]), briefly(a.read("notes")))
	})
}

func TestAClientStartsOnADiskThatIsEmptyAndFull(t *testing.T) {
	for _, lost := range [][]string{{"."}, {"index", "files", "store", "drafts"}, {"store"}, {"drafts"}} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("A")
			a.write("notes", "first")
			a.wait()
			a.stop()
			for _, name := range lost {
				require.NoError(t, a.disk.Destroy(name))
			}
			a.disk.Fill(0)
			a.start()
			a.connect()
			time.Sleep(time.Minute)
			require.Contains(t, fmt.Sprint(a.Status().Problems), "no space left", "without %v", lost)

			a.disk.Heal()
			a.wait()
			a.write("more", "second")
			require.Equal(t, tree{"notes": "first", "more": "second"}, a.tree(), "without %v", lost)
			a.wait()
			require.Len(t, s.revisions(), 2)
			require.Zero(t, a.Status().Quarantined)
		})
	}
}

func TestAPowerCutAfterADownloadLeavesTheNameInPlace(t *testing.T) {
	for name, change := range map[string]func(b *member){
		"a new revision": func(b *member) { b.write("doc", "second") },
		"another file": func(b *member) {
			b.disconnect()
			b.remove("doc")
			time.Sleep(time.Second)
			b.write("doc", "second")
			b.connect()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("A"), s.join("B")
				b.write("doc", "first")
				settle(b, a)
				time.Sleep(time.Minute)
				change(b)
				for attr, _ := a.stat("doc"); int(attr.Size) != len("second"); attr, _ = a.stat("doc") { // An open would sync it.
					time.Sleep(time.Millisecond)
				}
				time.Sleep(time.Millisecond)
				require.Zero(t, a.Status().DownloadBytes)
				require.NoError(t, a.SyncDir(files.Root)) // The index reaches the disk, and the download does not.
				a.cutPower(faultdisk.LoseEverything)
				a.start()
				require.Equal(t, "first", a.read("doc"))
				a.connect()
				require.Equal(t, tree{"doc": "second"}, requireSame(a, b))
				require.Empty(t, a.Status().Problems)
			})
		})
	}
}

func TestADirectoryThatMovesDuringARebuildLeavesNoLinkBehind(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("A"), s.join("B")
		a.mkdir("d")
		a.write("d/file", "first")
		settle(a, b)
		a.loseIndex()
		hashing, finish := context.WithCancel(t.Context())
		defer finish()
		require.NoError(t, a.disk.Destroy("store"))
		a.startWith(slowBodies{a.disk.Boot(), hashing}, a)
		a.connect()
		time.Sleep(time.Second)
		b.rename("d", "moved")
		b.mkdir("d")
		time.Sleep(time.Second)
		finish()
		require.Equal(t, tree{"d": "/", "moved": "/", "moved/file": "first"}, requireSame(a, b))
	})
}

// listHook runs a func before a directory is first listed.
type listHook struct {
	disk.FS
	name   string
	before func()
}

func (d listHook) List(name string) ([]disk.Entry, error) {
	if name == d.name {
		d.before()
	}
	return d.FS.List(name)
}

func TestADirectoryMadeDuringTheSurveyInheritsNoOldLinks(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.mkdir("d")
		b.write("d/kept", "kept")
		settle(b, a)
		time.Sleep(time.Minute)
		backup, err := a.disk.Snapshot("index")
		require.NoError(t, err)
		b.write("other", "forgotten")
		settle(b, a)
		require.NoError(t, a.disk.Restore(backup))
		a.stop()
		b.rename("d", "e")
		b.wait()
		reuse := sync.OnceFunc(func() {
			b.mkdir("d")
			time.Sleep(time.Second)
		})
		a.wrap = func(fsys disk.FS) disk.FS { return listHook{fsys, "files/shared/d", reuse} }
		a.comeBack()
		time.Sleep(time.Minute)
		require.Equal(t, tree{"d": "/", "e": "/", "e/kept": "kept", "other": "forgotten"}, requireSame(a, b))
		a.requireNothingSetAside()
	})
}
