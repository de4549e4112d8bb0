package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"vouch/internal/device"
	"vouch/internal/identity"
	"vouch/internal/testbed"
)

func TestEnrollingAgainStartsFromTheFileThatIsLeft(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	dev := bed.Device(1)
	dev.Write("kept", "kept")
	dev.Wait()
	dev.Run("limit", "--disk", "1GiB").OK()
	bed.Shutdown("dev1")
	before, err := device.LoadSettings(dev.State)
	require.NoError(t, err)
	enrolWithout := func(lost string) {
		require.NoError(t, os.Remove(filepath.Join(dev.State, lost)))
		dev.Run("enrol", strings.TrimSpace(bed.RunAdmin("device", "add", "dev1", "--keep").OK()), "--mount", dev.Mount).OK()
	}

	enrolWithout(identity.CredentialsFile)
	after, err := device.LoadSettings(dev.State)
	require.NoError(t, err)
	require.ElementsMatch(t, before.Gateways, after.Gateways)
	after.Gateways = before.Gateways
	require.Equal(t, before, after)

	enrolWithout(device.SettingsFile)
	bed.Restart("dev1")
	dev.Wait()
	require.Equal(t, "kept", dev.Read("kept"))
}

func TestADemoStartsAfterAnEnrolmentWhoseAnswerWasLost(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	bed.Stop()
	require.NoError(t, os.RemoveAll(bed.Device(1).State))
	bed.Resume(1)
	bed.Device(1).Write("new", "new")
	bed.Device(1).Wait()
}

func TestAMountPointThatAnotherDeviceIsTakingIsRefused(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	dev := bed.Device(1)
	bed.Shutdown("dev1")
	other := flock.New(dev.Mount, flock.SetFlag(os.O_RDONLY))
	require.NoError(t, other.Lock())
	dev.Run("device").Fails(1, "in use by another device")
	require.NoError(t, other.Unlock())
	bed.Restart("dev1")
	dev.Wait()
}
