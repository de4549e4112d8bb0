//go:build linux

package kernel

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/front/mount"
	"vouch/internal/testbed"
)

// A notice to drop a file's pages waits, in the kernel and unkillably, for those that are being read.
func TestASlowReadHoldsUpNeitherOtherNoticesNorAKill(t *testing.T) {
	t.Parallel()
	killInASlowRead(t, func(int) {})
}

func TestASlowReadEndsThoughTheGuardIsKilledToo(t *testing.T) {
	t.Parallel()
	killInASlowRead(t, func(client int) {
		lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", client))
		var guards []string
		for _, list := range lists {
			children, _ := os.ReadFile(list)
			guards = append(guards, strings.Fields(string(children))...)
		}
		require.Len(t, guards, 1)
		guard, _ := strconv.Atoi(guards[0])
		require.NoError(t, syscall.Kill(guard, syscall.SIGKILL))
	})
}

func killInASlowRead(t *testing.T, before func(client int)) {
	bed := testbed.Start(t, 2)
	dev, data := bed.Device(1), make([]byte, 32<<20)
	_, _ = rand.Read(data)
	bed.Device(2).Write("large", string(data))
	bed.Device(2).Write("note", "old")
	bed.Sync()
	require.Equal(t, "old", dev.Read("note"))
	dev.Run("evict", dev.Path("large")).OK()
	file, err := os.Open(dev.Path("large"))
	require.NoError(t, err)
	defer file.Close()
	defer mount.Clear(dev.State, dev.Mount) //nolint:errcheck // It frees this process if the test fails.
	_, err = file.ReadAt(data[:1], 0)
	require.NoError(t, err)

	dev.Run("limit", "--download", "64KB").OK()
	read := make(chan error, 1)
	go func() {
		_, err := file.ReadAt(data[:12<<20], 20<<20)
		read <- err
	}()
	time.Sleep(time.Second)
	dev.Run("evict", dev.Path("large")).OK()
	require.NoError(t, os.Chmod(bed.Device(2).Path("note"), 0o700))
	bed.Sync()
	info, err := os.Stat(dev.Path("note"))
	require.NoError(t, err)
	require.EqualValues(t, 0o700, info.Mode())
	require.Empty(t, read, "the read should have outlasted all that")

	before(bed.PID(dev.Name))
	bed.Signal(dev.Name, syscall.SIGKILL)
	require.Eventually(t, func() bool {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", bed.PID(dev.Name)))
		return len(threads) == 0 && len(read) == 1
	}, time.Minute, 10*time.Millisecond)
	require.Error(t, <-read)
}

// A starting client opens a file in its own mount, and so waits for itself.
func TestAClientThatIsKilledAsItMountsEnds(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	dev := bed.Device(1)
	bed.Shutdown(dev.Name)
	defer mount.Clear(dev.State, dev.Mount) //nolint:errcheck // It frees the client if the test fails.
	mounted := func() bool {
		table, _ := os.ReadFile("/proc/self/mounts")
		return bytes.Contains(table, []byte(dev.Mount))
	}
	for round := range 60 {
		require.NoError(t, mount.Clear(dev.State, dev.Mount))
		client := exec.Command(testbed.Program, "device", "--state", dev.State)
		require.NoError(t, client.Start())
		for deadline := time.Now().Add(time.Minute); !mounted(); {
			require.True(t, time.Now().Before(deadline), "it never mounted")
		}
		time.Sleep(time.Duration(round*round) * 2 * time.Microsecond)
		require.NoError(t, client.Process.Kill())
		ended := make(chan error, 1)
		go func() { ended <- client.Wait() }()
		require.Eventually(t, func() bool { return len(ended) == 1 }, 20*time.Second, time.Millisecond, "round %d", round)
	}
}

// If it is killed with that file open, its last thread closes it, and there is nobody left to answer.
func TestClosingTheFileThatAStartingClientOpensNeedsNoAnswer(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	dev := bed.Device(1)
	fd, err := syscall.Open(filepath.Join(dev.Mount, ".go-fuse-epoll-hack"), syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	require.NoError(t, err)
	bed.Signal(dev.Name, syscall.SIGSTOP)
	defer bed.Signal(dev.Name, syscall.SIGCONT)
	time.Sleep(time.Second) // Its threads stop a moment after the signal.
	closed := make(chan error, 1)
	go func() { closed <- syscall.Close(fd) }()
	require.Eventually(t, func() bool { return len(closed) == 1 }, 20*time.Second, time.Millisecond)
}
