package vault

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestADemoKeepsAVaultAndItsCopyKeepsAnother(t *testing.T) {
	t.Parallel()
	b := &bed{Bed: testbed.Start(t, 1), t: t}
	b.connect()
	b.key = b.VaultKey
	b.Device(1).Write("first", "in both")
	b.flush()
	require.Equal(t, b.Vault, b.status().Place)
	b.Stop()

	copied := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, exec.Command("cp", "-a", b.Dir, copied).Run())
	require.NoError(t, exec.Command("rm", "-r", filepath.Join(copied, "dev1")).Run())
	original := b.Dir
	b.Dir = copied
	b.Resume(0)
	b.RunAdmin("purge", "shared/first", "--yes").OK()
	b.RunAdmin("backups", "drop", "--before", "now").OK()
	b.key = b.VaultKey
	require.Empty(t, b.decrypted())
	b.key = filepath.Join(original, filepath.Base(b.VaultKey))
	require.Equal(t, []string{"in both"}, b.decrypted())

	b.Stop()
	require.NoError(t, exec.Command("rm", "-r", b.Vault).Run())
	b.Dir += " without its vault"
	require.NoError(t, exec.Command("mv", copied, b.Dir).Run())
	b.Resume(0)
	b.RunAdmin("backup").OK()
}
