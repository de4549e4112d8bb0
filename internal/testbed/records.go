package testbed

import (
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

// keepLogs copies a failed test's logs to where they outlast it.
func (b *Bed) keepLogs(paths []string) {
	dir, err := os.MkdirTemp("", "vouch-failed-")
	require.NoError(b.t, err)
	for _, path := range paths {
		log, _ := os.ReadFile(path) // Its disk may be the test's fault.
		require.NoError(b.t, os.WriteFile(filepath.Join(dir, filepath.Base(filepath.Dir(path))+".log"), log, 0o600))
	}
	b.t.Log("the whole logs are in", dir)
}
