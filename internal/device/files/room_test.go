package files_test

import (
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/quarantine"
	"vouch/internal/disk"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

// rigged is a disk that says how much it has free, and tells of each read of a body.
type rigged struct {
	disk.FS
	free   *atomic.Uint64
	onRead *atomic.Pointer[func()]
}

func (r rigged) Space() (disk.Space, error) {
	return disk.Space{Total: 200 * megabyte, Free: r.free.Load()}, nil
}

func (r rigged) OpenFile(name string, flag int, perm fs.FileMode) (disk.File, error) {
	file, err := r.FS.OpenFile(name, flag, perm)
	if err == nil && strings.HasPrefix(name, "store/") {
		file = riggedFile{file, r.onRead}
	}
	return file, err
}

type riggedFile struct {
	disk.File
	onRead *atomic.Pointer[func()]
}

func (f riggedFile) ReadAt(p []byte, offset int64) (int, error) {
	if do := f.onRead.Swap(nil); do != nil {
		(*do)()
	}
	return f.File.ReadAt(p, offset)
}

func (m *member) rig() rigged {
	r := rigged{free: new(atomic.Uint64), onRead: new(atomic.Pointer[func()])}
	r.free.Store(150 * megabyte)
	m.stop()
	m.wrap = func(fsys disk.FS) disk.FS { return rigged{fsys, r.free, r.onRead} }
	m.start()
	m.connect()
	return r
}

func TestADamagedFileMayBeDeletedWhileItIsSealed(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		r := a.rig()
		a.open("doc", overwrite).write(noise(1, megabyte)).die()
		time.Sleep(time.Minute)
		for _, body := range a.bodies() {
			file, err := a.fs.OpenFile("store/"+body.Name(), os.O_RDWR, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("rot"), 5000)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		r.onRead.Store(new(func() {
			_ = a.in("doc", func(directory files.Node, name string) error { return a.Unlink(a.pid(), directory, name) })
		}))
		require.Error(t, a.Accept("shared/doc"))
		require.Empty(t, requireSame(a))
		require.Zero(t, a.bodyBytes())
		require.NoError(t, a.Audit())
	})
}

func TestARevisionThatDoesNotFitIsNotFetchedUntilItDoes(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		r := a.rig()
		b.write("scene", noise(1, 5*wire.BlockSize))
		settle(b, a)
		r.free.Store(4*wire.BlockSize + megabyte) // Enough for the changed blocks, but not for the whole copy that is made.
		fetched := a.fetched.Load()
		b.open("scene", os.O_WRONLY).write(noise(2, 3*wire.BlockSize)).close()
		time.Sleep(time.Minute)
		require.Equal(t, fetched, a.fetched.Load())
		require.Contains(t, a.Status().Problems[0].Message, "not enough disk space")
		r.free.Store(150 * megabyte)
		requireSame(a, b)
	})
}

func TestHolesNeedNoRoom(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.rig().free.Store(20 * megabyte)
		b.open("image", overwrite).write("head").seek(8 * wire.BlockSize).write("tail").close()
		settle(b, a)
		require.True(t, a.isWhole("image"))
	})
}

func TestWhatIsKeptFollowsAMove(t *testing.T) {
	for _, byColleague := range []bool{false, true} {
		for from, to := range map[string]string{"away/doc": "pinned/doc", "away/sub": "pinned/sub", "away/sub/deep": "deep"} {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				for _, directory := range []string{"away", "away/sub", "pinned"} {
					b.mkdir(directory)
				}
				b.write("away/doc", noise(1, megabyte))
				b.write("away/sub/deep", noise(2, megabyte))
				settle(b, a)
				_, err := a.Evict(a.full("away"), nil)
				require.NoError(t, err)
				require.NoError(t, a.Pin(t.Context(), a.full("pinned"), nil))
				map[bool]*member{false: a, true: b}[byColleague].rename(from, to)
				settle(b, a)
				usage, err := a.Usage(a.full(to))
				require.NoError(t, err)
				require.EqualValues(t, megabyte, usage.Stored, to)
			})
		}
	}
}

func TestAnEvictionThatFailedHasNoLaterEffect(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("plan", noise(1, megabyte))
		settle(b, a)
		a.disconnect()
		_, err := a.Evict(a.full("plan"), nil)
		require.Error(t, err)
		a.connect()
		b.write("plan", noise(2, megabyte))
		settle(b, a)
		require.True(t, a.isWhole("plan"))
	})
}

func TestAFileThatOnceHadASecondNameIsEvicted(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("first", noise(1, megabyte))
		require.NoError(t, a.tryLink("first", "pack"))
		a.wait()
		freed, err := a.Evict(a.full("pack"), nil)
		require.NoError(t, err)
		require.Zero(t, freed)
		a.remove("first")
		a.wait()
		freed, err = a.Evict(a.full("pack"), nil)
		require.NoError(t, err)
		require.EqualValues(t, megabyte, freed)
		require.True(t, a.read("pack") == noise(1, megabyte))
		require.NoError(t, a.Audit())
	})
}

func TestALockFetchesAFileOnDemand(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("art", noise(1, megabyte))
		a.wait()
		_, err := a.Evict(a.full("art"), nil)
		require.NoError(t, err)
		head := s.revisions()[0]
		require.NoError(t, a.AwaitHead(t.Context(), &wire.AwaitRequest{Folder: folderID, File: head.File, Seq: head.Seq}, true))
		a.disconnect()
		require.True(t, a.read("art") == noise(1, megabyte))
	})
}

func TestAFileThatAColleagueRenamedOverAnotherIsHereOffline(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("final", noise(1, 2*megabyte))
		b.write("v2", noise(2, 2*megabyte))
		settle(b, a)
		time.Sleep(time.Minute)
		a.beforeFetch = func(wire.Hash) {
			for a.online.Load() {
				time.Sleep(time.Second)
			}
		}
		for i, name := range []string{"w", "x", "y", "z"} {
			b.write(name, noise(byte(3+i), 2*megabyte))
		}
		b.rename("v2", "final")
		b.wait()
		time.Sleep(time.Second)
		a.disconnect()
		time.Sleep(time.Minute)
		require.True(t, slices.Equal([]string{noise(2, 2*megabyte)}, contents(a.tree())))
	})
}

func TestAFileThatWasOpenedBetweenTwoRevisionsIsHereOffline(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		first, second := noise(1, 2*megabyte), noise(2, 2*megabyte)
		a.beforeFetch = func(hash wire.Hash) {
			for time.Sleep(5 * time.Second); hash != wire.Sum([]byte(first)) && a.online.Load(); {
				time.Sleep(time.Second)
			}
		}
		b.write("doc", first)
		time.Sleep(time.Second)
		time.AfterFunc(time.Second, func() { b.write("doc", second) })
		require.True(t, a.read("doc") == first)
		a.disconnect()
		time.Sleep(time.Minute)
		require.True(t, a.read("doc") == first)
	})
}

func TestChangesAreRefusedWhileTheIndexCannotBeWritten(t *testing.T) {
	for errno, ofDeletion := range map[syscall.Errno]syscall.Errno{syscall.EIO: syscall.EIO, syscall.ENOSPC: 0} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.disk.Fail(faultdisk.Failure{Calls: faultdisk.Writes | faultdisk.Creates, Err: errno})
			a.mkdir("first")
			time.Sleep(time.Minute)
			require.Equal(t, []syscall.Errno{errno, ofDeletion}, []syscall.Errno{a.Refusal(false), a.Refusal(true)})
			a.disk.Heal()
			require.Zero(t, a.Refusal(false), "before the next round")
			time.Sleep(time.Minute)
			require.Zero(t, a.Refusal(false))
		})
	}
}

func TestWorkThatARestoreLostIsKeptWithoutRoomForACopy(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		var r rigged
		a, b := restoredWithout(s, 3, func(step string, b *member) {
			if step == "monday" {
				r = b.rig()
			}
		})
		time.Sleep(time.Minute)
		inodeOf := func(name string) uint64 {
			info, err := b.fs.Lstat(strings.TrimPrefix(name, b.fs.Path("")+"/"))
			require.NoError(t, err)
			inode, _ := content.StatOf(info)
			return inode
		}
		large := inodeOf("files/shared/large")
		r.free.Store(2 * wire.BlockSize)
		b.connect()
		time.Sleep(time.Minute)
		require.Equal(t, brief(lostWork), brief(b.keptAside()))
		items, err := b.Quarantine().List()
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(items, func(item quarantine.Item) bool { return inodeOf(item.File) == large }), "it was copied")
		r.free.Store(150 * megabyte)
		requireSame(a, b)
		require.Equal(t, brief(lostWork), brief(b.keptAside()))
		require.NoError(t, b.Audit())
	})
}

func TestAnIndexFromABackupIsFoundOutThoughTheDiskWasFull(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("doc", "old")
		settle(b, a)
		_, err := a.Evict(a.full("doc"), nil)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		backup, err := a.disk.Snapshot("index")
		require.NoError(t, err)
		b.write("doc", "new")
		for s.revisions()[0].Seq == s.revisions()[len(s.revisions())-1].Seq {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(5 * time.Millisecond) // It has arrived, and no round has synced that.
		a.disk.Fill(0)
		require.Equal(t, "new", a.read("doc"))
		time.Sleep(time.Minute)
		a.kill()
		require.NoError(t, a.disk.Restore(backup))
		a.start()
		a.online.Store(true) // The servers give blocks, and no news.
		text, _ := a.tryRead("doc")
		a.online.Store(false)
		require.NotEqual(t, "old", text)
	})
}

func TestLostWorkWithTwoNamesKeepsNoCrowdedDeviceFromItsSnapshot(t *testing.T) {
	for _, keepsLink := range []bool{true, false} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b, gone := s.join("a"), s.join("b"), s.join("gone")
			r, lost := b.rig(), noise(1, 3*wire.BlockSize)
			settle(a, b)
			a.disconnect()
			restore := s.backUp()
			gone.write("large", lost)
			settle(gone, b)
			gone.disconnect()
			require.NoError(t, b.tryLink("large", "link"))
			b.wait()
			time.Sleep(time.Minute)
			b.disconnect()
			restore()
			a.connect()
			a.write("note", "wednesday")
			r.free.Store(2 * wire.BlockSize)
			b.connect()
			time.Sleep(time.Minute)
			require.Equal(t, []string{"link", "note"}, slices.Sorted(slices.Values(b.names(""))))
			if keepsLink {
				b.stop()
				b.start()
				b.connect()
				b.open("link", os.O_WRONLY).write("edited").close()
				time.Sleep(time.Minute)
			} else {
				b.remove("link")
				b.wait()
			}
			r.free.Store(150 * megabyte)
			time.Sleep(2 * time.Minute)
			requireSame(a, b)
			require.Equal(t, brief(tree{"large": lost}), brief(b.keptAside()))
			require.NoError(t, b.Audit())
		})
	}
}
