package files_test

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

func TestAnEditThroughAReplacedInodeLeavesTheFilesOwnBytesAlone(t *testing.T) {
	for name, finish := range map[string]func(a *member, edit *openFile){
		"closed": func(_ *member, edit *openFile) { edit.close() },
		"closed just before a crash": func(a *member, edit *openFile) {
			edit.close()
			a.kill()
			a.start()
		},
		"renamed over another file": func(a *member, edit *openFile) {
			for name := range a.tree() {
				if strings.Contains(name, "conflict") {
					a.rename(name, "other")
				}
			}
			edit.close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, text := s.join("a"), noise(1, 1<<20)
				a.write("doc", text)
				a.write("other", "small")
				a.wait()
				time.Sleep(time.Minute)
				a.disconnect() // So that nothing can be repaired.
				survivor := a.open("doc", os.O_RDWR)
				a.open("doc", os.O_RDWR).write("torn").die()
				a.TakeBack("shared/doc") // The last save comes back under a new inode.
				finish(a, survivor.write("edit"))
				require.NoError(t, a.Audit())
				time.Sleep(time.Minute)
				require.NoError(t, a.Audit())
				require.True(t, a.readPlain("files/shared/doc") == text)
				require.True(t, a.read("doc") == text)
				require.True(t, slices.Contains(contents(a.tree()), "edit"+text[4:]))
			})
		})
	}
}

func TestAStreamWithAFailedWriteIsNeverSent(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		f := a.open("doc", overwrite).write(noise(1, wire.BlockSize))
		a.disk.Fail(faultdisk.Failure{Calls: faultdisk.Writes, Under: "store", Count: 1})
		require.ErrorIs(t, a.Write(t.Context(), f.process, f.handle, []byte(noise(2, 1<<20)), wire.BlockSize), syscall.EIO)
		f.close()
		a.wait()
		require.Empty(t, s.story())
	})
}

func TestASecondEditOfACopyThatSharedItsBodyLeavesTheOriginalAlone(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, text := s.join("a"), noise(1, 1<<20)
		a.write("doc", text)
		a.wait()
		time.Sleep(time.Minute)
		a.disconnect()
		survivor := a.open("doc", os.O_RDWR)
		a.open("doc", os.O_RDWR).write("torn").die()
		a.TakeBack("shared/doc")
		survivor.write("one").close()
		var second *openFile
		for name := range a.tree() {
			if name != "doc" {
				second = a.open(name, os.O_RDWR).write("two")
			}
		}
		time.Sleep(time.Minute) // The first edit gets a body of its own, beneath the second.
		second.close()
		require.NoError(t, a.Audit())
		time.Sleep(time.Minute)
		require.True(t, a.read("doc") == text)
		require.True(t, slices.Contains(contents(a.tree()), "two"+text[3:]))
	})
}

func TestARebuildDoesNotTakeAFileBackToWhatItsPlainCopyHolds(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "1")
		a.write("doc", "2")
		a.wait()
		time.Sleep(time.Minute)
		backup, err := a.disk.Snapshot("index")
		require.NoError(t, err)
		a.write("other", "makes the backup stale")
		settle(a, b)

		// The plain copy lags behind the store, as after a crash.
		a.stop()
		require.NoError(t, a.fs.Remove("files/shared/doc"))
		lagging, err := a.fs.OpenFile("files/shared/doc", os.O_WRONLY|os.O_CREATE, 0o644)
		require.NoError(t, err)
		_, err = lagging.WriteAt([]byte("1"), 0)
		require.NoError(t, err)
		require.NoError(t, lagging.Close())
		require.NoError(t, a.disk.Restore(backup))
		third := noise(3, wire.MaxSmallBytes+1)
		b.write("doc", third)
		b.wait()
		release := s.withhold(third)

		a.start()
		_, err = a.tryRead("doc")
		require.ErrorIs(t, err, syscall.EIO, "offline, nothing says which of the two is the later")
		a.connect()
		time.Sleep(time.Minute)
		_, err = a.tryRead("doc")
		require.ErrorIs(t, err, syscall.EIO, "it is known to be replaced, and the servers withhold what by")
		release()
		require.True(t, a.read("doc") == third)
		require.True(t, requireSame(a, b)["doc"] == third)
	})
}
