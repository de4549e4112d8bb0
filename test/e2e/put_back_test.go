package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/store/shm"
	"vouch/internal/device/upkeep/unsentlog"
	"vouch/internal/identity"
	"vouch/internal/testbed"
)

func TestUnsentWorkIsNamedThoughTheMachineRestartsBeforeTheStateIsPutBack(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	ana, backup := bed.Device(1), filepath.Join(t.TempDir(), "backup")
	credentials, err := identity.LoadCredentials(ana.State)
	require.NoError(t, err)
	outside := shm.For(ana.State, ana.Name+string(credentials.Cluster()))
	notes := func() string {
		dir, err := outside.Lasting(unsentlog.UnsentName)
		require.NoError(t, err)
		text, err := os.ReadFile(filepath.Join(dir, unsentlog.UnsentName))
		require.NoError(t, err)
		return string(text)
	}
	reboot := func(meanwhile func()) {
		bed.Signal(ana.Name, syscall.SIGTERM) // Shutdown would kill a client that is slow to stop.
		require.Eventually(t, func() bool { return syscall.Kill(bed.PID(ana.Name), 0) != nil }, testbed.Patience, 10*time.Millisecond)
		memory, err := outside.Directory()
		require.NoError(t, err)
		require.NoError(t, os.RemoveAll(memory))
		meanwhile()
		bed.Restart(ana.Name)
		require.Eventually(t, func() bool { return ana.Run("status").Code == 0 }, testbed.Patience, 10*time.Millisecond)
	}
	ana.Write("doc", "old")
	ana.Wait()
	reboot(func() {
		require.NotContains(t, notes(), `"Sealed"`)
		require.NoError(t, exec.Command("cp", "-a", ana.State, backup).Run())
	})
	ana.Run("pause", "--persist").OK()
	ana.Write("doc", "new")
	reboot(func() { require.Contains(t, notes(), `"Sealed"`) })
	require.NotContains(t, ana.Run("status").OK(), "undone")

	reboot(func() {
		require.NoError(t, os.RemoveAll(ana.State))
		require.NoError(t, os.Rename(backup, ana.State))
	})
	ana.Wait()
	require.Regexp(t, `shared/doc.*undone`, ana.Run("status").OK())
	require.NotContains(t, notes(), `"Sealed"`)
}
