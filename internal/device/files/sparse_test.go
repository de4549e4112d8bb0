package files_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/files/watch"
	"vouch/internal/device/sync/listing"
	"vouch/internal/device/sync/locks"
	"vouch/internal/meta/folder"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

// asker is how a member's questions about names are answered.
type asker struct {
	asked, names atomic.Int64
	pageLimit    uint32
	meanwhile    atomic.Pointer[func()] // Runs once, while an answer travels.
}

var sparseSeeds = flag.Int("sparse-seeds", 12, "how many stories of a sparse folder to play")

var askers sync.Map // By member.

func (m *member) asker() *asker {
	found, _ := askers.LoadOrStore(m, new(asker))
	return found.(*asker)
}

func (m *member) Past(_ context.Context, request *wire.PastRequest) (*wire.PastReply, error) {
	if !m.travel() && !m.paging.Load() {
		return nil, errOffline
	}
	a := m.asker()
	if request = request.CloneVT(); a.pageLimit > 0 {
		request.Limit = a.pageLimit
	}
	reply, err := folder.Past(m.servers.meta.View(), request)
	a.asked.Add(1)
	a.names.Add(int64(len(reply.GetRevisions())))
	if meanwhile := a.meanwhile.Swap(nil); meanwhile != nil {
		(*meanwhile)()
	}
	if !m.travel() && !m.paging.Load() {
		return nil, errOffline
	}
	return reply, err
}

const hugeFolder = listing.WholeFiles + 1

// joinAsIf joins a folder that is said to have so many files, and whose directories come three names to a page.
func (s *servers) joinAsIf(name string, size uint64) *member {
	m := &member{t: s.t, servers: s, name: name, enrolledNs: time.Now().UnixNano(), permission: wire.Permission_WRITE}
	m.disk, m.outside, m.lasting = faultdisk.New(faultdisk.Memory(), 1), faultdisk.New(faultdisk.Memory(), 1), faultdisk.New(faultdisk.Memory(), 1)
	m.asker().pageLimit = 3
	m.start()
	s.t.Cleanup(func() { m.stop(); askers.Delete(m) })
	m.listAsIf(size)
	m.connect()
	m.wait()
	return m
}

// listAsIf gives a member that knows no names its first snapshot.
func (m *member) listAsIf(size uint64) {
	s := m.servers
	m.SetFolders([]*wire.Grant{{Folder: &wire.Folder{Id: folderID, Name: "shared"}, Permission: m.permission, Restored: s.restored}})
	m.paging.Store(true)
	require.NoError(s.t, m.LearnSnapshot(folderID, func(page []byte) (*wire.SnapshotReply, error) {
		reply, err := folder.Snapshot(s.meta.View(), &wire.SnapshotRequest{Folder: folderID, Page: page})
		reply.Files = size
		return reply, err
	}))
	m.paging.Store(false)
}

// studio makes ten shots of ten frames.
func (s *servers) studio() *member {
	a := s.join("a")
	a.mkdir("shots")
	for shot := range 10 {
		a.mkdir(fmt.Sprint("shots/", shot))
		for frame := range 10 {
			a.write(fmt.Sprint("shots/", shot, "/", frame), fmt.Sprint("frame ", shot, "", frame))
		}
	}
	a.wait()
	return a
}

func (m *member) requireError(name string, want error) {
	m.t.Helper()
	_, err := m.stat(name)
	require.ErrorIs(m.t, err, want, name)
}

func TestAHugeFolderCostsTheNamesThatAreUsed(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.studio(), s.joinAsIf("b", hugeFolder)
		require.Equal(t, "frame 77", b.read("shots/7/7"))
		b.requireError("shots/7/none", syscall.ENOENT)
		require.Less(t, b.asker().names.Load(), int64(10))
		b.wait()
		require.EqualValues(t, len("frame 77"), b.fetched.Load())

		for shot := range 6 {
			a.write(fmt.Sprint("shots/", shot, "/new"), "unheard")
		}
		settle(a, b)
		require.Less(t, len(b.plainTree()), 12)
		require.Equal(t, a.tree(), b.tree())
	})
}

func TestANameThatWasNeverAskedForIsNotCalledAbsent(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		s.studio()
		b := s.joinAsIf("b", hugeFolder)
		require.Len(t, b.list("shots/1"), 10)
		b.read("shots/7/7")
		b.wait()
		b.stop()
		b.start()
		time.Sleep(time.Minute)

		require.Equal(t, "frame 77", b.read("shots/7/7"))
		b.requireError("shots/1/none", syscall.ENOENT)
		b.write("shots/1/offline", "work")
		for _, name := range []string{"shots/7/8", "shots/8", "shots/0/0"} {
			b.requireError(name, syscall.EIO)
		}
		require.ErrorIs(t, b.tryList("shared/shots/7"), syscall.EIO)
		require.ErrorIs(t, b.tryRemoveAll("shots/0"), syscall.EIO)

		b.connect()
		require.ErrorIs(t, b.in("shots/0", func(directory files.Node, base string) error { return b.Rmdir(b.pid(), directory, base) }), syscall.ENOTEMPTY)
		require.Equal(t, "frame 78", b.read("shots/7/8"))
	})
}

func TestWhatChangesWhileNamesTravelIsNotUndoneByThem(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.studio(), s.joinAsIf("b", hugeFolder)
		b.list("shots")
		b.asker().meanwhile.Store(new(func() {
			a.write("shots/3/0", "newer")
			a.remove("shots/3/1")
			a.rename("shots/3/2", "shots/4/moved")
			a.write("shots/3/00", "new")
			a.write("marker", "done")
			a.wait()
			time.Sleep(time.Second)
		}))
		require.Equal(t, "newer", b.read("shots/3/0"))
		b.requireError("shots/3/1", syscall.ENOENT)
		b.requireError("shots/3/2", syscall.ENOENT)
		require.Equal(t, a.tree(), b.tree())
	})
}

func TestAKnownFileIsFollowedIntoUnknownDirectories(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.studio()
		a.mkdir("shots/9/deep")
		a.write("shots/9/.vouchignore", "*.secret\n")
		a.wait()
		b := s.joinAsIf("b", hugeFolder)
		b.read("shots/1/0")
		require.NoError(t, b.Pin(t.Context(), "shared/shots/1", nil))
		a.rename("shots/1", "shots/9/deep/1")
		settle(a, b)

		b.disconnect()
		require.Equal(t, "frame 19", b.read("shots/9/deep/1/9"))
		b.write("shots/9/deep/1/key.secret", "stays here")
		b.connect()
		settle(a, b)
		a.requireError("shots/9/deep/1/key.secret", syscall.ENOENT)
	})
}

func TestRulesComeWithADirectorysFirstName(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.studio()
		for _, name := range []string{"!1", "!2", "!3", "!4", ".vouchignore"} {
			a.write("shots/2/"+name, "*.secret\n")
		}
		a.wait()
		b := s.joinAsIf("b", hugeFolder)
		b.write("shots/2/key.secret", "stays here")
		b.write("shots/2/note", "leaves")
		settle(a, b)
		a.requireError("shots/2/key.secret", syscall.ENOENT)
		require.Equal(t, "leaves", a.read("shots/2/note"))
	})
}

func TestADirectoryThatLeavesSyncTakesItsUnknownFilesAlong(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.studio()
		a.write(".vouchignore", "private\n")
		a.wait()
		b := s.joinAsIf("b", hugeFolder)
		b.list("")
		b.wait()
		b.rename("shots", "private")
		settle(a, b)
		require.Equal(t, tree{".vouchignore": "private\n"}, a.tree())
		require.Equal(t, "frame 55", b.read("private/5/5"))
	})
}

func TestAFileThatWasThereAllAlongIsNoNews(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, queue := s.studio(), s.joinAsIf("b", hugeFolder), watch.NewQueue("")
		defer b.Watch(queue)()
		before, _ := b.stat("shots/6")
		editor := b.as(newEditor())
		time.Sleep(time.Second)
		editor.list("shots/6")
		after, _ := b.stat("shots/6")
		require.Equal(t, before.Mtime, after.Mtime)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		told, _ := queue.Next(ctx)
		require.Empty(t, told)

		editor.replace("shots/8/8", "saved over it")
		settle(a, b)
		require.Equal(t, "saved over it", a.read("shots/8/8"))
		require.Len(t, a.list("shots/8"), 10)
	})
}

func TestWantedNamesAreListedUnasked(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, whole, pinning := s.studio(), s.joinAsIf("b", listing.WholeFiles), s.joinAsIf("c", hugeFolder)
		a.mkdir("kept")
		settle(a, pinning)
		require.NoError(t, pinning.Pin(t.Context(), "shared/kept", nil))
		a.mkdir("shots/4/deep")
		a.write("shots/4/deep/file", "deep")
		a.rename("shots/4", "kept/4")
		settle(a, whole, pinning)
		whole.disconnect()
		pinning.disconnect()
		require.Equal(t, a.tree(), whole.tree())
		require.Equal(t, "deep", pinning.read("kept/4/deep/file"))
	})
}

func TestASparseFolderOutlastsWhatNeedsASnapshot(t *testing.T) {
	for name, trouble := range map[string]func(s *servers, a, b *member){
		"dropped history": func(s *servers, a, b *member) {
			b.disconnect()
			a.rename("shots/7", "shots/9/seven")
			a.write("shots/1/new", "new")
			a.remove("shots/1/1")
			a.wait()
			s.dropAllHistory()
			b.connect()
		},
		"expired history": func(s *servers, a, b *member) {
			b.disconnect()
			a.write("shots/1/new", "new")
			a.write("shots/1/1", "newer")
			a.write("shots/7/7", "newer")
			a.write("shots/9/9", "the device's position was at the one before")
			a.wait()
			s.ageHistory()
			b.connect()
			b.wait()
			require.Empty(s.t, b.Incidents())
		},
		"lost index": func(_ *servers, _, b *member) {
			b.loseIndex()
			b.start()
			b.listAsIf(hugeFolder)
			b.connect()
		},
		"earlier index": func(_ *servers, _, b *member) {
			rollBack := b.backUpIndex()
			b.read("shots/5/5")
			b.write("shots/5/mine", "mine")
			b.wait()
			time.Sleep(time.Minute)
			rollBack()
			b.comeBack()
		},
		"restored servers": func(s *servers, a, b *member) {
			restore := s.disaster(a, b)
			b.remove("shots/2")
			b.write("shots/7/7", "since the backup")
			settle(a, b)
			restore()
			connectInTurn(b, a)
			require.Equal(s.t, "since the backup", a.read("shots/7/7"))
			require.Empty(s.t, b.problemPaths())
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.studio(), s.joinAsIf("b", hugeFolder)
				b.read("shots/7/7")
				b.list("shots/1")
				b.wait()
				trouble(s, a, b)
				settle(a, b)
				require.Less(t, b.KnownNames(folderID), 50, "of 111")
				require.Equal(t, a.tree(), b.tree())
				require.Empty(t, b.quarantined())
			})
		})
	}
}

// One member changes the folder while another, which joined it sparse, looks here and there, and is restarted. Each look may be
// behind, but is of some moment between the last that it could prove and now. That is promise 7, and no name is wrongly absent.
func TestEveryAnswerOfASparseFolderIsOfARecentMoment(t *testing.T) {
	for seed := range uint64(*sparseSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) { lookAtRandom(t, s, seed) })
		})
	}
}

func lookAtRandom(t *testing.T, s *servers, seed uint64) {
	random, a := rand.New(rand.NewPCG(seed, 0)), s.join("a")
	var mu sync.Mutex
	var moments []tree
	change := func(n int) {
		a.changeSomething(random, fmt.Sprint("text ", n))
		mu.Lock()
		moments = append(moments, a.tree())
		mu.Unlock()
		a.wait()
	}
	for n := range 40 {
		change(n)
	}
	b, looks := s.joinAsIf("b", hugeFolder), rand.New(rand.NewPCG(seed, 1))
	b.disconnect()
	b.delay = func() { time.Sleep(rand.N(300 * time.Millisecond)) }
	b.connect()
	proved, done := len(moments)-1, make(chan struct{})
	go func() {
		defer close(done)
		for n := range 40 {
			change(100 + n)
		}
	}()
	for range 30 {
		time.Sleep(time.Duration(looks.IntN(600)) * time.Millisecond)
		mu.Lock()
		names := append(slices.Sorted(maps.Keys(moments[proved+looks.IntN(len(moments)-proved)])), "p/q")
		mu.Unlock()
		name := names[looks.IntN(len(names))]
		before := b.Cursor(folderID).Seq
		text, err := b.tryRead(name)
		if attr, failed := b.stat(name); failed == nil && attr.Mode.IsDir() {
			text, err = "/", nil
		}
		require.NotErrorIs(t, err, syscall.EIO, name)
		if b.Cursor(folderID).Seq != before { // A path is walked a name at a time, so a move meanwhile can hide it on any device.
			continue
		}
		mu.Lock()
		at := slices.IndexFunc(moments[proved:], func(then tree) bool { return then[name] == text })
		mu.Unlock()
		require.GreaterOrEqual(t, at, 0, "%s has %q, %v", name, text, err)
		if proved += at; looks.IntN(10) == 0 {
			b.stop()
			b.start()
			b.connect()
		}
	}
	<-done
	settle(a, b)
	synctest.Wait()
	require.Equal(t, a.tree(), b.tree())
}

func TestAListingIsNotTakenForThisDevicesOwnWork(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		stolen, ben := s.join("laptop"), s.join("ben")
		ben.write("doc", "good")
		strike := s.disaster(stolen, ben)
		stolen.write("doc", "ruined")
		stolen.wait()
		stolen.disconnect()
		replacement := s.joinAsIf("laptop", listing.CheapFiles)
		replacement.disconnect()
		strike()
		connectInTurn(ben, replacement)
		require.Equal(t, tree{"doc": "good"}, requireSame(ben, replacement))
	})
}

func TestASparseFolderSkipsALogThatIsLongerThanWhatItKnows(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.studio(), s.joinAsIf("b", hugeFolder)
		b.read("shots/7/7")
		b.wait()
		b.disconnect()
		a.write("shots/7/7", "newer")
		a.wait()
		var missed []*wire.Revision
		for seq := range uint64(2000) {
			missed = append(missed, s.revisions()[len(s.revisions())-1].CloneVT())
			missed[seq].Seq += seq
		}
		require.ErrorIs(t, b.Learn(&wire.Update{Folder: folderID, Revisions: missed, More: true}), listing.ErrFarBehind)

		b.asker().names.Store(0)
		require.NoError(t, b.snapshot(b.Core))
		require.Less(t, b.asker().names.Load(), int64(15))
		b.connect()
		require.Equal(t, "newer", b.read("shots/7/7"))
	})
}

func TestAMovedTreeComesBackWholeThoughItsNamesWereUnknown(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.studio(), s.joinAsIf("b", hugeFolder)
		before := a.tree()
		b.read("shots/7/7")
		b.requireError("kept", syscall.ENOENT)
		b.disconnect()
		b.rename("shots", "kept")
		a.remove("shots")
		a.wait()
		connectInTurn(b, a)
		settle(a, b)
		require.Len(t, a.tree(), len(before))
	})
}

func TestARenameOverAnUnknownFileIsNotTakenForADeletion(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.studio(), s.joinAsIf("b", hugeFolder)
		b.list("shots/7")
		b.requireError("kept", syscall.ENOENT)
		b.disconnect()
		b.rename("shots/7", "kept")
		a.rename("shots/7/7", "shots/8/8")
		a.wait()
		connectInTurn(b, a)
		settle(a, b)
		a.requireError("kept/7", syscall.ENOENT)
	})
}

func TestAPinOfASparseFolderOutlastsALostIndexAndAMove(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.studio(), s.joinAsIf("b", hugeFolder)
		require.NoError(t, b.Pin(t.Context(), "shared/shots/1", nil))
		require.NoError(t, b.RecordPin("shared/shots/1"))
		b.wait()
		time.Sleep(time.Minute)
		b.loseIndex()
		a.rename("shots/1", "shots/9/moved")
		a.wait()
		b.start()
		b.fetched.Store(0)
		b.listAsIf(hugeFolder)
		connectInTurn(b)
		require.Zero(t, b.fetched.Load())
		a.write("shots/9/moved/new", "pinned too")
		settle(a, b)
		b.disconnect()
		require.Len(t, b.list("shots/9/moved"), 11)
		require.Equal(t, "pinned too", b.read("shots/9/moved/new"))
		require.Empty(t, b.quarantined())
	})
}

func TestAPinPassesToANameThatWasNeverAskedFor(t *testing.T) {
	for _, pinned := range []string{"shared/shots/1", "shared/shots/1/8"} {
		for _, isAway := range []bool{false, true} {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.studio(), s.joinAsIf("b", hugeFolder)
				require.NoError(t, b.Pin(t.Context(), pinned, nil))
				if isAway {
					b.disconnect()
				}
				a.remove("shots/1")
				a.wait()
				a.rename("shots/9", "shots/1")
				a.write("filler", "")
				if a.wait(); isAway {
					s.dropAllHistory()
				}
				connectInTurn(b)
				time.Sleep(time.Minute)
				b.disconnect()
				require.Equal(t, "frame 98", b.read("shots/1/8"), "%s, away: %v", pinned, isAway)
			})
		}
	}
}

func TestAPinnedFileCanBeFoundAndSavedOfflineAndBringsNoOther(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.studio(), s.joinAsIf("b", hugeFolder)
		require.NoError(t, b.Pin(t.Context(), "shared/shots/7/7", nil))
		b.disconnect()
		require.Len(t, b.list("shots"), 10)
		require.Len(t, b.list("shots/7"), 10)
		b.requireError("shots/7/7.tmp", syscall.ENOENT)

		b.connect()
		a.rename("shots/7/7", "shots/3/moved")
		settle(a, b)
		b.SetBudget(1 << 30)
		time.Sleep(time.Minute)
		require.EqualValues(t, len("frame 77"), b.fetched.Load())
		b.disconnect()
		b.requireError("shots/3/moved.tmp", syscall.ENOENT)
	})
}

func TestALockInAnUnknownDirectoryIsGivenNoWrongPath(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		s.studio()
		b, head := s.joinAsIf("b", hugeFolder), s.revisions()[len(s.revisions())-1]
		b.ReviseLocks(folderID, func(table *locks.Table) []locks.Change {
			table.Recall(&wire.Lock{Id: 1, File: head.File, Place: head.Place, Device: "a"})
			return nil
		})
		for _, want := range []string{"shared/.../9", "shared/shots/9/9"} {
			list, _ := b.Locks()
			require.Equal(t, want, list[0].Path)
			b.RevealLocks()
		}
	})
}
