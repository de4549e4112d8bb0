package backup_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// snapshotServers returns what puts back every server's data as it is now, and its settings if asked.
func snapshotServers(t *testing.T, bed *testbed.Bed, withSettings bool) (rollBack func()) {
	copies := t.TempDir()
	whileStopped := func(do func(dir, copied string)) {
		for _, server := range bed.Servers {
			bed.Kill(server.Name)
		}
		for _, server := range bed.Servers {
			dir := server.Dir
			if withSettings {
				dir = filepath.Join(bed.Dir, server.Name)
			}
			do(dir, filepath.Join(copies, server.Name))
			bed.Restart(server.Name)
		}
		for _, server := range bed.Servers {
			bed.AwaitReady(server.Name)
		}
	}
	whileStopped(func(dir, copied string) { require.NoError(t, exec.Command("cp", "-a", dir, copied).Run()) })
	return func() {
		whileStopped(func(dir, copied string) {
			require.NoError(t, os.RemoveAll(dir))
			require.NoError(t, os.Rename(copied, dir))
		})
	}
}

func awaitRollbackAlarm(t *testing.T, bed *testbed.Bed, device string) {
	require.Eventually(t, func() bool {
		status := bed.RunAdmin("cluster", "status")
		return status.Code == 1 && strings.Contains(status.Stdout+status.Stderr, "vouch admin device clear "+device)
	}, testbed.Patience, 100*time.Millisecond)
}

func TestTheOperatorHearsThatEveryServerWasRolledBack(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	author, away := bed.Device(1), bed.Device(2)
	author.Write("kept", "old")
	bed.Sync()
	rollBack := snapshotServers(t, bed, false)
	author.Write("lost", "new")
	bed.Sync()
	bed.Shutdown(away.Name)
	rollBack()

	awaitRollbackAlarm(t, bed, author.Name)
	bed.RunAdmin("device", "clear", author.Name).OK()
	author.Write("later", "newer")
	author.Wait()
	comeBack(t, bed, away)
	bed.Sync()
	require.Equal(t, "new", away.Read("lost"))
	require.Eventually(t, func() bool { return bed.RunAdmin("cluster", "status").Code == 0 }, testbed.Patience, 100*time.Millisecond)
}

func TestTheOperatorHearsOfARollbackToBeforeARecovery(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	author := bed.Device(1)
	bed.Sync()
	rollBack := snapshotServers(t, bed, true)
	leaveMeta3Behind(bed)
	recoverFromMeta3(t, bed)
	author.Write("lost", "new")
	bed.Sync()
	rollBack()
	awaitRollbackAlarm(t, bed, author.Name)
}

func TestServersWhoseDataGoesBackPastARecoveryRaiseTheAlarmThemselves(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	bed.Sync()
	bed.Shutdown(bed.Device(1).Name)
	rollBack := snapshotServers(t, bed, false)
	bed.Shutdown("meta3")
	recoverFromMeta3(t, bed)
	require.NotContains(t, bed.RunAdmin("cluster", "status").Stderr, "rolled back")
	rollBack()
	awaitRollbackAlarm(t, bed, "meta")
	finder := regexp.MustCompile(`device clear (meta\d)`).FindStringSubmatch(bed.RunAdmin("cluster", "status").Stderr)
	require.NotNil(t, finder)
	bed.RunAdmin("device", "clear", finder[1]).OK()
	require.NotContains(t, bed.RunAdmin("cluster", "status").Stderr, "rolled back")
}

func TestOfflineWorkOutlastsTheRollbackOfEveryServer(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	author := bed.Device(1)
	author.Write("doc", "in the copy")
	bed.Sync()
	rollBack := snapshotServers(t, bed, false)
	author.Write("doc", "after the copy")
	bed.Sync()
	author.Run("pause").OK()
	author.Write("doc", "offline")
	rollBack()
	author.Run("resume").OK()
	bed.Sync()
	require.Len(t, bed.RequireSame(), 1)
	require.Equal(t, "offline", author.Read("doc"))
}

func TestARemovalOutlastsTheRollbackOfEveryServer(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	stays, removed := bed.Device(1), bed.Device(2)
	bed.Sync()
	bed.Shutdown(removed.Name)
	rollBack := snapshotServers(t, bed, false)
	bed.RunAdmin("member", "remove", "shared", removed.Name).OK()
	require.Eventually(t, func() bool {
		kept, _ := os.ReadFile(filepath.Join(stays.State, "restrictions"))
		return bytes.Contains(kept, []byte(removed.Name))
	}, testbed.Patience, 10*time.Millisecond)
	rollBack()

	stays.Write("secret", "for members")
	stays.Wait()
	comeBack(t, bed, removed)
	removed.Run("wait")
	require.NoFileExists(t, removed.Path("secret"))
	awaitRollbackAlarm(t, bed, stays.Name)
}
