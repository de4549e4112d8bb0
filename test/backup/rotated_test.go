package backup_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
	"vouch/internal/testbed/known"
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

	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	bed.Restart("gateway1")
	comeBack(t, bed, stays)
	stays.Write("secret", "for members")
	stays.Wait()
	comeBack(t, bed, removed)
	removed.Run("wait")
	var fault error
	if _, err := os.Stat(removed.Path("secret")); err == nil {
		fault = errors.New("the removed member has the new file")
	}
	known.Fails(t, "has the new file", fault)
}
