package vault

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/config"
	"vouch/internal/demo"
	"vouch/internal/identity"
	"vouch/internal/node"
	"vouch/internal/testbed"
	"vouch/internal/vault/bucket"
	"vouch/internal/vault/bucket/buckettest"
	"vouch/internal/wire"
)

// safe returns a directory with the authority's key, and a plan whose first gateway is at an address, if one is given.
func (b *bed) safe(gateway string) (dir, planFile string) {
	dir = b.t.TempDir()
	authority, err := os.ReadFile(filepath.Join(b.Dir, "meta1", identity.AuthorityFile))
	require.NoError(b.t, err)
	require.NoError(b.t, os.WriteFile(filepath.Join(dir, identity.AuthorityFile), authority, 0o600))
	plan, err := cluster.LocalPlan(3, 4, 2)
	require.NoError(b.t, err)
	if gateway != "" {
		plan.Servers[7].Address, plan.Servers[7].Listen = gateway, gateway
	}
	planFile = filepath.Join(dir, "plan.toml")
	require.NoError(b.t, config.Save(planFile, plan))
	return dir, planFile
}

// destroy leaves nothing of the servers, and begins a restore in their place.
func (b *bed) destroy(place string, args ...string) (advice string) {
	safe, plan := b.safe(b.Server("gateway1").Address)
	for _, server := range b.Servers {
		b.Kill(server.Name)
	}
	for _, server := range b.Servers {
		require.NoError(b.t, os.RemoveAll(filepath.Join(b.Dir, server.Name)))
	}
	require.NoError(b.t, os.RemoveAll(b.Admin))
	setUp := testbed.Run(b.t, append([]string{"admin", "restore", "init", place, plan, b.Dir, "--authority", safe, "--key", b.key}, args...)...)
	setUp.OK()
	for _, server := range b.Servers[:7] {
		b.Restart(server.Name)
	}
	return setUp.Stderr
}

func (b *bed) load(place string) {
	b.RunAdmin("restore", "load", place).OK()
	b.RunAdmin("restore", "open", b.Dir, "--none-revoked").OK()
	b.Restart("gateway1")
	b.Restart("gateway2")
	b.connect()
}

// newcomer has never had a file, so all that it shows comes from the servers.
func (b *bed) newcomer() testbed.Device {
	settings := filepath.Join(b.Admin, "admin.toml")
	restored, err := os.ReadFile(settings)
	require.NoError(b.t, err)
	b.Stop() // The demo's own administrator then saves the addresses of the cluster that it knew.
	require.NoError(b.t, os.WriteFile(settings, restored, 0o600))
	b.Resume(len(b.Devices) + 1)
	return b.Device(len(b.Devices))
}

func TestADestroyedClusterIsRestoredFromItsVault(t *testing.T) {
	t.Parallel()
	buckettest.Each(t, func(t *testing.T, at bucket.Address) {
		t.Parallel()
		b := start(t)
		b.keepAt(at)
		ana, film := b.Device(1), random(9<<20)
		ana.Write("film", film)
		ana.Write("script", "first draft")
		ana.Wait()
		ana.Write("script", "second draft")
		ana.Wait()
		b.RunAdmin("folder", "create", "other").OK()

		var saving sync.WaitGroup
		stop := make(chan struct{})
		saving.Go(func() {
			for n := 0; ; n++ {
				select {
				case <-stop:
					return
				case <-time.After(50 * time.Millisecond):
					_ = os.WriteFile(ana.Path(fmt.Sprint("take ", n)), fmt.Append(nil, "take ", n), 0o644) // Those that count are checked.
				}
			}
		})
		b.soon("points follow unasked, under load", func() bool {
			before := b.status().NewestPoint
			time.Sleep(time.Second)
			return !before.IsZero() && b.status().NewestPoint.After(before)
		})
		var point struct{ Time time.Time }
		b.RunAdmin("backup", "--json").JSON(&point)
		require.NotZero(t, point.Time)
		b.destroy(at.Place)
		close(stop)
		saving.Wait()
		b.Shutdown(ana.Name)

		b.RunAdmin("restore", "load", t.TempDir()).Fails(1, "was set up for the vault at")
		b.RunAdmin("restore", "load", at.Place).OK()
		b.load(at.Place)
		require.Contains(t, b.RunAdmin("folder", "list").OK(), "other")
		require.NoFileExists(t, filepath.Join(b.Admin, "vault", "vault.key"))
		data, err := b.admin.Blocks.Get(t.Context(), b.folder, wire.Sum([]byte("first draft")))
		require.NoError(t, err)
		require.Equal(t, "first draft", string(data))
		b.soon("the servers fill again unasked", func() bool { return b.RunAdmin("fsck").Code == 0 })

		ben := b.newcomer()
		b.Sync()
		files := b.RequireSame()
		require.Contains(t, files, "take 0")
		require.True(t, film == ben.Read("film"))
		require.Len(t, ben.History("script"), 2)

		ben.Write("sequel", "saved after the restore")
		b.Sync()
		b.RunAdmin("backups", "drop", "--before", "now").OK()
		b.RunAdmin("vault", "verify").OK()
		b.Shutdown("dev1")
		b.Shutdown("dev2")
		b.destroy(at.Place)
		b.load(at.Place)
		data, err = b.admin.Blocks.Get(t.Context(), b.folder, wire.Sum([]byte("saved after the restore")))
		require.NoError(t, err)
		require.Equal(t, "saved after the restore", string(data))
		b.RunAdmin("fsck", "--repair").OK()
	})
}

func TestAnEarlierPointIsRestoredWithTheLaterDecisions(t *testing.T) {
	t.Parallel()
	b := &bed{Bed: testbed.Start(t, 2), t: t}
	b.key = b.VaultKey
	ana := b.Device(1)
	ana.Write("plate", "good")
	ana.Write("pay", "secret")
	b.Sync()
	var point struct{ Time time.Time }
	b.RunAdmin("backup", "--json").JSON(&point)
	ana.Write("plate", "ruined")
	b.Sync()
	b.RunAdmin("purge", "shared/pay", "--yes").OK()
	b.RunAdmin("device", "revoke", "dev1").OK()
	b.RunAdmin("backup").OK()
	b.Shutdown("dev1")

	var listed []struct{ Time time.Time }
	testbed.Run(t, "admin", "backups", "list", "--key", b.key, "--json").JSON(&listed)
	require.True(t, listed[len(listed)-1].Time.After(point.Time))
	safe, plan := b.safe("")
	init := []string{"admin", "restore", "init", b.Vault, plan, t.TempDir(), "--authority", safe}
	testbed.Run(t, init...).Fails(2, "--key")
	testbed.Run(t, append(init, "--key", b.key, "--at", "30d")...).Fails(1, "its oldest is of")

	require.Contains(t, b.destroy(b.Vault, "--at", point.Time.Format(time.RFC3339Nano)), `purge "shared/pay"`)
	b.load(b.Vault)
	var devices []struct{ Name, State string }
	require.NoError(t, json.Unmarshal([]byte(b.RunAdmin("device", "list", "--json").OK()), &devices))
	require.Equal(t, "revoked", devices[0].State)
	ben := b.Device(2)
	b.soon("the colleague follows the servers", func() bool {
		content, _ := os.ReadFile(ben.Path("plate"))
		return string(content) == "good"
	})
	require.NoFileExists(t, ben.Path("pay"))
	b.RunAdmin("backups", "drop", "--before", "now").OK()
	require.Equal(t, []string{"good"}, b.decrypted())
}

// beside restores a second cluster while the first runs, and returns its administrator's directory.
func (b *bed) beside(args ...string) (admin string) {
	safe, plan := b.safe("")
	home := b.t.TempDir()
	testbed.Run(b.t, append([]string{"admin", "restore", "init", b.Vault, plan, home, "--authority", safe, "--key", b.key}, args...)...).OK()
	for _, server := range b.Servers[:7] {
		dir := filepath.Join(home, server.Name)
		child, err := demo.Start(demo.Process{Argv: []string{testbed.Program, "server", "--config", filepath.Join(dir, node.SettingsFile)}, Log: filepath.Join(dir, "log")})
		require.NoError(b.t, err)
		b.t.Cleanup(child.Stop)
	}
	admin = filepath.Join(home, cluster.AdminName)
	testbed.Run(b.t, "admin", "--admin", admin, "restore", "load", b.Vault).OK()
	return admin
}

func TestARehearsalOnlyReadsAndARestoreTakesTheVaultOver(t *testing.T) {
	t.Parallel()
	b := &bed{Bed: testbed.Start(t, 1), t: t}
	b.key = b.VaultKey
	b.connect()
	b.Device(1).Write("plate", "in the vault")
	b.flush()

	rehearsal := b.beside("--rehearse")
	run := func(admin string, args ...string) testbed.Result {
		return testbed.Run(t, append([]string{"admin", "--admin", admin}, args...)...)
	}
	run(rehearsal, "fsck", "--repair").OK()
	run(rehearsal, "purge", "shared/plate", "--yes").OK()
	run(rehearsal, "backups", "drop", "--before", "now").Fails(1, "from before this one's restore")
	for path := range testbed.Tree(t, b.Vault) {
		if kind, owner, _ := strings.Cut(path, "/"); kind != "blocks" && owner != "" {
			require.True(t, strings.HasPrefix(owner, strings.Repeat("0", 20)), path)
		}
	}
	b.RunAdmin("vault", "verify").OK()
	require.Equal(t, []string{"in the vault"}, b.decrypted())

	successor := b.beside()
	b.RunAdmin("purge", "shared/plate", "--yes").OK()
	b.RunAdmin("backups", "drop", "--before", "now").Fails(1, "has been taken over")
	run(successor, "vault", "verify").OK()
	require.Equal(t, []string{"in the vault"}, b.decrypted())
}
