package backup_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/demo"
	"vouch/internal/identity"
	"vouch/internal/node"
	"vouch/internal/testbed"
	"vouch/internal/wire"
)

func beginRestore(_ *testing.T, bed *testbed.Bed, archive string) (advice string) {
	return bed.BeginRestore(archive)
}

func TestAnOpeningThatWasCutShortIsFinished(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 1), t.TempDir()
	take(bed, archive)
	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()

	// The gateway is on the map, and has no certificate yet.
	home := filepath.Join(bed.Dir, "gateway1")
	require.NoError(t, os.Mkdir(home, 0o700))
	key, err := identity.PendingKey(home, nil)
	require.NoError(t, err)
	admin, err := cluster.OpenAdmin(bed.Admin)
	require.NoError(t, err)
	defer admin.Close()
	gateway := &wire.Server{Name: "gateway1", Role: string(identity.Gateway), Address: bed.Server("gateway1").Address, PublicKey: identity.PublicKey(key)}
	require.NoError(t, admin.Change(t.Context(), &wire.Change{PutServers: []*wire.Server{gateway}}))

	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	require.NoFileExists(t, filepath.Join(home, identity.PendingKeyFile))
	bed.Restart("gateway1")
	bed.Device(1).Write("saved", "after the restore")
	bed.Device(1).Wait()
}

func TestALoadFailsOnServersThatRunWithoutTheBackup(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 1), t.TempDir()
	take(bed, archive)
	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	for _, server := range bed.Servers[:3] {
		bed.Kill(server.Name)
	}
	for _, server := range bed.Servers[:3] {
		require.NoError(t, os.RemoveAll(server.Dir))
		bed.Restart(server.Name)
	}
	require.Eventually(t, func() bool { return bed.RunAdmin("cluster", "recover", "--accept-loss").Code == 0 }, testbed.Patience, 100*time.Millisecond)
	bed.RunAdmin("restore", "load", archive).Fails(1, "running without the backup")
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").Fails(1, "has not finished")
}

func TestALoadIsRepeatedAfterAFoundingServerWasReplaced(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 1), t.TempDir()
	take(bed, archive)
	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	bed.Kill("meta1")

	addresses, err := cluster.FreeAddresses(2)
	require.NoError(t, err)
	home := filepath.Join(bed.Dir, "meta4")
	bed.RunAdmin("server", "add", "meta4", home, "--role", "meta", "--address", addresses[0], "--listen", addresses[0], "--http", addresses[1]).OK()
	child, err := demo.Start(demo.Process{
		Name: "meta4", Argv: []string{testbed.Program, "server", "--config", filepath.Join(home, node.SettingsFile)}, Log: filepath.Join(home, "log"),
	})
	require.NoError(t, err)
	t.Cleanup(child.Stop)
	require.Eventually(t, func() bool { return node.CheckReady(t.Context(), "http://"+addresses[1]+"/ready") == nil }, testbed.Patience, 100*time.Millisecond)
	bed.RunAdmin("server", "remove", "meta1", "--dead").OK()

	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	bed.Restart("gateway1")
	bed.Device(1).Write("saved", "after the restore")
	bed.Device(1).Wait()
}

func TestDamageThatALoadMeetsIsMendedByTheNextBackup(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 1), t.TempDir()
	bed.Device(1).Write("f", "about to rot")
	bed.Sync()
	take(bed, archive)
	require.Equal(t, 1, flip(t, packPaths(t, archive), "about to rot"))
	beginRestore(t, bed, archive)
	require.Equal(t, 1, bed.RunAdmin("restore", "load", archive).Code)
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	bed.Restart("gateway1")
	bed.Sync()
	bed.RunAdmin("fsck", "--repair").OK()
	take(bed, archive)
	backups(t, "verify", archive).OK()
}

func TestABackupIsTakenWhileAddedServersHaveYetToStart(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	addresses, err := cluster.FreeAddresses(6)
	require.NoError(t, err)
	for i, name := range []string{"meta4", "meta5", "meta6"} {
		bed.RunAdmin("server", "add", name, filepath.Join(t.TempDir(), name), "--role", "meta", "--address", addresses[i], "--http", addresses[3+i]).OK()
	}
	take(bed, t.TempDir())
}
