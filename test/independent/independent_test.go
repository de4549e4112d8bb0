// Package independent checks Vouch's promises as a user would: through the
// built program and real mounts, with no code from the product.
package independent

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/test/independent/agent"
	"vouch/test/independent/check"
	"vouch/test/independent/record"
)

var (
	seed     = flag.Uint64("seed", 1, "chooses the faults and the saves")
	duration = flag.Duration("for", 40*time.Second, "how long load and faults last")
	pace     = flag.Duration("pace", 600*time.Millisecond, "an application's mean rest between saves")
	often    = flag.String("often", "", "faults to prefer, such as old-index,full-disk,rot")
)

func TestEveryPromiseHoldsUnderLoadAndFaults(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting disk images needs root")
	}
	dir, err := os.MkdirTemp("", "audit")
	require.NoError(t, err)
	build := exec.Command("go", "build", "-o", dir, "vouch/cmd/vouch", "vouch/test/independent/audit")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	out, err := build.CombinedOutput()
	require.NoError(t, err, "%s", out)

	ctx, cancel := context.WithTimeout(t.Context(), *duration+8*time.Minute)
	defer cancel()
	audit := exec.CommandContext(ctx, filepath.Join(dir, "audit"), "local", "-vouch", filepath.Join(dir, "vouch"),
		"-dir", filepath.Join(dir, "run"), "-seed", fmt.Sprint(*seed), "-for", duration.String(), "-pace", pace.String(), "-often", *often)
	module := filepath.Join(dir, "vouch.so")
	out, err = exec.Command("../../samba/build", module).CombinedOutput()
	require.NoError(t, err, "%s", out)
	audit.Env = append(os.Environ(), agent.ModuleVariable+"="+module)
	audit.Cancel = func() error { return audit.Process.Signal(syscall.SIGTERM) }
	out, err = audit.CombinedOutput()
	t.Logf("%s", out)
	require.NoError(t, err, "the records and logs are in %s", filepath.Join(dir, "run", "records"))
	// A report lists only the rules that had something to judge.
	for _, rule := range []check.Rule{
		check.Acknowledged, check.KnownParent, check.WholeHistory, check.InOrder, check.AfterWait, check.Retained, check.SetAside,
		check.Story(record.Collisions), check.Story(record.Browsers), check.Story(record.Shares), check.Story(record.Past),
	} {
		require.Contains(t, string(out), string(rule))
	}
	require.NoError(t, os.RemoveAll(dir))
}
