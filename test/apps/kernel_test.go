package apps

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// hammer repeats work on several goroutines until the returned func is called.
func hammer(t *testing.T, goroutines int, work func(i int)) (stop func()) {
	var stopped atomic.Bool
	var workers sync.WaitGroup
	for range goroutines {
		workers.Go(func() {
			for i := 0; !stopped.Load(); i++ {
				work(i)
			}
		})
	}
	stop = func() { stopped.Store(true); workers.Wait() }
	t.Cleanup(stop)
	return stop
}

// Writes through a write-only descriptor skip the kernel's cache, which readers keep filling.
func TestReadersSeeEachWriteOnceItReturns(t *testing.T) {
	_, a, _ := pair(t)
	a.Write("f", random(8192))
	writer, reader := open(t, a, "f", os.O_WRONLY), open(t, a, "f", os.O_RDONLY)
	hammer(t, 2, func(int) { _, _ = reader.ReadAt(make([]byte, 8192), 0) })
	got := make([]byte, 8192)
	for i := range 3000 {
		want := bytes.Repeat([]byte{byte(i)}, len(got))
		_, err := writer.WriteAt(want, 0)
		require.NoError(t, err)
		_, err = reader.ReadAt(got, 0)
		require.NoError(t, err)
		require.True(t, bytes.Equal(want, got), "write %d", i)
	}
}

// A device that is telling the kernel of changes can be killed while it waits
// for a lock that one of its own applications holds.
func TestADeviceKilledWhileBusyStartsAgain(t *testing.T) {
	bed, a, b := pair(t)
	a.Write("d/anchor", "")
	bed.Sync()
	stopWriting := hammer(t, 1, func(i int) {
		_ = os.WriteFile(a.Path(fmt.Sprint("d/f", i%50)), fmt.Append(nil, i), 0o644)
		time.Sleep(time.Millisecond)
	})
	stopReading := hammer(t, 4, func(i int) {
		_, _ = os.Stat(b.Path(fmt.Sprint("d/f", i%50)))
		if syscall.Unlink(b.Path(fmt.Sprint("d/absent", time.Now().UnixNano()))) != syscall.ENOENT {
			time.Sleep(time.Millisecond)
		}
	})
	for range 10 {
		b.Wait()
		time.Sleep(100 * time.Millisecond)
		bed.Kill("dev2")
		bed.Restart("dev2")
	}
	stopWriting()
	stopReading()
	requireUntroubled(t, bed)
}

// A lookup that races with a remote change must not leave its answer in the kernel.
func TestKernelCachesNeverGoStale(t *testing.T) {
	_, a, b := pair(t)
	a.Write("dir/anchor", "")
	hammer(t, 3, func(i int) {
		_, _ = os.Stat(b.Path(fmt.Sprint("dir/f", i%8)))
		if i%5 == 0 {
			_, _ = os.ReadDir(b.Path("dir"))
		}
	})
	for round := range 40 {
		for i := range 40 {
			a.Write(fmt.Sprint("dir/f", i%8), strings.Repeat("x", round*40+i+1))
		}
		require.NoError(t, os.Remove(a.Path(fmt.Sprint("dir/f", round%8))))
		a.Wait()
		b.Wait()
		for i := range 8 {
			// Opening or listing could mend what stat alone gets wrong.
			name := fmt.Sprint("dir/f", i)
			require.Equal(t, sizeOf(a.Path(name)), sizeOf(b.Path(name)), "%s in round %d", name, round)
		}
		require.Equal(t, contents(t, a), contents(t, b), "round %d", round)
	}
}

func sizeOf(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return -1
	}
	return info.Size()
}
