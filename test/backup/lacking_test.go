package backup_test

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestNoDeviceEvictsWhatARestoreLacks(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 1), t.TempDir()
	ana, rotten, sound := bed.Device(1), noise(1, 100_000), noise(2, 100_000)
	ana.Write("rotten", rotten)
	ana.Write("sound", sound)
	bed.Sync()
	take(bed, archive)
	require.Equal(t, 1, flip(t, packPaths(t, archive), rotten[:100]))
	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).Fails(1, "fsck --repair")
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	bed.Restart("gateway1")
	ana.Wait()
	require.Eventually(t, func() bool {
		var status struct{ Counts map[string]int }
		_ = json.Unmarshal([]byte(bed.RunAdmin("cluster", "status", "--json").Stdout), &status) // Else it counts none.
		return status.Counts["lost_blocks"] > 0
	}, testbed.Patience, 100*time.Millisecond)

	ana.Run("limit", "--disk", "1B").OK()
	require.Eventually(t, func() bool { _, err := os.Stat(ana.Stored("sound")); return err != nil }, testbed.Patience, 10*time.Millisecond)
	ana.Run("evict", ana.Path("rotten")).Fails(1, "the servers lack")
	bed.RunAdmin("fsck", "--repair")
	require.Eventually(t, func() bool { return ana.Run("evict", ana.Path("rotten")).Code == 0 }, testbed.Patience, 100*time.Millisecond)
	require.Equal(t, rotten, ana.Read("rotten"))
}
