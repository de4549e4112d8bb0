package backup_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

const rottenText = "the last good copy"

// startWithRot leaves every server's copy of plate rotten, unnoticed.
func startWithRot(t *testing.T) *testbed.Bed {
	bed := testbed.Start(t, 1).WithoutVault()
	dev := bed.Device(1)
	dev.Write("plate", rottenText)
	dev.Write("other", "safe elsewhere")
	dev.Wait()
	require.Eventually(t, func() bool { return bed.RunAdmin("fsck").Code == 0 }, testbed.Patience, 100*time.Millisecond)
	for _, name := range []string{"gateway1", "gateway2"} { // Their caches would mend it.
		bed.Shutdown(name)
		bed.Restart(name)
		bed.AwaitReady(name)
	}
	dev.Wait()
	rotten := 0
	for _, server := range bed.Servers {
		paths, err := filepath.Glob(filepath.Join(server.Dir, "packs", "*"))
		require.NoError(t, err)
		rotten += flip(t, paths, rottenText)
	}
	require.GreaterOrEqual(t, rotten, 3)
	return bed
}

func TestEvictionKeepsAFileWhoseEveryCopyHasRottedUnnoticed(t *testing.T) {
	t.Parallel()
	dev := startWithRot(t).Device(1)
	dev.Run("evict", dev.Path("plate")).Fails(1, "the servers lack some of their bytes")
	require.Equal(t, rottenText, dev.Read("plate"))
}

func TestAWipeKeepsAFileWhoseBlockTheServersHaveLost(t *testing.T) {
	t.Parallel()
	bed := startWithRot(t)
	dev := bed.Device(1)
	bed.Shutdown(dev.Name)
	bed.RunAdmin("backup", t.TempDir()).Fails(1, "it lacks 1 blocks") // Reading it finds the rot.
	bed.RunAdmin("device", "revoke", dev.Name, "--wipe").OK()
	bed.Restart(dev.Name)
	require.Eventually(t, func() bool {
		return strings.Contains(bed.RunAdmin("device", "wipes", dev.Name).Stdout, "are removed")
	}, testbed.Patience, 100*time.Millisecond)
	require.NoFileExists(t, dev.Path("other"))
	require.Equal(t, rottenText, dev.Read("plate"))
}
