package testbed

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/config"
	"vouch/internal/demo"
)

// StartFrom is Start with an older program, which also creates the cluster. After
// upgrade is called, whatever is restarted runs this version, as after installing a package.
func StartFrom(t testing.TB, older string, devices int) (b *Bed, upgrade func()) {
	dir, installed := t.TempDir(), filepath.Join(t.TempDir(), "vouch")
	require.NoError(t, os.Symlink(older, installed))
	plan, err := cluster.LocalPlan(3, 4, 2) // Ports stay claimed only as long as the process that chose them runs.
	require.NoError(t, err)
	require.NoError(t, config.Save(installed+".toml", plan))
	output, err := exec.Command(installed, "admin", "cluster", "init", installed+".toml", dir).CombinedOutput()
	require.NoError(t, err, "%s", output)
	founder, err := demo.Start(demo.Process{Argv: []string{installed, "demo", "--dir", dir}, Log: installed + ".log"})
	require.NoError(t, err)
	t.Cleanup(founder.Stop)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, err := demo.ReadLayout(dir)
		log, _ := os.ReadFile(founder.Log)
		require.NoError(c, err, "%s", log)
	}, Patience, 20*time.Millisecond)
	founder.Stop()
	return start(t, installed, dir, devices), func() {
		require.NoError(t, os.Remove(installed))
		require.NoError(t, os.Symlink(Program, installed))
	}
}
