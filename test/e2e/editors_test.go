package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device"
	"vouch/internal/identity"
	"vouch/internal/testbed"
)

// The test's own process is the editor.

func TestAnEditorOutlivesAStateThatIsRestoredFromABackup(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	ana, ben := bed.Device(1), bed.Device(2)
	backup := filepath.Join(t.TempDir(), "backup")
	bed.Shutdown(ana.Name)
	require.NoError(t, exec.Command("cp", "-a", ana.State, backup).Run())
	bed.Restart(ana.Name)
	ben.Write("changed", "5")
	ben.Write("unchanged", "5")
	bed.Sync()
	ana.Read("changed")
	ana.Read("unchanged")

	bed.Shutdown(ana.Name)
	require.NoError(t, os.RemoveAll(ana.State))
	require.NoError(t, exec.Command("cp", "-a", backup, ana.State).Run())
	ben.Write("changed", "theirs")
	bed.Restart(ana.Name)
	bed.Sync()
	ana.Write("changed", "mine")
	ana.Write("unchanged", "mine")
	bed.Sync()
	require.Len(t, bed.RequireSame(), 3)
	require.Equal(t, "theirs", ben.Read("changed"))
	require.Equal(t, "mine", ben.Read("unchanged"))
}

func TestAnEditorOutlivesBothTheStateAndTheSharedMemory(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	ana, ben := bed.Device(1), bed.Device(2)
	ben.Write("doc", "first")
	bed.Sync()
	ana.Read("doc")

	bed.Shutdown(ana.Name)
	require.NoError(t, device.FreeMemory(ana.State))
	items, err := os.ReadDir(ana.State)
	require.NoError(t, err)
	for _, item := range items {
		if item.Name() != identity.CredentialsFile && item.Name() != device.SettingsFile {
			require.NoError(t, os.RemoveAll(filepath.Join(ana.State, item.Name())))
		}
	}
	ben.Write("doc", "theirs")
	bed.Restart(ana.Name)
	bed.Sync()
	ana.Write("doc", "mine")
	bed.Sync()
	require.Len(t, bed.RequireSame(), 2)
	require.Equal(t, "theirs", ben.Read("doc"))
}

func TestAReplacedDirectoryMakesAnEditorStaleButNotANewProgram(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	ana, ben := bed.Device(1), bed.Device(2)
	fill := func(text string) {
		require.NoError(t, os.Mkdir(ben.Path("d"), 0o755))
		ben.Write("d/edited", text)
		ben.Write("d/copied", text)
		bed.Sync()
	}
	fill("old")
	ana.Read("d/edited")
	require.NoError(t, os.Rename(ben.Path("d"), ben.Path("old")))
	fill("theirs")

	ana.Write("d/edited", "mine")
	time.Sleep(1100 * time.Millisecond) // Some kernels keep a name for a second after they are told to drop it.
	require.NoError(t, exec.Command("cp", ana.Path("old/copied"), ana.Path("d/copied")).Run())
	bed.Sync()
	require.Equal(t, "theirs", ben.Read("d/edited"))
	require.Equal(t, "old", ben.Read("d/copied"))
	require.Len(t, testbed.Tree(t, ben.Path("d")), 3)
}
