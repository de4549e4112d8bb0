package e2e

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestAShortCommandCollectsNoGarbage(t *testing.T) {
	cmd := exec.Command(testbed.Program, "version")
	cmd.Env = append(os.Environ(), "GODEBUG=gctrace=1")
	printed, err := cmd.CombinedOutput()
	require.NoError(t, err)
	require.NotContains(t, string(printed), "gc 1 @")
}
