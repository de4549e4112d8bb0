package backup_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestEvictionKeepsAFileWhoseEveryCopyHasRottedUnnoticed(t *testing.T) {
	t.Parallel()
	const text = "the last good copy"
	bed := testbed.Start(t, 1)
	dev := bed.Device(1)
	dev.Write("plate", text)
	dev.Wait()
	require.Eventually(t, func() bool { return bed.RunAdmin("fsck").Code == 0 }, testbed.Patience, 100*time.Millisecond)
	rotten := 0
	for _, server := range bed.Servers {
		paths, err := filepath.Glob(filepath.Join(server.Dir, "packs", "*"))
		require.NoError(t, err)
		rotten += flip(t, paths, text)
	}
	require.GreaterOrEqual(t, rotten, 3)
	dev.Run("evict", dev.Path("plate")).Fails(1, "the servers lack some of their bytes")
	require.Equal(t, text, dev.Read("plate"))
}
