package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// loseTwoDisks leaves only that of meta3, which has been down.
func loseTwoDisks(t *testing.T, bed *testbed.Bed, dir string) {
	for _, name := range []string{"meta1", "meta2"} {
		bed.Shutdown(name)
		require.NoError(t, os.RemoveAll(filepath.Join(dir, name, "data")))
	}
}

func recoverFromTheThird(t *testing.T, bed *testbed.Bed) {
	for _, name := range []string{"meta1", "meta2", "meta3"} {
		bed.Restart(name)
	}
	soon(t, "every server waits", func() bool {
		return strings.Count(bed.RunAdmin("cluster", "status").Stderr, "a majority lost their disks") >= 3
	})
	bed.RunAdmin("cluster", "recover", "--accept-loss").OK()
}

func TestSavesMadeDuringAStoppageFollowThoseThatItsRecoveryLost(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	bed := testbed.StartIn(t, dir, 1)
	author := bed.Device(1)
	author.Write("old", "one")
	author.Wait()
	bed.Shutdown("meta3")
	require.NoError(t, os.Mkdir(author.Path("d"), 0o755))
	author.Write("old", "two")
	author.Write("d/new", "two")
	author.Wait()
	loseTwoDisks(t, bed, dir)
	author.Write("d/new", "three")
	author.Write("old", "three")
	recoverFromTheThird(t, bed)
	author.Wait()
	require.Equal(t, []string{"three", "three"}, []string{author.Read("old"), author.Read("d/new")})
	names, err := os.ReadDir(author.Path("."))
	require.NoError(t, err)
	require.Len(t, names, 2)
}

func TestARecoveryKeepsTheKeysThatServersUse(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	bed := testbed.StartIn(t, dir, 1)
	bed.Shutdown("meta3")
	bed.RunAdmin("server", "rekey", "meta1", "meta2", "gateway1", "gateway2").OK()
	bed.RunAdmin("add-admin", "bob", filepath.Join(t.TempDir(), "bob")).OK()
	loseTwoDisks(t, bed, dir)
	recoverFromTheThird(t, bed)
	bed.RunAdmin("add-admin", "bob", filepath.Join(t.TempDir(), "bob")).Fails(1, "already")
	bed.Device(1).Write("saved", "saved")
	bed.Device(1).Wait()
}

func TestARecoveryThatLosesNothingBringsNoPurgedFileBack(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	absent, colleague := bed.Device(1), bed.Device(2)
	absent.Write("purged", "secret")
	bed.Sync()
	bed.Shutdown("dev1")
	require.NoError(t, os.Remove(colleague.Path("purged")))
	colleague.Wait()
	bed.RunAdmin("folder", "drop-history", "shared", "--yes").OK()
	bed.Kill("meta3")
	bed.Shutdown("meta2")
	bed.Restart("meta2")
	soon(t, "it waits", func() bool {
		said := bed.RunAdmin("cluster", "status").Stderr
		return strings.Contains(said, "until it hears from meta3") && strings.Contains(said, "no leader for groups 0 to")
	})
	bed.RunAdmin("cluster", "recover", "--accept-loss").OK()
	colleague.Write("later", "text")
	colleague.Wait()
	bed.Restart("dev1")
	bed.Sync()
	require.NoFileExists(t, colleague.Path("purged"))
	require.NoFileExists(t, absent.Path("purged"))
}
