//go:build linux

package kernel

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"vouch/internal/testbed"
)

// The kernel ignores a notice about something whose first lookup it has yet to take in.
func TestALookupThatRacesAChangeLeavesNothingStale(t *testing.T) {
	t.Parallel()
	const files, lookers = 600, 24
	bed := testbed.Start(t, 2)
	writer, reader := bed.Device(1), bed.Device(2)
	changes := []struct {
		existed bool
		apply   func(path string) error
	}{
		{true, func(path string) error { return os.Chmod(path, 0o700) }},
		{true, func(path string) error { return os.WriteFile(path, []byte("newer"), 0o600) }},
		{false, func(path string) error { return os.WriteFile(path, []byte("created"), 0o600) }},
	}
	// A directory each, so that one kind of notice does not wait for another's lookups.
	name := func(i int) string { return fmt.Sprintf("%d/%d", i%lookers, i) }
	for i := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(writer.Path(name(i))), 0o755))
		if changes[i%len(changes)].existed {
			writer.Write(name(i), "old")
		}
	}
	bed.Sync()
	reader.Run("pause").OK()
	for i := range files {
		require.NoError(t, changes[i%len(changes)].apply(writer.Path(name(i))))
	}
	writer.Wait()

	busy, stop := context.WithCancel(t.Context())
	var threads sync.WaitGroup
	defer threads.Wait()
	defer stop()
	threads.Go(func() {
		for crowd(t, 0); busy.Err() == nil; {
			continue
		}
	})
	for first := range lookers {
		threads.Go(func() {
			crowd(t, 19)
			for i := first; i < files && busy.Err() == nil; i += lookers {
				_, _ = os.Stat(reader.Path(name(i)))
			}
		})
	}
	reader.Run("resume").OK()
	time.AfterFunc(time.Second, stop)
	threads.Wait()
	bed.Sync()
	describe := func(path string) string {
		info, err := os.Stat(path)
		if err != nil {
			return "absent"
		}
		return fmt.Sprint(info.Mode(), info.Size())
	}
	for i := range files {
		assert.Equal(t, describe(writer.Path(name(i))), describe(reader.Path(name(i))), name(i))
	}
}

// crowd moves the goroutine to the first processor for good. Beside a busy thread, a nice one is slow to take in an answer.
func crowd(t *testing.T, nice int) {
	runtime.LockOSThread()
	var allowed, first unix.CPUSet
	assert.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for cpu := 0; first.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			first.Set(cpu)
		}
	}
	assert.NoError(t, unix.SchedSetaffinity(0, &first))
	if nice > 0 {
		assert.NoError(t, unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), nice))
	}
}
