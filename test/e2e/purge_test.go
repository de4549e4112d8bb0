package e2e

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func incompressible(size int) string {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return string(data)
}

// filesWith skips what goes as it looks.
func filesWith(text string, roots ...string) (found []string) {
	for _, root := range roots {
		_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) {
					found = append(found, path)
				}
			}
			return nil
		})
	}
	return found
}

func TestAPurgedFileLeavesEveryDisk(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 3)
	ana, ben := bed.Device(1), bed.Device(2)
	var disks []string
	for _, server := range bed.Servers {
		disks = append(disks, server.Dir)
	}
	secrets, common := []string{incompressible(40), incompressible(40)}, incompressible(40)
	ana.Write("ballast", incompressible(60<<10)) // So that the secrets are too small a part of their pack for it to be rewritten.
	ana.Write("copy", common)
	for _, text := range []string{secrets[0], common, secrets[1]} {
		ana.Write("pay", text)
		bed.Sync()
	}
	ana.Write("pay (conflict from dev2 2027-01-05 1412)", "lost a race")
	bed.Sync()
	bed.RunAdmin("fsck", "--repair").OK()
	history := ana.History("pay")
	var away string
	for _, server := range bed.Servers {
		if filesWith(secrets[0], server.Dir) != nil {
			away = server.Name
		}
	}
	bed.Shutdown(away)
	bed.Shutdown("dev2")
	bed.Shutdown("dev3")
	require.NoError(t, os.RemoveAll(filepath.Join(bed.Device(3).State, "index")))

	bed.RunAdmin("purge", "shared/pay").Fails(1, "nothing was changed")
	bed.RunAdmin("purge", "shared/absent", "--yes").Fails(1, "no file has the path")
	bed.RunAdmin("purge", "shared/", "--yes").Fails(2, "FOLDER/PATH")
	said := bed.RunAdmin("purge", "shared/pay", "--yes").OK()
	require.Contains(t, said, "shared/copy\n")
	require.Contains(t, said, "shared/pay (conflict from dev2")
	require.NotContains(t, said, "ballast")
	require.Contains(t, bed.RunAdmin("audit", "--json").OK(), `done: purge \"shared/pay\"`)
	require.Regexp(t, `(?s)"unreachable".*`+away+`.*"unerased".*`+away, bed.RunAdmin("gc", "--json").OK())

	bed.Restart(away)
	bed.AwaitReady(away)
	bed.Restart("dev2")
	bed.Restart("dev3")
	bed.Sync()
	bed.RunAdmin("gc").OK()
	require.NotContains(t, bed.RequireSame(), "pay")
	for _, revision := range history {
		ben.Run("cat", ben.Path("pay"), "--revision", revision.Revision).Fails(1, "")
	}
	for _, secret := range secrets {
		require.Empty(t, filesWith(secret, disks...))
		require.Eventually(t, func() bool { return filesWith(secret, ana.State, ben.State, bed.Device(3).State) == nil }, time.Minute, 100*time.Millisecond)
	}
	require.Equal(t, common, ben.Run("cat", ben.Path("copy"), "--revision", ben.History("copy")[0].Revision).OK())
	bed.RunAdmin("fsck", "--repair").OK()
}
