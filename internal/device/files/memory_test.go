package files_test

import (
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

func TestHugeFilesAreNotKeptDecoded(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		const count, hashBytes = 40, megabyte
		a := s.join("a")
		for i := range count {
			a.write(fmt.Sprint(i), "")
			require.NoError(t, a.setAttr(fmt.Sprint(i), files.Change{Size: new(int64(128 << 30))}))
		}
		a.wait()
		a.disconnect()
		for i := range count {
			require.NoError(t, a.setAttr(fmt.Sprint(i), files.Change{Mode: new(fs.FileMode(0o600))}))
			require.Less(t, a.DecodedHashBytes(), count*hashBytes/2)
		}
	})
}

func TestABurstOfEditsOfAHugeFileDoesNotPileUp(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.disconnect()
		for i := range 20 {
			a.open("image", os.O_WRONLY|os.O_CREATE).seek(128 << 30).write(fmt.Sprint(i)).close()
			require.Less(t, a.EarlierSaves(a.full("image")), 4)
		}
	})
}

func TestNoSaveBeginsOnceTheQueueHasAllItsMemory(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("note", "kept")
		a.stop()
		a.memory = 8 * megabyte
		a.start()
		a.open("image", overwrite).seek(32 << 30).write("end").close()
		edits := 0
		for ; len(a.Status().Problems) == 0; edits++ {
			require.Less(t, edits, 10)
			a.open("image", os.O_WRONLY).seek(32 << 30).write(fmt.Sprint(edits)).close()
			time.Sleep(time.Second)
		}
		a.kill()
		a.start()
		for _, name := range []string{"note", "new"} {
			_, err := a.tryOpen(name, overwrite)
			require.ErrorIs(t, err, syscall.ENOSPC)
		}
		require.Equal(t, "kept", a.read("note"))

		a.connect()
		a.wait()
		a.write("new", "fits again")
		a.wait()
		require.Len(t, s.revisions(), 3+edits)
		require.Empty(t, a.Status().Problems)
	})
}
