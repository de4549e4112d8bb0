package e2e

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestWaitCoversAFolderThatTheDeviceHasYetToHearOf(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	newcomer := bed.Device(2)
	bed.Sync()
	bed.RunAdmin("member", "remove", "shared", "dev2").OK()
	soon(t, "it has left", func() bool { return strings.Contains(newcomer.Run("status").OK(), "no longer a member") })
	bed.Device(1).Write("brief", "read me")
	bed.Device(1).Wait()

	signalGateways := func(signal syscall.Signal) {
		bed.Signal("gateway1", signal)
		bed.Signal("gateway2", signal)
	}
	signalGateways(syscall.SIGSTOP)
	bed.RunAdmin("member", "add", "shared", "dev2").OK()
	waited := newcomer.Run("wait", "--timeout", "500ms")
	signalGateways(syscall.SIGCONT)
	waited.Fails(1, "not in sync")
	newcomer.Wait()
	require.Equal(t, "read me", newcomer.Read("brief"))
}
