package backup_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestAWipeKeepsAFileWhoseBlockHasRottedUnnoticed(t *testing.T) {
	t.Parallel()
	bed := startWithRot(t)
	dev := bed.Device(1)
	bed.RunAdmin("device", "revoke", dev.Name, "--wipe").OK()
	require.Eventually(t, func() bool {
		return strings.Contains(bed.RunAdmin("device", "wipes", dev.Name).Stdout, "are removed")
	}, testbed.Patience, 100*time.Millisecond)
	require.NoFileExists(t, dev.Path("other"))
	require.Equal(t, rottenText, dev.Read("plate"))
}
