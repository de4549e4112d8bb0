package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestALostFolderCanBeForgottenAndComeBack(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	a, b := bed.Device(1), bed.Device(2)
	a.Write("shots/plate", strings.Repeat("pixels", 1<<20))
	a.Write("doc", "synced")
	bed.Sync()
	b.Run("forget", b.Path(".")).Fails(1, "still has")
	b.Run("pause").OK()
	b.Write("shots/unsent", "work")
	bed.RunAdmin("member", "remove", "shared", "dev1", "dev2").OK()
	b.Run("resume").OK()
	for _, d := range []testbed.Device{a, b} {
		soon(t, "it has heard", func() bool { return strings.Contains(d.Run("status").Stdout, "no longer a member") })
	}
	b.Run("forget", b.Path("shots")).Fails(1, "not a whole folder")
	b.Run("forget", b.Path(".")).Fails(1, "shots/unsent")
	require.Equal(t, "synced", b.Read("doc"))
	a.Run("forget", "shared").OK()
	b.Run("forget", b.Path("."), "--force").OK()
	bed.Kill("dev1")
	bed.Restart("dev1")
	soon(t, "it is back", func() bool { return a.Run("status").Code == 0 })
	for _, d := range []testbed.Device{a, b} {
		folders, err := os.ReadDir(d.Mount)
		require.NoError(t, err)
		require.Empty(t, folders)
		require.NoDirExists(t, d.Path("."))
		require.Empty(t, d.Status().Problems)
		soon(t, "its bytes are gone", func() bool {
			left, _ := filepath.Glob(d.Stored("*"))
			return len(left) == 0
		})
	}

	bed.RunAdmin("member", "add", "shared", "dev1", "dev2").OK()
	for _, d := range []testbed.Device{a, b} {
		soon(t, "it has the folder again", func() bool { _, err := os.Stat(d.Path("doc")); return err == nil })
	}
	require.Len(t, bed.RequireSame(), 3)
	require.Len(t, a.History("doc"), 1)
}

func TestALostFoldersFilesCountAgainstNoBudget(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	a, b := bed.Device(1), bed.Device(2)
	a.Write("plate", strings.Repeat("pixels", 1<<20))
	bed.RunAdmin("folder", "create", "live").OK()
	bed.RunAdmin("member", "add", "live", "dev1", "dev2").OK()
	bed.Sync()
	bed.RunAdmin("folder", "delete", "shared", "--yes").OK()
	soon(t, "it has heard", func() bool { return strings.Contains(b.Run("status").Stdout, "no longer a member") })
	b.Run("limit", "--disk", "4MiB").OK()
	a.Write("../live/today", strings.Repeat("x", 2<<20))
	soon(t, "the live file is kept whole", func() bool {
		return strings.Contains(b.Run("du", "live", "--json").Stdout, "\"stored_bytes\": 2097152")
	})
	require.Len(t, b.Read("plate"), 6<<20)
}
