package files_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/meta/folder"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

const newBlocks, addedSize = 2, 2 << 20

var oldData, newData = noise(1, wire.BlockSize/4), noise(2, newBlocks*wire.BlockSize)

// midDownload has b replace a large file, add another and write a marker. On a, only the first block of the large one comes within an hour.
func midDownload(s *servers) (a, b *member) {
	a, b = s.join("a"), s.join("b")
	b.write("data", oldData)
	settle(b, a)
	time.Sleep(time.Minute)
	first, end := wire.Sum([]byte(newData[:wire.BlockSize])), time.Now().Add(time.Hour)
	a.beforeFetch = func(hash wire.Hash) {
		for hash != first && a.online.Load() && time.Now().Before(end) {
			time.Sleep(time.Second)
		}
	}
	b.write("data", newData)
	b.write("added", noise(3, addedSize))
	b.write("DONE", "ok")
	b.wait()
	time.Sleep(time.Second)
	return a, b
}

func (f *openFile) start() string {
	data := make([]byte, 100)
	_, err := f.m.Read(context.Background(), f.handle, data, 0)
	require.NoError(f.m.t, err)
	return string(data)
}

func TestWhatWasSavedBeforeAMarkerOpensWithIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := midDownload(s)
		require.Equal(t, "ok", a.read("DONE"))
		require.ElementsMatch(t, []string{"DONE", "added", "data"}, a.names(""))
		began := time.Now()
		f := a.open("data", os.O_RDONLY)
		require.Equal(t, newData[:100], f.start())
		require.Less(t, time.Since(began), time.Second)
		require.True(t, a.readPlain("files/shared/data") == oldData, "the plain copy is the last whole revision")
		require.Equal(t, 2, a.Status().Incoming)

		fetched := a.fetched.Load()
		text, err := f.readAll()
		require.NoError(t, err)
		require.True(t, text == newData)
		f.close()
		time.Sleep(3 * time.Hour)
		requireSame(a, b)
		require.LessOrEqual(t, a.fetched.Load()-fetched, int64(wire.BlockSize+addedSize), "each block crosses the link once")
	})
}

func TestGoingOfflineInMidDownload(t *testing.T) {
	for name, goOffline := range map[string]func(a *member){
		"a disconnection": (*member).disconnect,
		"a kill":          func(a *member) { a.kill(); a.start() },
		"a power cut":     func(a *member) { a.cutPower(faultdisk.LoseEverything); a.start() },
	} {
		for _, opens := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", opened ", opens), func(t *testing.T) {
				t.Parallel()
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := midDownload(s)
					attr, err := a.stat("data")
					require.NoError(t, err)
					require.EqualValues(t, len(newData), attr.Size)
					if opens {
						a.open("data", os.O_RDONLY).close()
						time.Sleep(time.Second)
					}
					goOffline(a)
					synctest.Wait()
					names := []string{"DONE", "data"}
					if opens {
						_, err := a.tryRead("data")
						require.ErrorIs(t, err, syscall.EIO)
						names = append(names, lastWhole)
					}
					require.ElementsMatch(t, names, a.names(""))
					require.True(t, a.read(names[len(names)-1]) == oldData)
					require.True(t, a.readPlain("files/shared/data") == oldData)
					require.NoError(t, a.Audit())

					time.Sleep(time.Hour)
					a.connect()
					require.True(t, a.read("data") == newData)
					requireSame(a, b)
					require.Empty(t, a.Status().Problems)
				})
			})
		}
	}
}

func TestAMoveOrATouchInMidDownloadTakesNoFileAway(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := midDownload(s)
		a.rename("data", "moved")
		require.NoError(t, a.setAttr("moved", files.Change{Mtime: new(time.Now())}))
		a.disconnect()
		time.Sleep(time.Hour)
		require.True(t, a.read("moved") == oldData)
		a.connect()
		require.True(t, requireSame(a, b)["moved"] == newData)
		require.Empty(t, a.Conflicts())
	})
}

func TestAnEditOfWhatWentBackIsAConflictCopy(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := midDownload(s)
		a.disconnect()
		a.open("data", appending).write("mine").close()
		time.Sleep(time.Hour)
		a.connect()
		shown := requireSame(a, b)
		require.True(t, shown["data"] == newData)
		require.Len(t, a.Conflicts(), 1)
	})
}

func TestAnEditOfWhatIsComingExtendsIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := midDownload(s)
		a.open("data", os.O_RDWR).write("mine").close()
		time.Sleep(10 * time.Hour)
		require.True(t, requireSame(a, b)["data"] == "mine"+newData[4:])
		require.Empty(t, a.Conflicts())
	})
}

func TestAnOpenPassesABacklog(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.disconnect()
		for i := range 500 {
			b.write(fmt.Sprint(i), fmt.Sprint("text ", i))
		}
		b.write("note", "new")
		b.wait()
		s.squash()
		a.beforeFetch = func(wire.Hash) { time.Sleep(time.Second) }
		began := time.Now()
		a.connect()
		synctest.Wait()
		require.Equal(t, "new", a.read("note"))
		require.Less(t, time.Since(began), 2*time.Second)
		requireSame(a, b)
	})
}

func TestNoPartOfASnapshotShowsWithoutTheRest(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.disconnect()
		b.write("data", "x")
		b.write("DONE", "ok")
		b.wait()
		whole, err := folder.Snapshot(s.meta.View(), &wire.SnapshotRequest{Folder: folderID})
		require.NoError(t, err)
		a.paging.Store(true)
		a.SetConnected(true)
		go func() {
			_ = a.LearnSnapshot(folderID, func(page []byte) (*wire.SnapshotReply, error) {
				if page == nil {
					return &wire.SnapshotReply{Cursor: whole.Cursor, Revisions: whole.Revisions[:1], NextPage: []byte{1}}, nil
				}
				time.Sleep(time.Second)
				return &wire.SnapshotReply{Revisions: whole.Revisions[1:]}, nil
			})
		}()
		synctest.Wait()
		require.ElementsMatch(t, []string{"DONE", "data"}, a.names(""))
	})
}

func TestTheLastWholeRevisionIsKeptIfTheServersLoseIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("data", "monday")
		settle(b, a)
		restore := s.backUp()
		b.write("data", "tuesday")
		settle(b, a)
		a.disconnect()
		b.write("data", "wednesday")
		b.wait()
		b.stop()
		s.squash()
		s.withhold("wednesday")
		a.connect()
		time.Sleep(time.Second)
		a.disconnect()
		restore()
		a.connect()
		a.wait()
		require.Equal(t, tree{"data": "monday"}, a.tree())
		require.Equal(t, tree{"data": "tuesday"}, a.keptAside())
	})
}

func TestRandomOutagesTakeNoUnopenedFileAway(t *testing.T) {
	eachOfSeeds(t, 30, func(t *testing.T, s *servers, random *rand.Rand) {
		a, b := s.join("a"), s.join("b")
		var stalls atomic.Bool
		a.beforeFetch = func(wire.Hash) {
			for time.Sleep(20 * time.Millisecond); stalls.Load() && a.online.Load(); {
				time.Sleep(100 * time.Millisecond)
			}
		}
		written := map[string]bool{}
		name := func() string { return string(rune('a' + random.IntN(3))) }
		for step := range 80 {
			switch random.IntN(16) {
			case 0, 1, 2, 3:
				text := fmt.Sprint(step, filler()[:[]int{0, 5000, 300_000, 1_100_000}[random.IntN(4)]])
				b.write(name(), text)
				written[text] = true
			case 4:
				_ = b.tryRename(name(), name(), files.RenameMode(random.IntN(3)))
			case 5:
				_ = b.tryRemoveAll(name())
			case 6:
				stalls.Store(!stalls.Load())
			case 7, 8, 9:
				time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
			case 10:
				a.kill()
				a.start()
			case 11:
				a.list("")
			case 13:
				_ = a.setAttr(name(), files.Change{Mtime: new(time.Now())})
			case 12:
				a.disconnect()
				synctest.Wait()
				for shown, text := range a.tree() {
					require.True(t, written[text], shown)
				}
				require.NoError(t, a.Audit())
			default:
				a.connect()
			}
		}
		stalls.Store(false)
		a.connect()
		requireSame(a, b)
	})
}
