// Package issues checks issues that were once known, on the real programs. Each script starts a cluster of its
// own, prints its verdict last, and exits 0 only if Vouch is right. CONTROL=1 leaves its trigger out.
package issues

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestMain(m *testing.M) { testbed.Main(m) }

func TestScriptsFindOnlyTheKnownIssues(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the scripts mount disks and make network namespaces, which needs root")
	}
	for _, script := range fixed {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, run(t, script))
		})
	}
}

// run returns a script's verdict if it found Vouch wrong.
func run(t *testing.T, script string) error {
	ctx, cancel := context.WithTimeout(t.Context(), 2*testbed.Patience)
	defer cancel()
	path, err := filepath.Abs(filepath.Join("testdata", script+".py"))
	require.NoError(t, err)
	cmd := exec.CommandContext(ctx, "/usr/bin/python3", "-B", path)
	cmd.Env = append(os.Environ(), "VOUCH="+testbed.Program)
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, time.Minute // It clears its cluster away.
	var stderr strings.Builder
	cmd.Stderr = &stderr
	output, err := cmd.Output()
	if t.Logf("%s%s", output, &stderr); err == nil {
		return nil
	}
	require.Equal(t, 1, cmd.ProcessState.ExitCode(), "the script could not run: %v", err)
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	return errors.New(lines[len(lines)-1])
}
