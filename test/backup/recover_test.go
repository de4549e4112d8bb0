package backup_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func leaveMeta3Behind(bed *testbed.Bed) {
	bed.Shutdown("meta2") // So that meta3 is sure to have the next save, and all before it.
	bed.Device(1).Write("later", "content")
	bed.Sync()
	bed.Restart("meta2")
	bed.AwaitReady("meta2")
	bed.Shutdown("meta3")
}

func recoverFromMeta3(t *testing.T, bed *testbed.Bed) {
	for _, name := range []string{"meta1", "meta2"} {
		bed.Kill(name)
		require.NoError(t, os.RemoveAll(bed.Server(name).Dir))
	}
	for _, name := range []string{"meta1", "meta2", "meta3"} {
		bed.Restart(name)
	}
	require.Eventually(t, func() bool { return bed.RunAdmin("cluster", "recover", "--accept-loss").Code == 0 }, testbed.Patience, 100*time.Millisecond)
}

func TestARecoveryBringsBackNoLockThatWasReleased(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	ana, ben := bed.Device(1), bed.Device(2)
	ana.Write("doc", "first")
	ana.Run("lock", ana.Path("doc")).OK()
	leaveMeta3Behind(bed)
	ana.Run("unlock", ana.Path("doc")).OK()
	ben.Run("lock", ben.Path("doc")).OK()
	ben.Write("doc", "ben's")
	bed.Sync()
	recoverFromMeta3(t, bed)
	bed.Sync()
	require.Len(t, bed.RequireSame(), 2)
	require.Equal(t, "ben's", ana.Read("doc"))
	require.NotContains(t, bed.RunAdmin("lock", "list").OK(), ana.Name)
	ben.Run("lock", ben.Path("doc")).OK()
	require.NotContains(t, bed.RunAdmin("audit").OK(), "have lost what they acknowledged", "a recovery is no rollback")
}

func TestARecoveryBringsBackNoFileWhoseBlocksWerePurged(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	bed.Device(1).Write("purged", "content")
	bed.Sync()
	leaveMeta3Behind(bed)
	bed.RunAdmin("folder", "empty", "shared", "--yes").OK()
	bed.Sync()
	recoverFromMeta3(t, bed)
	bed.RunAdmin("fsck").OK()
	bed.Sync()
	require.Empty(t, bed.RequireSame())
}
