//go:build linux

package kernel

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// The kernel caches names, absences, attributes and listings, and hears of changes to them only a moment later.
func TestNothingThatTheKernelCachedOutlastsALaterMarker(t *testing.T) {
	t.Parallel()
	const rounds = 150
	bed := testbed.Start(t, 2)
	writer, reader := bed.Device(1), bed.Device(2)
	listed := func(directory, name string) bool {
		entries, _ := os.ReadDir(reader.Path(directory))
		return slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() == name })
	}
	size := func(name string) int {
		if info, err := os.Stat(reader.Path(name)); err == nil {
			return int(info.Size())
		}
		return -1
	}
	added := func(round int) string { return fmt.Sprint("added", round) }
	causes := map[string]func(round int) bool{
		"a new name":        func(round int) bool { return size("d/"+added(round)) > 0 },
		"a listing":         func(round int) bool { return listed("d", added(round)) },
		"a new size":        func(round int) bool { return size("d/edited") >= round },
		"new content":       func(round int) bool { data, _ := os.ReadFile(reader.Path("d/edited")); return len(data) >= round },
		"a moved directory": func(round int) bool { return size(fmt.Sprint("d/at", round-1)) < 0 },
	}
	markers := map[string]func(round int) bool{
		"beside it": func(round int) bool { return size(fmt.Sprint("d/DONE", round)) > 0 },
		"in a list": func(round int) bool { return listed("d", fmt.Sprint("DONE", round)) },
		"elsewhere": func(round int) bool { return size(fmt.Sprint("DONE", round)) > 0 },
	}
	require.NoError(t, os.MkdirAll(writer.Path("d/at0"), 0o755))
	writer.Write("d/edited", "")
	bed.Sync()

	var mu sync.Mutex
	stale := map[string]int{}
	for round := 1; round <= rounds; round++ {
		var watchers sync.WaitGroup
		for where, marked := range markers {
			for what, shown := range causes {
				if (round+len(where)+len(what))%3 != 0 { // A few at a time, since each spins.
					continue
				}
				watchers.Go(func() {
					for shown(round); !marked(round) && t.Context().Err() == nil; {
						shown(round)
					}
					if !shown(round) {
						mu.Lock()
						defer mu.Unlock()
						stale[what+", marker "+where]++
					}
				})
			}
		}
		writer.Write("d/"+added(round), "new")
		writer.Write("d/edited", strings.Repeat("x", round))
		require.NoError(t, os.Rename(writer.Path(fmt.Sprint("d/at", round-1)), writer.Path(fmt.Sprint("d/at", round))))
		writer.Write(fmt.Sprint("d/DONE", round), "ok")
		writer.Write(fmt.Sprint("DONE", round), "ok")
		watchers.Wait()
	}
	require.Empty(t, stale)
}

// listInto lists a directory, once told to, into a page of a file. The kernel keeps the directory locked until it has that page.
const listInto = `
import ctypes, mmap, os, sys
directory, page = os.open(sys.argv[1], os.O_RDONLY), mmap.mmap(os.open(sys.argv[2], os.O_RDONLY), 4096, mmap.MAP_PRIVATE)
print(flush=True)
input()
ctypes.CDLL(None).getdents64(directory, (ctypes.c_char * 4096).from_buffer(page), 4096)
`

// The kernel cannot be told of a new revision while a call has its directory locked, and the update does not wait for long.
func TestAFileInALockedDirectoryOpensAsNewAsItsMarker(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 3)
	writer, reader, stalled := bed.Device(1), bed.Device(2), bed.Device(3)
	require.NoError(t, os.Mkdir(writer.Path("d"), 0o755))
	writer.Write("d/frame", "old")
	writer.Write("page", strings.Repeat("x", 4096))
	bed.Sync()

	lister := exec.CommandContext(t.Context(), "python3", "-c", listInto, reader.Path("d"), stalled.Path("page"))
	told, inErr := lister.StdinPipe()
	says, outErr := lister.StdoutPipe()
	require.NoError(t, errors.Join(inErr, outErr, lister.Start()))
	_, err := says.Read(make([]byte, 1))
	require.NoError(t, err)
	bed.Signal(stalled.Name, syscall.SIGSTOP)
	resume := func() { bed.Signal(stalled.Name, syscall.SIGCONT) }
	defer resume()
	require.Equal(t, "old", reader.Read("d/frame"))
	_, err = io.WriteString(told, "\n")
	require.NoError(t, err)
	time.Sleep(100 * time.Millisecond)

	writer.Write("d/frame", "new")
	writer.Write("DONE", "ok")
	require.Eventually(t, func() bool { _, err := os.Stat(reader.Path("DONE")); return err == nil }, 2*time.Minute, time.Millisecond)
	defer time.AfterFunc(time.Second, resume).Stop() // A right answer may have to wait for the lock.
	require.Equal(t, "new", reader.Read("d/frame"))
	resume()
	require.NoError(t, lister.Wait())
}
