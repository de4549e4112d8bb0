package files_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

// startEmpty leaves a device nothing but its identity.
func (m *member) startEmpty() {
	m.stop()
	m.disk = faultdisk.New(faultdisk.Memory(), 1)
	m.start()
}

// hearOfFolder is a Welcome that no list of files has followed yet.
func (m *member) hearOfFolder() {
	m.SetFolders([]*wire.Grant{{Folder: &wire.Folder{Id: folderID, Name: "shared"}, Permission: m.permission}})
}

func (m *member) tryListFolders() error {
	return m.ReadDir(files.Root, 0, false, func(files.DirEntry) bool { return true })
}

func emptiedDevice(s *servers) *member {
	a := s.join("A")
	a.write("notes", "first")
	a.wait()
	a.startEmpty()
	return a
}

func TestNoNameIsAbsentUntilTheServersHaveListedItsPlace(t *testing.T) {
	for name, hear := range map[string]func(*member){
		"nothing":             func(*member) {},
		"the list of folders": (*member).hearOfFolder,
		"some of the files":   func(m *member) { m.hearOfFolder(); m.beginSnapshotAndLoseTheServers() },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := emptiedDevice(s)
				hear(a)
				for range 2 {
					_, err := a.Resolve("shared/notes")
					require.ErrorIs(t, err, syscall.EIO)
					if name == "nothing" {
						require.ErrorIs(t, a.tryListFolders(), syscall.EIO)
					} else {
						require.ErrorIs(t, a.tryList("shared"), syscall.EIO)
						require.Contains(t, a.told()["shared"], "yet to list")
					}
					a.stop()
					a.start()
				}
				a.connect()
				require.Equal(t, "first", a.read("notes"))
				a.wait()
				require.Empty(t, a.Status().Problems)
			})
		})
	}
}

func TestALookupWaitsForAFoldersFirstListOfFiles(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := emptiedDevice(s)
		time.Sleep(time.Hour)
		a.hearOfFolder()
		found := make(chan error)
		go func() {
			_, err := a.Resolve("shared/notes")
			found <- err
		}()
		time.Sleep(100 * time.Millisecond)
		a.emptyPages = 5
		a.connect()
		require.NoError(t, <-found)
	})
}

func TestAFileOfTheFirstListKeepsItsNameOffline(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := emptiedDevice(s)
		a.hearOfFolder()
		require.NoError(t, a.snapshot(a.Core))
		for range 2 {
			_, err := a.tryRead("notes")
			require.ErrorIs(t, err, syscall.EIO)
			a.stop()
			a.start()
		}
		a.write("new", "made offline")
		a.connect()
		a.wait()
		require.Equal(t, []string{"notes=first", "new=made offline"}, s.story())
		require.Equal(t, "first", a.readPlain("files/shared/notes"))
	})
}

func TestAMemberOfNoFolderKnowsThatOffline(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := emptiedDevice(s)
		a.SetFolders(nil)
		a.stop()
		a.start()
		require.NoError(t, a.tryListFolders())
		_, err := a.Resolve("shared")
		require.ErrorIs(t, err, syscall.ENOENT)
	})
}

func TestAFolderThatIsTakenAwayBeforeItsFirstListCanBeListedOffline(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := emptiedDevice(s)
		a.hearOfFolder()
		a.SetFolders(nil)
		a.stop()
		a.start()
		require.NoError(t, a.tryList("shared"))
	})
}

func TestAFileKeepsItsNameWhenACrashTakesItsOnlyDownload(t *testing.T) {
	for name, c := range map[string]struct{ isReplaced, isFull bool }{
		"offline":                        {},
		"offline, with a later revision": {isReplaced: true},
		"on a full disk":                 {isFull: true},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := emptiedDevice(s), s.join("B")
				want := noise(1, megabyte)
				b.write("doc", want)
				b.wait()
				s.terse, a.beforeFetch = true, func(wire.Hash) { time.Sleep(time.Second) }
				a.connect()
				time.Sleep(time.Second + 15*time.Millisecond) // The download has ended, and no round has followed.
				if c.isReplaced {
					want = noise(2, megabyte)
					b.write("doc", want)
					time.Sleep(10 * time.Millisecond)
				}
				_, err := a.Resolve("shared/doc")
				require.NoError(t, err)
				a.loseStore()
				if c.isFull {
					a.disk.Fail(faultdisk.Failure{Calls: faultdisk.Writes | faultdisk.Creates, Err: syscall.ENOSPC})
				}
				for range 2 {
					if a.start(); c.isFull {
						a.connect()
					}
					time.Sleep(10 * time.Second)
					if got, err := a.tryRead("doc"); err != nil {
						require.ErrorIs(t, err, syscall.EIO)
					} else {
						require.Equal(t, briefly(want), briefly(got))
					}
					a.stop()
				}
				a.disk.Heal()
				a.start()
				a.connect()
				a.wait()
				a.disconnect()
				require.Equal(t, briefly(want), briefly(a.read("doc")))
				require.Equal(t, briefly(want), briefly(a.readPlain("files/shared/doc")))
			})
		})
	}
}
