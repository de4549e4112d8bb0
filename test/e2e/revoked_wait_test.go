package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestWaitOnARevokedDeviceNamesItsUnsentFilesWithoutTimingOut(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	ana := bed.Device(1)
	bed.RunAdmin("device", "revoke", ana.Name).OK()
	soon(t, "it has heard", func() bool { return strings.Contains(ana.Run("status").Stdout, "revoked") })
	ana.Run("wait", "--timeout", "2m").Fails(1, "enrolled again")
	ana.Write("work", "unsent")
	for _, restarts := range []bool{false, true} {
		if restarts {
			bed.Shutdown(ana.Name)
			bed.Restart(ana.Name)
		}
		result := ana.Run("wait", "--timeout", "2m")
		result.Fails(1, "enrolled again")
		require.Regexp(t, `(?s)shared/work: .*has been revoked`, result.Stderr)
	}
}
