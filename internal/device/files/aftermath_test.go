package files_test

import (
	"compress/gzip"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/rules/finished"
	"vouch/internal/disk"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

func (m *member) keepOnDemand(name string) {
	m.wait()
	_, err := m.Evict(m.full(name), nil)
	require.NoError(m.t, err)
}

func TestAnArchiveThatIsTooLongForAQuickCheckIsCheckedAllTheSame(t *testing.T) {
	const header, mostStored = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\x03", "\x00\xff\xff\x00\x00"
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withPicture(s)
		a.disconnect()
		cut := a.open("pic", overwrite).write(header)
		for i := range int64(514) {
			cut.seek(int64(len(header)) + i*(5+0xffff)).write(mostStored)
		}
		cut.close()
		time.Sleep(time.Second)
		a.connect()
		settle(a, b)
		require.Equal(t, "held", a.state("pic"))
		require.Len(t, s.revisions(), 1)
	})
}

// slowReads gives 8 MiB a second once it is on.
type slowReads struct {
	disk.FS
	isOn *atomic.Bool
}

type slowlyRead struct {
	disk.File
	isOn *atomic.Bool
}

func (d slowReads) OpenFile(name string, flags int, mode fs.FileMode) (disk.File, error) {
	f, err := d.FS.OpenFile(name, flags, mode)
	if err != nil {
		return nil, err
	}
	return slowlyRead{f, d.isOn}, nil
}

func (f slowlyRead) ReadAt(p []byte, offset int64) (int, error) {
	if f.isOn.Load() {
		time.Sleep(time.Duration(len(p)) * time.Second / (8 << 20))
	}
	return f.File.ReadAt(p, offset)
}

func TestAnArchiveThatWasFoundCutOfflineIsHeldHoweverLongItTookToRead(t *testing.T) {
	var whole strings.Builder
	archive, _ := gzip.NewWriterLevel(&whole, gzip.NoCompression)
	_, err := archive.Write(make([]byte, 37<<20))
	require.NoError(t, errors.Join(err, archive.Close()))
	inBubble(t, func(t *testing.T, s *servers) {
		a, isSlow := s.join("a"), new(atomic.Bool)
		a.wrap = func(fsys disk.FS) disk.FS { return slowReads{fsys, isSlow} }
		a.crash()
		a.write("backup", whole.String())
		a.wait()
		a.disconnect()
		a.write("backup", whole.String()[:36<<20])
		time.Sleep(time.Minute)
		isSlow.Store(true)
		a.connect()
		time.Sleep(5 * time.Second)
		isSlow.Store(false)
		require.Equal(t, "held", a.state("backup"))
		require.Len(t, s.revisions(), 1)
	})
}

var stumps = map[string]string{"empty": "", "zeros": string(make([]byte, 5000)), "a few bytes": cutPicture[:3], "cut": cutPicture}

func TestAStumpReplacesNoFileOnDemand(t *testing.T) {
	for way, replace := range waysToReplace {
		for kind, stump := range stumps {
			t.Run(way+"/"+kind, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := withPicture(s)
					a.keepOnDemand("pic")
					replace(a, b, stump)
					settle(a, b)
					require.Equal(t, oldPicture, b.read("pic"))
					require.Equal(t, 1, a.Status().Held)
					require.NoError(t, a.Accept("shared/pic"))
					settle(a, b)
					require.Equal(t, stump, b.read("pic"))
					require.Empty(t, s.markOn("pic"))
				})
			})
		}
	}
}

func TestAStumpOnDemandReplacesNoWholeFile(t *testing.T) {
	for kind, stump := range stumps {
		t.Run(kind, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withPicture(s)
				b.write("new", stump)
				b.wait()
				a.keepOnDemand("new")
				a.rename("new", "pic")
				settle(a, b)
				require.Equal(t, oldPicture, b.read("pic"))
				require.Equal(t, "held", a.state("pic"))
			})
		})
	}
}

func TestASecondStumpDoesNotReleaseTheFirst(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withPicture(s)
		a.replace("pic", cutPicture)
		a.wait()
		a.replace("pic", "")
		settle(a, b)
		require.Equal(t, oldPicture, b.read("pic"))
	})
}

func TestWhatIsDoneOfflineToFilesOnDemandIsCheckedBeforeItLeaves(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := withPicture(s)
			a.write("log", "of no known format")
			a.write("other", oldPicture)
			a.keepOnDemand("")
			a.disconnect()
			a.write("pic", "")
			a.write("log", "")
			a.write("other", cutPicture+restOfPicture)
			if time.Sleep(time.Hour); restarts {
				a.crash()
			}
			a.connect()
			time.Sleep(time.Minute)
			settle(a, b)
			require.Empty(t, b.read("log"))
			require.Equal(t, cutPicture+restOfPicture, b.read("other"))
			require.Equal(t, []string{"pic"}, a.problemPaths())
			require.Equal(t, oldPicture, b.read("pic"))
			require.Equal(t, "held", a.state("pic"))
		})
	}
}

type blocksThrough struct {
	*member
	other *member
}

func (r blocksThrough) Block(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
	return r.other.Block(ctx, request)
}

func TestAStumpThatOutranItsCheckIsMarkedAfterAPowerCut(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withPicture(s)
		a.keepOnDemand("pic")
		a.write("notes", "so that no earlier change is owed an fsync")
		a.wait()
		a.disconnect()
		a.write("pic", "")
		time.Sleep(time.Hour)
		a.beforeFetch = func(wire.Hash) { time.Sleep(time.Minute) }
		a.delay = func() { time.Sleep(5 * time.Millisecond) }
		a.connect()
		for len(s.revisions()) < 3 {
			time.Sleep(time.Millisecond)
		}
		a.cutPower(faultdisk.LoseEverything)
		a.startWith(a.disk.Boot(), blocksThrough{a, b}) // The check ends before the device hears of its own save.
		time.Sleep(time.Second)
		a.connect()
		settle(a, b)
		require.Contains(t, s.markOn("pic"), "a whole file")
		require.Empty(t, requireSame(a, b)["pic"])
	})
}

func TestASlowCheckKeepsNoFolderWaitingAndMarksTheStump(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withPicture(s)
		a.keepOnDemand("pic")
		a.beforeFetch = func(wire.Hash) { time.Sleep(time.Minute) }
		a.write("pic", stumps["zeros"])
		a.write("later", "work")
		time.Sleep(5 * time.Second)
		require.Equal(t, "work", b.read("later"))
		a.wait()
		require.Contains(t, s.markOn("pic"), "a whole file")
	})
}

func TestAStumpInASwappedDirectoryIsNoticed(t *testing.T) {
	for way, swap := range map[string]func(a *member){
		"moved away":     func(a *member) { a.rename("out", "old"); a.rename("new", "out") },
		"deleted after":  func(a *member) { a.rename("out", "old"); a.rename("new", "out"); a.remove("old") },
		"deleted before": func(a *member) { a.remove("out"); a.rename("new", "out") },
		"long gone":      func(a *member) { a.rename("out", "old"); a.remove("old"); a.wait(); a.rename("new", "out") },
		"exchanged":      func(a *member) { require.NoError(a.t, a.tryRename("new", "out", files.Exchange)) },
		"offline, before a crash": func(a *member) {
			a.disconnect()
			a.remove("out")
			a.rename("new", "out")
			a.crash()
		},
	} {
		t.Run(way, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				for _, directory := range strings.Fields("out out/sub new new/sub") {
					a.mkdir(directory)
					a.write(directory+"/whole", oldPicture)
					a.write(directory+"/__init__.py", "")
				}
				a.write("out/notes", "of no known format")
				a.write("new/notes", "")
				a.write("new/added", "")
				var want []string
				for kind, stump := range stumps {
					a.write("out/sub/"+kind, oldPicture)
					a.write("new/sub/"+kind, stump)
					want = append(want, "out/sub/"+kind)
				}
				a.wait()
				swap(a)
				time.Sleep(time.Minute)
				a.wait()
				require.ElementsMatch(t, want, a.problemPaths())
				require.Equal(t, len(want), a.Status().Doubted)
			})
		})
	}
}

func TestAWriterThatFailsWhileItsSaveIsQueuedHasItHeld(t *testing.T) {
	for name, before := range map[string]func(a *member){
		"new":    func(a *member) { a.disconnect() },
		"sent":   func(a *member) { a.write("doc", "all of it"); a.wait(); a.disconnect() },
		"queued": func(a *member) { a.disconnect(); a.write("doc", "all of it") },
		"behind an upload": func(a *member) {
			a.write("doc", "all of it")
			a.disconnect()
			a.connectWithoutUploads()
			a.write("film", noise(1, 2<<20))
		},
	} {
		for _, accepts := range []bool{true, false} {
			t.Run(name, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					before(a)
					want, job := a.tree(), a.as(newEditor())
					fates.Store(job.process, finished.Status{Command: finished.Command{Name: "bash", Executable: "bash"}})
					writer := job.child()
					fates.Store(writer.process, finished.Status{Command: finished.Command{Name: "export"}})
					writer.write("doc", "half")
					time.Sleep(30 * time.Second)
					job.write("DONE", "ok")
					fates.Store(writer.process, finished.ExitedWith(1))
					time.Sleep(time.Second)
					a.resumeUploads()
					settle(a, b)
					require.NotContains(t, s.story(), "doc=half")
					require.Equal(t, "half", a.read("doc"))
					require.Equal(t, "held", a.state("doc"))
					require.Contains(t, s.markOn("DONE"), "saved doc before it")
					if a.crash(); accepts {
						require.NoError(t, a.Accept("shared/doc"))
						want["doc"] = "half"
					} else {
						require.NoError(t, a.Discard("shared/doc"))
					}
					want["DONE"] = "ok"
					require.Equal(t, want, requireSame(a, b))
				})
			})
		}
	}
}

func TestACrashLosesNoMarkOfASaveThatItKeeps(t *testing.T) {
	for _, syncs := range []bool{false, true} {
		for calls, isOver := 1, false; !isOver; calls++ {
			for _, stop := range []func(*faultdisk.Disk, int){(*faultdisk.Disk).KillAfter, (*faultdisk.Disk).CutPowerAfter} {
				inBubble(t, func(t *testing.T, s *servers) {
					a := s.join("a")
					a.write("doc", "all of it")
					a.wait()
					time.Sleep(time.Minute)
					writer := a.program()
					status := finished.Status{Command: finished.Command{Name: "dd"}, ExcusedStep: true}
					fates.Store(writer.process, status)
					f := writer.open("doc", overwrite).write("half")
					if syncs {
						f.sync()
					}
					stop(a.disk, calls)
					_ = a.Flush(f.handle, files.Closer{Process: f.process, Status: status})
					a.Release(f.handle)
					time.Sleep(400 * time.Millisecond) // Its wait, and the round that syncs it.
					isOver = a.disk.Running()
					stop(a.disk, 0)
					a.crash()
					if a.wait(); isOver || slices.Contains(s.story(), "doc=half") {
						require.Contains(t, s.markOn("doc"), "a step of the job", "after %d calls; synced: %v", calls, syncs)
					}
				})
			}
		}
	}
}
