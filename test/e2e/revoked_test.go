package e2e

import (
	"testing"

	"vouch/internal/testbed"
)

func TestAWaitOnARevokedDeviceNamesWhatCannotLeave(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	d := bed.Device(1)
	d.Wait()
	d.Run("pause").OK()
	d.Write("unsent", "work")
	bed.RunAdmin("device", "revoke", "dev1").OK()
	for _, gateway := range []string{"gateway1", "gateway2"} { // So that none admits it under an old lease.
		bed.Kill(gateway)
		bed.Restart(gateway)
	}
	d.Run("resume").OK()
	d.Run("wait", "--timeout", "2m").Fails(1, "shared/unsent: this device is revoked")
}
