package files_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// maxLines only ever goes down, as parts leave. The goal is 12,500.
const maxLines = 14188

func TestTheCoreDoesNotGrow(t *testing.T) {
	names, err := filepath.Glob("*.go")
	require.NoError(t, err)
	require.Contains(t, names, "core.go")
	lines := 0
	for _, name := range names {
		if !strings.HasSuffix(name, "_test.go") {
			text, err := os.ReadFile(name)
			require.NoError(t, err)
			lines += bytes.Count(text, []byte("\n"))
		}
	}
	require.LessOrEqual(t, lines, maxLines, "new work belongs in a package of its own")
}
