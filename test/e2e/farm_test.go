package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/demo"
	"vouch/internal/health"
	"vouch/internal/testbed"
)

func TestANodeThatStopsWithUnsentSavesRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	bed, dir := testbed.Start(t, 1), t.TempDir()
	state, mount := filepath.Join(dir, "state"), filepath.Join(dir, "mount")
	token := strings.TrimSpace(bed.RunAdmin("token", "add", "--group", "farm").OK())
	bed.RunAdmin("member", "add", "shared", "group:farm").OK()
	testbed.Run(t, "enrol", token, "--state", state, "--mount", mount).OK()
	run := func(job func()) {
		node, err := demo.Start(demo.Process{Name: "node", Argv: []string{testbed.Program, "device", "--state", state}, Log: filepath.Join(dir, "log")})
		require.NoError(t, err)
		defer node.Stop()
		soon(t, "it has synced", func() bool { return testbed.Run(t, "wait", "--state", state).Code == 0 })
		job()
	}
	run(func() {
		bed.RunAdmin("folder", "quota", "shared", "1MiB").OK()
		testbed.WithoutForks(func() {
			require.NoError(t, os.WriteFile(mount+"/shared/frame", []byte(strings.Repeat("pixel", 1<<19)), 0o644))
		})
		testbed.Run(t, "wait", "--state", state).Fails(1, "on no server")
	})
	bed.RunAdmin("cluster", "status").Fails(1, "holds 1 file")
	bed.RunAdmin("folder", "quota", "shared", "none").OK()
	run(func() {})
	counted(t, bed, health.Holding, 0)
	bed.Device(1).Wait()
	require.FileExists(t, bed.Device(1).Path("frame"))
}
