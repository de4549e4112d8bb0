package backup_test

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/config"
	"vouch/internal/identity"
	"vouch/internal/node"
	"vouch/internal/rpc"
	"vouch/internal/testbed"
	"vouch/internal/wire"
)

var write = flag.String("write", "", "write a specimen of today's format under this name in testdata")

// A specimen is two backups, with a rotation between them, and the key of each authority. Never replace one that was released.
// From v6 on it also has people, a site, a mark, and decisions that came after the last backup.
func TestWriteASpecimen(t *testing.T) {
	if *write == "" {
		t.Skip("needs -write")
	}
	dir, bed := filepath.Join("testdata", *write), testbed.Start(t, 2)
	require.NoDirExists(t, dir)
	keepAuthority := func(name string) {
		require.NoError(t, os.MkdirAll(filepath.Join(dir, name), 0o755))
		copyTree(t, filepath.Join(bed.Dir, "meta1", identity.AuthorityFile), filepath.Join(dir, name))
	}
	keepAuthority("first")
	bed.Device(1).Write("d/notes", "monday")
	bed.Sync()
	take(bed, filepath.Join(dir, "archive"))
	bed.RunAdmin("authority", "rotate").OK()
	admin := func(lines ...string) {
		for _, line := range lines {
			bed.RunAdmin(strings.Fields(line)...).OK()
		}
	}
	admin("user add ana ben cy", "user assign ana dev1", "user assign ben dev2", "group add crew ana cy", "member add shared group:crew",
		"site add london --subnet 127.20.0.0/16")
	bed.Device(1).Write("d/notes", "tuesday")
	bed.Device(1).Write("marked", "by ana")
	bed.Device(1).Write("secret", "purged later")
	bed.Sync()
	require.NoError(t, exec.Command("sh", "-c", `printf 'by ben' >"$0"`, bed.Device(2).Path("marked")).Run())
	bed.Sync()
	take(bed, filepath.Join(dir, "archive"))
	admin("purge shared/secret --yes", "group remove crew cy", "user disable ben")
	keepAuthority("second")
	indexes, _ := filepath.Glob(filepath.Join(dir, "archive", "groups", "*", "index"))
	for _, index := range indexes {
		require.NoError(t, os.RemoveAll(index))
	}
}

func TestEverySpecimenIsRestored(t *testing.T) {
	specimens, err := filepath.Glob("testdata/*")
	require.NoError(t, err)
	require.NotEmpty(t, specimens)
	for _, specimen := range specimens {
		dir := t.TempDir()
		archive, planFile, home := filepath.Join(dir, "archive"), filepath.Join(dir, "plan.toml"), filepath.Join(dir, "cluster")
		copyTree(t, filepath.Join(specimen, "archive"), archive)
		require.Equal(t, "Backup 1 is whole.\nBackup 2 is whole.\n", backups(t, "verify", archive).OK())

		plan, err := cluster.LocalPlan(1, 3, 1)
		require.NoError(t, err)
		require.NoError(t, config.Save(planFile, plan))
		restore := func(args ...string) testbed.Result {
			return testbed.Run(t, append([]string{"admin", "--admin", filepath.Join(home, cluster.AdminName), "restore"}, args...)...)
		}
		restore("init", archive, planFile, home, "--authority", filepath.Join(specimen, "first")).Fails(1, "moved on to authority 2")
		restore("init", archive, planFile, home, "--authority", filepath.Join(specimen, "second")).OK()
		for _, server := range plan.Servers[:4] {
			start(t, filepath.Join(home, server.Name, "log"), "server", "--config", filepath.Join(home, server.Name, node.SettingsFile))
		}
		restore("load", archive).OK()
		restore("open", home, "--none-revoked").OK()

		admin, err := cluster.OpenAdmin(filepath.Join(home, cluster.AdminName))
		require.NoError(t, err)
		t.Cleanup(admin.Close)
		folder, err := admin.Meta.Folder(t.Context(), "shared")
		require.NoError(t, err)
		history, err := admin.Meta.History(t.Context(), &wire.HistoryRequest{Folder: folder.Id, Path: []byte("d/notes")})
		require.NoError(t, err)
		var texts []string
		for _, revision := range history.Revisions {
			data, err := admin.Blocks.Get(t.Context(), folder.Id, revision.Content.BlockHash(0))
			require.NoError(t, err)
			texts = append(texts, string(data))
		}
		require.Equal(t, []string{"monday", "tuesday"}, texts)
		if !slices.Contains([]string{"v1", "v5"}, filepath.Base(specimen)) {
			requirePeopleAndDecisions(t, admin, folder.Id)
		}

		// A delete under any floor that the lost cluster can have reached takes nothing.
		key := wire.BlockKey{Folder: folder.Id, Hash: wire.Sum([]byte("tuesday"))}
		for _, server := range admin.Blocks.Layout().Servers {
			reply, err := admin.Blocks.Delete(t.Context(), server, &wire.DeleteBlocksRequest{Keys: key.Append(nil), Floor: 1 << 40})
			require.NoError(t, err)
			require.Zero(t, reply.Copies)
		}
	}
}

func requirePeopleAndDecisions(t *testing.T, admin *cluster.Admin, folder uint64) {
	crew, err := admin.Meta.Party(t.Context(), wire.GroupNamed("crew"))
	require.NoError(t, err)
	require.EqualValues(t, 1, crew.Party.Users)
	require.Len(t, crew.Grants, 1)
	for name, disabled := range map[string]bool{"ana": false, "ben": true} {
		user, err := admin.Meta.Party(t.Context(), wire.UserNamed(name))
		require.NoError(t, err)
		require.Len(t, user.Devices, 1)
		require.Equal(t, []bool{disabled, disabled}, []bool{user.Party.Disabled, user.Devices[0].Revoked}, name)
	}
	sites, err := admin.Meta.Sites(t.Context())
	require.NoError(t, err)
	require.Len(t, sites.Sites, 1)
	require.Equal(t, []string{"127.20.0.0/16"}, sites.Sites[0].Site.Subnets)

	marked, err := admin.Meta.History(t.Context(), &wire.HistoryRequest{Folder: folder, Path: []byte("marked")})
	require.NoError(t, err)
	require.Len(t, marked.Revisions, 2)
	require.NotNil(t, marked.Revisions[1].Doubt)
	_, err = admin.Meta.History(t.Context(), &wire.HistoryRequest{Folder: folder, Path: []byte("secret")})
	require.Equal(t, rpc.NotFound, rpc.CodeOf(err))
}
