//go:build race

package simulation

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// One actor runs at a time, so the race detector can find nothing here, and it
// makes a seed fifty times slower.
func TestWithoutTheRaceDetector(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "test", "-race=false", "-count=1", "-timeout=25m", ".").CombinedOutput()
	require.NoError(t, err, "%s", output)
}
