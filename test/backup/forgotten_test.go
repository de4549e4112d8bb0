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

func TestWhatWasDecidedAfterABackupOutlastsItsRestore(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 5), t.TempDir()
	stays, removed, frozen, absent, revoked := bed.Device(1), bed.Device(2), bed.Device(3), bed.Device(4), bed.Device(5)
	stays.Write("before", "moved later")
	bed.Sync()
	take(bed, archive)
	require.NoError(t, os.Rename(absent.Path("before"), absent.Path("after")))
	bed.Sync()
	bed.Shutdown(absent.Name)
	bed.Shutdown(removed.Name) // It never hears of that, so only a colleague can tell.
	bed.RunAdmin("member", "remove", "shared", removed.Name).OK()
	bed.RunAdmin("device", "freeze", frozen.Name).OK()
	bed.RunAdmin("device", "revoke", revoked.Name).OK()
	require.Eventually(t, func() bool {
		kept, _ := os.ReadFile(filepath.Join(stays.State, "restrictions"))
		return bytes.Contains(kept, []byte(revoked.Name))
	}, testbed.Patience, 10*time.Millisecond)
	bed.Shutdown(stays.Name)

	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	bed.Restart("gateway1")
	for _, d := range []testbed.Device{removed, stays} {
		bed.Restart(d.Name)
		require.Eventually(t, func() bool { return d.Run("status").Code == 0 }, testbed.Patience, 10*time.Millisecond)
	}
	stays.Write("secret", "for members")
	stays.Wait()
	removed.Run("wait")
	revoked.Run("wait", "--timeout", "3s")
	frozen.Wait()
	frozen.Write("harm", "scrambled")
	frozen.Run("wait", "--timeout", "3s")
	stays.Wait()

	found := func(path, fault string) error {
		if _, err := os.Stat(path); err != nil {
			return nil
		}
		return errors.New(fault)
	}
	require.NoFileExists(t, removed.Path("secret"))
	require.NoFileExists(t, revoked.Path("secret"))
	require.FileExists(t, frozen.Path("secret"))
	require.NoFileExists(t, stays.Path("harm"))
	bed.RunAdmin("device", "thaw", frozen.Name).OK()
	frozen.Wait()
	stays.Wait()
	require.FileExists(t, stays.Path("harm"))
	known.Fails(t, "an absent author", found(stays.Path("before"), "the move of an absent author is undone"))
}
