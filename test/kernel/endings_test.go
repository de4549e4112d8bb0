//go:build linux

package kernel

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestAnOpenFileCanBeOpenedAgainAfterARevisionReplacesIt(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	dev := bed.Device(1)
	bed.Device(2).Write("input", "old")
	bed.Sync()
	file, err := os.Open(dev.Path("input"))
	require.NoError(t, err)
	defer file.Close()
	time.Sleep(1100 * time.Millisecond) // A node that has just been looked up stays openable anyway.
	bed.Device(2).Write("input", "new")
	bed.Sync()
	data, err := os.ReadFile(fmt.Sprint("/proc/self/fd/", file.Fd()))
	require.NoError(t, err)
	require.Equal(t, "old", string(data))
	require.Equal(t, "new", dev.Read("input"))
}

func TestAProgramThatWaitsForADownloadCanBeKilled(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	dev := bed.Device(1)
	dev.Run("limit", "--download", "16KB").OK() // The first block then takes minutes.
	bed.Device(2).Write("film", string(randomBytes(16<<20)))
	require.Eventually(t, func() bool { _, err := os.Stat(dev.Path("film")); return err == nil }, time.Minute, 10*time.Millisecond)
	reader := exec.Command("cat", dev.Path("film"))
	require.NoError(t, reader.Start())
	time.Sleep(time.Second)
	require.NoError(t, reader.Process.Kill())
	ended := make(chan error, 1)
	go func() { ended <- reader.Wait() }()
	defer dev.Run("limit", "--download", "0")
	require.Eventually(t, func() bool { return len(ended) == 1 }, time.Minute, 10*time.Millisecond)
}

func TestAClientMountedThroughALinkUnmounts(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	dev := bed.Device(1)
	bed.Shutdown(dev.Name)
	require.NoError(t, os.Rename(dev.Mount, dev.Mount+".real"))
	require.NoError(t, os.Symlink(dev.Mount+".real", dev.Mount))
	bed.Restart(dev.Name)
	require.Eventually(t, func() bool { _, err := os.Stat(dev.Path("")); return err == nil }, time.Minute, 10*time.Millisecond)
	dev.Wait()
	bed.Shutdown(dev.Name)
	_, err := os.ReadDir(dev.Mount)
	require.NoError(t, err)
}
