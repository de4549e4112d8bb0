package files_test

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

// changeUnrecorded has b make each kind of change while a's disk is unwell.
func changeUnrecorded(s *servers, sicken func(*faultdisk.Disk)) (a, b *member) {
	a, b = s.join("a"), s.join("b")
	b.mkdir("quiet")
	b.mkdir("busy")
	for _, name := range []string{"quiet/doc", "busy/same", "busy/edited", "busy/deleted", "busy/moved", "busy/touched"} {
		b.write(name, "old")
	}
	settle(b, a)
	_, err := a.Evict("shared/busy/edited", nil)
	require.NoError(s.t, err)
	time.Sleep(time.Minute)
	sicken(a.disk)
	b.write("busy/edited", "newer")
	b.remove("busy/deleted")
	b.rename("busy/moved", "busy/arrived")
	b.mkdir("busy/made")
	require.NoError(s.t, b.setAttr("busy/touched", files.Change{Mode: new(fs.FileMode(0o600))}))
	time.Sleep(5 * time.Second)
	return a, b
}

// answers maps the names that changeUnrecorded touches to what stat says of them. It leaves out those that give EIO.
func answers(a *member) map[string]string {
	found := map[string]string{}
	for _, name := range []string{"same", "edited", "deleted", "moved", "arrived", "made", "touched"} {
		if attr, err := a.stat("busy/" + name); !errors.Is(err, syscall.EIO) {
			found[name] = fmt.Sprint(attr.Mode, attr.Size, err)
		}
	}
	return found
}

func TestADiskThatCannotRecordChangesShowsNoneThatARestartWouldTakeBack(t *testing.T) {
	for illness, sicken := range map[string]func(*faultdisk.Disk){
		"full":          func(d *faultdisk.Disk) { d.Fill(0) },
		"failing":       func(d *faultdisk.Disk) { d.Fail(faultdisk.Failure{Calls: faultdisk.Changes}) },
		"will not sync": func(d *faultdisk.Disk) { d.Fail(faultdisk.Failure{Calls: faultdisk.Syncs}) },
	} {
		for end, stop := range map[string]func(*member){
			"stop": (*member).stop, "kill": (*member).kill, "power cut": func(a *member) { a.cutPower(faultdisk.LoseEverything) },
		} {
			t.Run(illness+", "+end, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := changeUnrecorded(s, sicken)
					shown := answers(a)
					require.Subset(t, slices.Collect(maps.Keys(shown)), []string{"same", "deleted", "moved"}, "what came once the disk had refused only waits")
					require.Equal(t, "old", a.read("quiet/doc"))
					require.Contains(t, fmt.Sprint(a.Status().Problems), "changes from other devices are waiting")
					stop(a)
					a.disk.Heal()
					a.start()
					for name, before := range shown {
						require.Contains(t, []string{before, answers(b)[name]}, answers(a)[name], name)
					}
					require.Len(t, answers(a), 7, "offline, every name works")
					a.write("busy/own", "work")
					a.connect()
					settle(a, b)
					require.Equal(t, b.tree(), a.tree())
					require.Empty(t, a.Status().Problems)
				})
			})
		}
	}
}

func TestChangesThatWaitedForTheDiskArriveOnceItWorks(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := changeUnrecorded(s, func(d *faultdisk.Disk) { d.Fill(0) })
		a.disk.Heal()
		time.Sleep(5 * time.Second)
		require.Equal(t, b.tree(), a.tree())
		require.Empty(t, a.Status().Problems)
	})
}

func TestAChangeIsNotSentBeforeTheDiskHasRecordedIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.disconnect()
		a.mkdir("recorded")
		time.Sleep(time.Minute)
		a.disk.Fill(0)
		a.connect()
		time.Sleep(5 * time.Second)
		a.mkdir("made")
		time.Sleep(5 * time.Second)
		require.Equal(t, []string{"recorded/"}, s.story())
		a.disk.Heal()
		time.Sleep(5 * time.Second)
		require.Equal(t, []string{"recorded/", "made/"}, s.story())
	})
}

func TestAFolderThatArrivesAtAFullDiskIsNotShown(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		time.Sleep(time.Minute)
		a.disk.Fill(0)
		a.SetFolders([]*wire.Grant{
			{Folder: &wire.Folder{Id: folderID, Name: "shared"}, Permission: wire.Permission_WRITE},
			{Folder: &wire.Folder{Id: folderID + 1, Name: "new"}, Permission: wire.Permission_WRITE},
		})
		require.ErrorIs(t, a.forgetting(a.Resolve("new")), syscall.EIO)
		require.NoError(t, a.forgetting(a.Resolve("shared")))
		a.disk.Heal()
		time.Sleep(5 * time.Second)
		require.NoError(t, a.forgetting(a.Resolve("new")))
	})
}

func TestAReadersUnsentSaveComesBackOnceTheDeviceHasCaughtUp(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("doc", "old")
		settle(b, a)
		a.disconnect()
		a.write("doc", "mine")
		a.permission = wire.Permission_READ
		a.connect()
		time.Sleep(time.Minute)
		a.disk.Fill(0)
		b.write("doc", "theirs")
		time.Sleep(5 * time.Second)
		a.kill()
		a.disk.Heal()
		a.comeBack()
		require.Equal(t, "mine", a.read("doc"))
	})
}

func TestADownloadIsNotTakenBackWhereverTheDiskFills(t *testing.T) {
	for _, under := range []string{"", "drafts"} {
		for skip := range 8 {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				b.write("doc", "old")
				settle(b, a)
				time.Sleep(time.Minute)
				a.disk.Fail(faultdisk.Failure{Calls: faultdisk.Writes | faultdisk.Creates, Under: under, Err: syscall.ENOSPC, Skip: skip})
				b.write("doc", "newer")
				time.Sleep(10 * time.Millisecond)
				shown, refusal := a.tryRead("doc")
				a.kill() // Nothing of it is synced yet.
				a.start()
				time.Sleep(2 * time.Second)
				a.cutPower(faultdisk.LoseEverything)
				a.start()
				if text, err := a.tryRead("doc"); !errors.Is(err, syscall.EIO) && !errors.Is(refusal, syscall.EIO) {
					require.Equal(t, shown, text, "%d writes under %q", skip, under)
				}
				a.disk.Heal()
				a.connect()
				require.Equal(t, tree{"doc": "newer"}, requireSame(a, b))
			})
		}
	}
}

func TestADownloadThatTheDiskWouldNotSyncIsKeptOnDemand(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("doc", "old")
		settle(b, a)
		time.Sleep(time.Minute)
		a.disk.Fail(faultdisk.Failure{Calls: faultdisk.Syncs, Under: "store"})
		b.write("doc", "newer")
		time.Sleep(time.Minute)
		require.Equal(t, "newer", a.read("doc"))
		a.cutPower(faultdisk.LoseEverything)
		a.disk.Heal()
		a.start()
		if text, err := a.tryRead("doc"); !errors.Is(err, syscall.EIO) {
			require.Equal(t, "newer", text)
		}
		a.connect()
		require.Equal(t, tree{"doc": "newer"}, requireSame(a, b))
	})
}

func TestAPowerCutShowsNothingOlderThanWasRead(t *testing.T) {
	for _, size := range []int{10, megabyte} {
		for _, name := range []string{"doc", "new"} {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b, want := s.join("a"), s.join("b"), noise(2, size)
				b.write("doc", noise(1, size))
				settle(b, a)
				time.Sleep(time.Minute)
				b.write(name, want)
				for text := ""; text != want; time.Sleep(time.Millisecond) {
					text, _ = a.tryRead(name)
				}
				a.cutPower(faultdisk.LoseEverything)
				a.start()
				require.True(t, a.read(name) == want, "%s of %d bytes", name, size)
			})
		}
	}
}
