package backup_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/identity"
	"vouch/internal/meta/metaclient"
	"vouch/internal/rpc"
	"vouch/internal/testbed"
	"vouch/internal/wire"
)

func leaveMeta3Behind(bed *testbed.Bed) {
	bed.Shutdown("meta2") // So that meta3 is sure to have the next save, and all before it.
	bed.Device(1).Write("later", "content")
	bed.Sync()
	bed.Restart("meta2")
	bed.AwaitReady("meta2")
	bed.Shutdown("meta3")
}

func loseAllButMeta3(t *testing.T, bed *testbed.Bed) {
	for _, name := range []string{"meta1", "meta2"} {
		bed.Kill(name)
		require.NoError(t, os.RemoveAll(bed.Server(name).Dir))
	}
	for _, name := range []string{"meta1", "meta2", "meta3"} {
		bed.Restart(name)
	}
}

func recoverFromMeta3(t *testing.T, bed *testbed.Bed) {
	loseAllButMeta3(t, bed)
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

func TestARecoveryAdmitsNoDeviceUntilItHasRepeatedRevocations(t *testing.T) {
	t.Parallel()
	for _, from := range []string{"an administrator's directory", "a server's directory"} {
		t.Run(from, func(t *testing.T) {
			t.Parallel()
			bed, archive := testbed.Start(t, 2), t.TempDir()
			ana, stolen := bed.Device(1), bed.Device(2)
			take(bed, archive)
			leaveMeta3Behind(bed)
			bed.Shutdown(ana.Name) // Or it would hand back the revocation.
			bed.Shutdown(stolen.Name)
			bed.RunAdmin("device", "revoke", stolen.Name).OK()
			loseAllButMeta3(t, bed)

			dir := bed.Admin
			if from == "a server's directory" {
				dir = filepath.Dir(bed.Server("meta3").Dir)
			}
			admin, err := cluster.OpenAdmin(dir)
			require.NoError(t, err)
			defer admin.Close()
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			require.Eventually(t, func() bool {
				return admin.Recover(ctx, func(line string) {
					if line == "The control group goes on." {
						interrupt()
					}
				}) != nil && ctx.Err() != nil
			}, testbed.Patience, 100*time.Millisecond)

			credentials, err := identity.LoadCredentials(filepath.Dir(bed.Server("gateway1").Dir))
			require.NoError(t, err)
			gateway := metaclient.New(metaclient.Config{Seeds: admin.Meta.Map().Addresses(identity.Meta), Dialer: rpc.Dialer{Credentials: credentials}})
			defer gateway.Close()
			briefly, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			_, err = gateway.Access(briefly, &wire.AccessRequest{Device: stolen.Name})
			require.Error(t, err)

			require.NoError(t, admin.Recover(t.Context(), func(string) {}))
			access, err := gateway.Access(t.Context(), &wire.AccessRequest{Device: stolen.Name})
			require.NoError(t, err)
			require.True(t, access.Device.Revoked)
			bed.Restart(ana.Name)
			ana.Write("after", "content")
			ana.Wait()
			require.Contains(t, bed.RunAdmin("cluster", "status").Stderr, "has not finished", "orders on files are still to be repeated")
			bed.RunAdmin("cluster", "recover", "--accept-loss").OK()
			require.NotContains(t, bed.RunAdmin("cluster", "status").Stderr, "has not finished")
		})
	}
}
