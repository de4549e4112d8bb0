package backup_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// stopped returns a bed whose second device is stopped by the brake, with a file that must not leave.
func stopped(t *testing.T) (*testbed.Bed, testbed.Device) {
	bed := testbed.Start(t, 2)
	bed.RunAdmin("folder", "threshold", "shared", "10").OK()
	for i := range 30 {
		bed.Device(1).Write(fmt.Sprint(i), "theirs")
	}
	bed.Sync()
	sick := bed.Device(2)
	for i := range 30 {
		require.NoError(t, os.Remove(sick.Path(fmt.Sprint(i))))
	}
	sick.Write("ransom", "pay")
	sick.Run("wait").Fails(1, "brake")
	return bed, sick
}

func awaitRelease(t *testing.T, d testbed.Device) {
	require.Eventually(t, func() bool { return d.Run("wait").Code == 0 }, testbed.Patience, 100*time.Millisecond)
}

func TestARestoredStopTakesNoLaterWork(t *testing.T) {
	t.Parallel()
	for _, repeated := range []bool{false, true} {
		t.Run(fmt.Sprint("the order is repeated: ", repeated), func(t *testing.T) {
			t.Parallel()
			bed, sick := stopped(t)
			archive := t.TempDir()
			take(bed, archive)
			bed.RunAdmin("device", "discard", sick.Name).OK()
			awaitRelease(t, sick)
			sick.Write("later", "good work")
			bed.Sync()

			beginRestore(t, bed, archive)
			bed.RunAdmin("restore", "load", archive).OK()
			if repeated {
				bed.RunAdmin("device", "discard", sick.Name).OK()
			}
			bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
			bed.Restart("gateway1")
			awaitRelease(t, sick)
			require.Equal(t, "good work", sick.Read("later"))
			bed.RequireSame()
			require.NoFileExists(t, bed.Device(1).Path("ransom"))
		})
	}
}

func TestAnOrderThatWasObeyedAfterTheBackupIsNotObeyedAgain(t *testing.T) {
	t.Parallel()
	bed, sick := stopped(t)
	archive := t.TempDir()
	bed.Shutdown(sick.Name)
	bed.RunAdmin("device", "discard", sick.Name).OK()
	take(bed, archive)
	bed.Restart(sick.Name)
	awaitRelease(t, sick)
	sick.Write("later", "good work")
	bed.Sync()
	bed.Shutdown(bed.Device(1).Name)
	sick.Run("pause").OK()
	sick.Write("offline", "more work")

	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	bed.Restart("gateway1")
	sick.Run("resume").OK()
	awaitRelease(t, sick)
	require.Equal(t, []string{"good work", "more work"}, []string{sick.Read("later"), sick.Read("offline")})
}

func TestARestoredOrderTakesNoLaterWorkThoughAnotherStopFollowed(t *testing.T) {
	t.Parallel()
	for _, decision := range []string{"discard", "approve"} {
		t.Run(decision, func(t *testing.T) {
			t.Parallel()
			bed, sick := stopped(t)
			archive := t.TempDir()
			take(bed, archive)
			bed.RunAdmin("device", decision, sick.Name).OK()
			awaitRelease(t, sick)
			sick.Write("later", "good work")
			for i := range 30 {
				bed.Device(1).Write(fmt.Sprint("more", i), "theirs")
			}
			bed.Sync()
			for i := range 30 {
				require.NoError(t, os.Remove(sick.Path(fmt.Sprint("more", i))))
			}
			sick.Run("wait").Fails(1, "brake")
			bed.RunAdmin("device", "discard", sick.Name).OK()
			awaitRelease(t, sick)
			bed.Sync()

			beginRestore(t, bed, archive)
			bed.RunAdmin("restore", "load", archive).OK()
			bed.RunAdmin("folder", "threshold", "shared", "default").OK() // So that what was approved passes.
			bed.RunAdmin("device", "discard", sick.Name).OK()
			bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
			bed.Restart("gateway1")
			require.Eventually(t, func() bool { return bed.RunAdmin("device", "discard", sick.Name, "shared").Code == 1 }, testbed.Patience, 100*time.Millisecond)
			awaitRelease(t, sick)
			bed.Sync()
			require.Equal(t, "good work", bed.Device(1).Read("later"))
		})
	}
}

func TestARestoredOrderToDiscardIsObeyed(t *testing.T) {
	t.Parallel()
	bed, sick := stopped(t)
	archive := t.TempDir()
	bed.Shutdown(sick.Name)
	bed.RunAdmin("device", "discard", sick.Name).OK()
	take(bed, archive)
	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	bed.Restart("gateway1")
	bed.Restart(sick.Name)
	awaitRelease(t, sick)
	bed.RequireSame()
	require.NoFileExists(t, bed.Device(1).Path("ransom"))
}
