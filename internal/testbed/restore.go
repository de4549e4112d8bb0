package testbed

import (
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/config"
)

// BeginRestore loses the servers, and starts new metadata and block servers that wait for the archive's newest backup.
func (b *Bed) BeginRestore(archive string) (advice string) {
	t := b.t
	old := t.TempDir()
	for _, server := range b.Servers {
		b.Kill(server.Name)
		require.NoError(t, os.Rename(filepath.Join(b.Dir, server.Name), filepath.Join(old, server.Name)))
	}
	require.NoError(t, os.RemoveAll(b.Admin))
	plan, err := cluster.LocalPlan(3, 4, 2)
	require.NoError(t, err)
	plan.Servers[7].Address, plan.Servers[7].Listen = b.Server("gateway1").Address, b.Server("gateway1").Address
	planFile := filepath.Join(old, "plan.toml")
	require.NoError(t, config.Save(planFile, plan))
	setUp := Run(t, "admin", "restore", "init", archive, planFile, b.Dir, "--authority", filepath.Join(old, "meta1"))
	setUp.OK()
	for _, server := range b.Servers[:7] {
		b.Restart(server.Name)
	}
	return setUp.Stderr
}
