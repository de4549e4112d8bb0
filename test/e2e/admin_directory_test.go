package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestAnAdministratorsDirectory(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	dev, dir := bed.Device(1), filepath.Join(t.TempDir(), "admin")
	bed.RunAdmin("add-admin", dev.Name, dir).OK()
	run := func(args ...string) testbed.Result {
		return testbed.Run(t, append([]string{"admin", "--admin", dir}, args...)...)
	}

	t.Run("does not hold the locks of a device of its name", func(t *testing.T) {
		dev.Write("locked", "in use")
		dev.Wait()
		dev.Run("lock", dev.Path("locked")).OK()
		run("folder", "empty", "shared", "--yes")
		dev.Wait()
		require.Equal(t, "in use", dev.Read("locked"))
	})

	t.Run("learns of metadata servers that others have added", func(t *testing.T) {
		settings := fmt.Sprintf("version = 1\nmeta = [%q]\n", bed.Server("meta1").Address)
		require.NoError(t, os.WriteFile(filepath.Join(dir, "admin.toml"), []byte(settings), 0o600))
		run("backup", t.TempDir()).OK()
		bed.Kill("meta1")
		run("backup", t.TempDir()).OK()
	})
}
