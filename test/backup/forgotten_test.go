package backup_test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
	"vouch/internal/testbed/known"
)

func TestWhatWasDecidedAfterABackupOutlastsItsRestore(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 4), t.TempDir()
	stays, removed, frozen, absent := bed.Device(1), bed.Device(2), bed.Device(3), bed.Device(4)
	stays.Write("before", "moved later")
	bed.Sync()
	take(bed, archive)
	require.NoError(t, os.Rename(absent.Path("before"), absent.Path("after")))
	bed.Sync()
	bed.Shutdown(absent.Name)
	bed.RunAdmin("member", "remove", "shared", removed.Name).OK()
	bed.RunAdmin("device", "freeze", frozen.Name).OK()

	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	bed.Restart("gateway1")
	stays.Write("secret", "for members")
	stays.Wait()
	removed.Run("wait")
	frozen.Run("wait")
	_ = os.WriteFile(frozen.Path("harm"), nil, 0o600) // It may rightly be refused.
	frozen.Run("wait")
	stays.Wait()

	found := func(path, fault string) error {
		if _, err := os.Stat(path); err != nil {
			return nil
		}
		return errors.New(fault)
	}
	known.Races(t, "a removed member", found(removed.Path("secret"), "a removed member has a new file"))
	known.Races(t, "a frozen device", found(stays.Path("harm"), "a frozen device's save has spread"))
	known.Fails(t, "an absent author", found(stays.Path("before"), "the move of an absent author is undone"))
}
