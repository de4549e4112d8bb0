package e2e

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/node"
	"vouch/internal/testbed"
)

func TestAGatewayIsNotReadyWhileNoSaveCanBeStored(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 0)
	for _, name := range []string{"block1", "block2", "block3"} {
		bed.Kill(name)
	}
	soon(t, "the gateway says why", func() bool {
		err := node.CheckReady(t.Context(), bed.Server("gateway1").Ready)
		return err != nil && strings.Contains(err.Error(), "1 of the 4 block servers answer")
	})
	bed.Restart("block1")
	bed.AwaitReady("gateway1")
}

func TestAnotherUserGetsNoFolderNamesOrProfiles(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("becoming another user needs root")
	}
	t.Parallel()
	bed := testbed.Start(t, 1)
	bed.Device(1).Write("file", "text")
	bed.Sync()
	get := func(user uint32, path string) string {
		curl := exec.CommandContext(t.Context(), "curl", "-qs", "--noproxy", "*", strings.TrimSuffix(bed.Server("meta1").Ready, "ready")+path)
		curl.Dir, curl.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: user, Gid: user}}
		out, err := curl.Output()
		require.NoError(t, err)
		return string(out)
	}
	const stranger = 54321
	soon(t, "the owner sees the name", func() bool { return strings.Contains(get(0, "metrics"), `folder="shared"`) })
	require.Contains(t, get(0, "debug/pprof/goroutine?debug=1"), "goroutine profile")
	metrics := get(stranger, "metrics")
	require.Contains(t, metrics, `vouch_folder_stored_bytes{folder="#1"}`)
	require.NotContains(t, metrics, "shared")
	require.Contains(t, get(stranger, "debug/pprof/goroutine?debug=1"), "only the server's own user")
}
