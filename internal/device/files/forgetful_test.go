package files_test

import (
	"errors"
	"io/fs"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

func TestACrashOnAFullDiskShowsNothingOlderThanBefore(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("doc", "old")
		b.write("deleted", "old")
		settle(b, a)
		_, err := a.Evict("shared", nil)
		require.NoError(t, err)
		a.disk.Fill(0)
		b.write("doc", "newer")
		b.write("created", "newer")
		b.remove("deleted")
		time.Sleep(time.Minute)
		sizes := func() map[string]int64 {
			found := map[string]int64{}
			for _, entry := range a.list("") {
				found[entry.Name] = entry.Attr.Size
			}
			return found
		}
		shown := map[string]int64{"doc": 5, "created": 5}
		require.Equal(t, shown, sizes())
		a.kill()
		a.disk.Heal()
		a.start()
		time.Sleep(time.Second) // This start does not catch up, so the next must know as much.
		a.kill()
		a.start()
		connected := make(chan struct{})
		time.AfterFunc(time.Second, func() { a.connect(); close(connected) })
		defer func() { <-connected }()
		require.Equal(t, shown, sizes())
	})
}

func TestWhatAFullDiskShowedIsShownAgainThoughItCannotBeStored(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("doc", "old")
		settle(b, a)
		time.Sleep(time.Minute)
		a.disk.Fill(0)
		_, _ = a.Evict("shared/doc", nil) // The disk records none of this.
		b.write("doc", "newer")
		time.Sleep(time.Minute)
		size := func() int64 {
			attr, err := a.stat("doc")
			require.NoError(t, err)
			return attr.Size
		}
		require.EqualValues(t, len("newer"), size())
		a.kill()
		a.start()
		a.connect()
		require.EqualValues(t, len("newer"), size())
		a.disk.Heal()
		require.Equal(t, tree{"doc": "newer"}, requireSame(a, b))
	})
}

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

func requireOnlyChangesFail(a *member) {
	a.t.Helper()
	for _, name := range []string{"edited", "deleted", "moved", "arrived", "made", "touched"} {
		_, err := a.stat("busy/" + name)
		require.ErrorIs(a.t, err, syscall.EIO, name)
	}
	require.ErrorIs(a.t, a.tryList("shared/busy"), syscall.EIO)
	require.Equal(a.t, "old", a.read("busy/same"))
	require.Equal(a.t, "old", a.read("quiet/doc"))
	require.Len(a.t, a.list("quiet"), 1)
}

func TestOfflineWhatAFullDiskShowedFailsAndTheRestWorks(t *testing.T) {
	for name, stop := range map[string]func(*member){
		"stop": (*member).stop, "kill": (*member).kill, "power cut": func(a *member) { a.cutPower(faultdisk.LoseEverything) },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := changeUnrecorded(s, func(d *faultdisk.Disk) { d.Fill(0) })
				require.Len(t, a.list("busy"), 5)
				for _, heal := range []bool{false, true, true} {
					if stop(a); heal {
						a.disk.Heal()
					}
					a.start()
					requireOnlyChangesFail(a)
				}
				a.write("busy/own", "work")
				a.connect()
				settle(a, b)
				require.Equal(t, b.tree(), a.tree())
				time.Sleep(time.Second)
				stop(a)
				a.start()
				require.Len(t, a.list("busy"), 6)
				require.Empty(t, a.Status().Problems)
			})
		})
	}
}

func TestADiskThatCanNoteNothingShowsNoChange(t *testing.T) {
	for _, calls := range []faultdisk.Call{faultdisk.Changes, faultdisk.Syncs} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := changeUnrecorded(s, func(d *faultdisk.Disk) { d.Fail(faultdisk.Failure{Calls: calls}) })
			requireOnlyChangesFail(a)
			a.disk.Heal()
			settle(a, b)
			require.Equal(t, b.tree(), a.tree())
		})
	}
}

func TestAChangeThatWasSentFromAFullDiskIsNotTakenBack(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.mkdir("first") // The first commit needs a sync.
		time.Sleep(time.Minute)
		a.disk.Fill(0)
		a.mkdir("made")
		a.rename("first", "moved")
		time.Sleep(5 * time.Second)
		require.Equal(t, []string{"first/", "made/", "moved/"}, s.story())
		a.kill()
		a.start()
		for _, name := range []string{"first", "made", "moved"} {
			_, err := a.stat(name)
			require.ErrorIs(t, err, syscall.EIO, name)
		}
	})
}

func TestAFolderThatArrivedAtAFullDiskIsNotCalledAbsent(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		time.Sleep(time.Minute)
		a.disk.Fill(0)
		a.SetFolders([]*wire.Grant{
			{Folder: &wire.Folder{Id: folderID, Name: "shared"}, Permission: wire.Permission_WRITE},
			{Folder: &wire.Folder{Id: folderID + 1, Name: "new"}, Permission: wire.Permission_WRITE},
		})
		require.NoError(t, a.forgetting(a.Resolve("new")))
		a.kill()
		a.start()
		require.ErrorIs(t, a.forgetting(a.Resolve("new")), syscall.EIO)
		require.NoError(t, a.forgetting(a.Resolve("shared")))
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
		for i := range 1500 { // Enough for the note to take in every name.
			b.mkdir(strconv.Itoa(i))
		}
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
				shown := a.read("doc")
				a.kill() // Nothing of it is synced yet.
				a.start()
				time.Sleep(2 * time.Second)
				a.cutPower(faultdisk.LoseEverything)
				a.start()
				if text, err := a.tryRead("doc"); !errors.Is(err, syscall.EIO) {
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
