package backup_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestARemovalOutlastsARestoreThoughItsWitnessMissedARotation(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 2), t.TempDir()
	stays, removed := bed.Device(1), bed.Device(2)
	bed.Sync()
	take(bed, archive)
	bed.Shutdown(removed.Name)
	bed.RunAdmin("member", "remove", "shared", removed.Name).OK()
	require.Eventually(t, func() bool {
		kept, _ := os.ReadFile(filepath.Join(stays.State, "restrictions"))
		return bytes.Contains(kept, []byte(removed.Name))
	}, testbed.Patience, 10*time.Millisecond)
	bed.Shutdown(stays.Name)
	bed.RunAdmin("authority", "rotate").OK()

	beginRestoreWithoutDecisions(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	bed.Restart("gateway1")
	comeBack(t, bed, stays)
	stays.Write("secret", "for members")
	stays.Wait()
	comeBack(t, bed, removed)
	removed.Run("wait")
	require.NoFileExists(t, removed.Path("secret"))
	require.Contains(t, bed.RunAdmin("audit").OK(), "as device "+stays.Name+" says")
}
