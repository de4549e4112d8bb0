package backup_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
	"vouch/internal/testbed/known"
)

func TestARecoveryBringsBackNoFileWhoseBlocksWerePurged(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	bed.Device(1).Write("purged", "content")
	bed.Sync()
	bed.Shutdown("meta2") // So that meta3 is sure to have the next save, and all before it.
	bed.Device(1).Write("later", "content")
	bed.Sync()
	bed.Restart("meta2")
	bed.AwaitReady("meta2")
	bed.Shutdown("meta3")
	bed.RunAdmin("folder", "empty", "shared", "--yes").OK()
	bed.Sync()
	for _, name := range []string{"meta1", "meta2"} {
		bed.Kill(name)
		require.NoError(t, os.RemoveAll(bed.Server(name).Dir))
	}
	for _, name := range []string{"meta1", "meta2", "meta3"} {
		bed.Restart(name)
	}
	require.Eventually(t, func() bool { return bed.RunAdmin("cluster", "recover", "--accept-loss").Code == 0 }, testbed.Patience, 100*time.Millisecond)
	var fault error
	if check := bed.RunAdmin("fsck"); check.Code != 0 {
		fault = errors.New(check.Stdout + check.Stderr)
	}
	bed.RunAdmin("folder", "empty", "shared", "--yes").OK()
	bed.RunAdmin("fsck").OK()
	bed.Sync()
	known.Fails(t, "1 missing", fault)
}
