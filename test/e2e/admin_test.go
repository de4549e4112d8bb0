package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/demo"
	"vouch/internal/node"
	"vouch/internal/testbed"
)

func TestATokenEnrolsOneDeviceIntoItsOwnFoldersOnly(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	bed.Device(1).Write("secret", "for members")
	bed.RunAdmin("folder", "create", "art").OK()
	bed.RunAdmin("folder", "create", "art").Fails(1, "art")
	bed.RunAdmin("folder", "create", "..").Fails(1, "..")
	bed.RunAdmin("member", "add", "art", "nobody").Fails(1, "nobody")
	bed.RunAdmin("member", "add", "art", "dev1").OK()
	token := strings.TrimSpace(bed.RunAdmin("device", "add", "laptop", "--read", "art").OK())

	home := filepath.Join(bed.Dir, "laptop")
	state, mount := filepath.Join(home, "state"), filepath.Join(home, "mount")
	testbed.Run(t, "enrol", token[:100], "--state", state, "--mount", mount).Fails(1, "token")
	testbed.Run(t, "enrol", token, "--state", state, "--mount", mount).OK()
	testbed.Run(t, "enrol", token, "--state", state+"2", "--mount", mount+"2").Fails(1, "token")

	laptop, err := demo.Start(demo.Process{Argv: []string{testbed.Program, "device", "--state", state}, Log: filepath.Join(home, "log")})
	require.NoError(t, err)
	defer laptop.Stop()
	bed.Sync()
	require.NoError(t, os.WriteFile(filepath.Join(bed.Devices[0].Mount, "art", "logo"), []byte("logo"), 0o644))
	bed.Sync()
	testbed.Run(t, "wait", "--state", state, "--timeout", testbed.Patience.String()).OK()
	require.Equal(t, testbed.Tree(t, filepath.Join(bed.Devices[0].Mount, "art")), testbed.Tree(t, filepath.Join(mount, "art")))
	require.NoDirExists(t, filepath.Join(mount, demo.Folder))
	require.ErrorIs(t, os.WriteFile(filepath.Join(mount, "art", "logo"), nil, 0o644), syscall.EROFS)

	bed.RunAdmin("device", "revoke", "laptop").OK()
	require.Eventually(t, func() bool {
		return strings.Contains(testbed.Run(t, "status", "--json", "--state", state).Stdout, "revoked")
	}, testbed.Patience, 50*time.Millisecond)
	require.Contains(t, bed.RunAdmin("audit").OK(), "revoke")
}

func TestClusterStatusNamesADeadServer(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 0)
	bed.RunAdmin("cluster", "status").OK()
	for _, name := range []string{"meta2", "block3", "gateway1"} {
		bed.Kill(name)
		bed.RunAdmin("cluster", "status").Fails(1, name)
	}
}

func TestWrongUsageAndWrongSettingsAreExplained(t *testing.T) {
	t.Parallel()
	testbed.Run(t, "frobnicate").Fails(2, "frobnicate")
	testbed.Run(t, "admin", "device", "frobnicate").Fails(2, "frobnicate")
	testbed.Run(t, "demo", "--devices", "many").Fails(2, "many")
	testbed.Run(t, "admin", "device", "revoke").Fails(2, "arg")

	dir := t.TempDir()
	plan := filepath.Join(dir, "plan.toml")
	require.NoError(t, os.WriteFile(plan, []byte("[[servers]]\nname = 'a'\nadress = 'a:1'\n"), 0o600))
	testbed.Run(t, "admin", "cluster", "init", plan, dir).Fails(1, "adress")
	settings := filepath.Join(dir, node.SettingsFile)
	require.NoError(t, os.WriteFile(settings, []byte("lisen = ':1'\n"), 0o600))
	testbed.Run(t, "server", "--config", settings).Fails(1, "lisen")
	entries, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Len(t, entries, 2)
}

func TestTheDemoCommandStopsCleanlyAndResumes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	run := func(devices string, use func(demo.Layout)) demo.Layout {
		cmd := exec.Command(testbed.Program, "demo", "--dir", dir, "--devices", devices)
		cmd.Stderr = t.Output()
		stdout, err := cmd.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, cmd.Start())
		defer func() {
			require.NoError(t, cmd.Process.Signal(syscall.SIGTERM))
			require.NoError(t, cmd.Wait())
		}()
		_, err = stdout.Read(make([]byte, 1))
		require.NoError(t, err)
		layout, err := demo.ReadLayout(dir)
		require.NoError(t, err)
		use(layout)
		return layout
	}
	first := run("1", func(l demo.Layout) {
		require.NoError(t, os.WriteFile(filepath.Join(l.Devices[0].Mount, demo.Folder, "f"), []byte("kept"), 0o644))
		testbed.Run(t, "wait", "--state", l.Devices[0].State, "--timeout", testbed.Patience.String()).OK()
		testbed.Run(t, "demo", "--dir", dir).Fails(1, "already running")
	})
	require.Len(t, first.Servers, 9)
	require.Empty(t, testbed.Tree(t, first.Devices[0].Mount))
	require.ErrorIs(t, syscall.Kill(first.Servers[0].PID, 0), syscall.ESRCH)

	run("2", func(l demo.Layout) {
		require.Equal(t, first.Servers[8].Ready, l.Servers[8].Ready)
		content, err := os.ReadFile(filepath.Join(l.Devices[1].Mount, demo.Folder, "f"))
		require.NoError(t, err)
		require.Equal(t, "kept", string(content))
	})
}
