package e2e

import (
	"errors"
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

func TestAStateMustBeEmptyAndOutsideEveryMount(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	dev, dir := bed.Device(1), t.TempDir()
	token, mount := strings.TrimSpace(bed.RunAdmin("device", "add", "new").OK()), filepath.Join(dir, "mount")
	require.NoError(t, errors.Join(os.MkdirAll(filepath.Join(dir, "documents/drafts"), 0o755), os.WriteFile(filepath.Join(dir, "documents/drafts/journal"), []byte("mine"), 0o644),
		os.Mkdir(mount, 0o755), os.Symlink(mount, filepath.Join(dir, "link"))))
	for state, why := range map[string]string{
		dev.Path("state"):                "key would sync",
		filepath.Join(dir, "link/state"): "key would sync",
		filepath.Join(dir, "documents"):  "choose an empty --state",
	} {
		testbed.Run(t, "enrol", token, "--state", state, "--mount", mount).Fails(1, why)
		require.NoFileExists(t, filepath.Join(state, identity.PendingKeyFile))
	}
	state := filepath.Join(dir, "state")
	require.NoError(t, errors.Join(os.Mkdir(state, 0o700), os.Symlink(state, filepath.Join(dir, "to-state"))))
	for _, mount := range []string{dev.Path("mount"), filepath.Join(dir, "to-state/mount")} {
		testbed.Run(t, "enrol", token, "--state", state, "--mount", mount).Fails(1, "choose another --mount")
		require.NoDirExists(t, mount)
	}
	testbed.Run(t, "enrol", token, "--state", state, "--mount", mount).OK()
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
