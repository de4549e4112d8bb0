package vault

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/config"
	"vouch/internal/demo"
	"vouch/internal/identity"
	"vouch/internal/node"
	"vouch/internal/testbed"
	"vouch/internal/vault"
	"vouch/internal/wire"
)

var (
	write  = flag.String("write", "", "write a specimen of today's format under this name in testdata")
	drafts = []string{"monday", strings.Repeat("tuesday, which compresses\n", 400)}
)

// A specimen is a whole vault, with its key and authority. Its first revision is cold, and under an earlier key. Never replace one that was released.
func TestWriteASpecimen(t *testing.T) {
	if *write == "" {
		t.Skip("needs -write")
	}
	dir, b := filepath.Join("testdata", *write), &bed{Bed: testbed.Start(t, 1), t: t}
	require.NoDirExists(t, dir)
	b.connect()
	b.Device(1).Write("notes", drafts[0])
	b.Sync()
	b.shed()
	b.RunAdmin("vault", "set", "--local-for", "7d", "--outlasts-a-site").OK()
	b.RunAdmin("vault", "rotate-key", b.VaultKey).OK()
	b.shareKey(b.VaultKey, blockServers...)
	b.Device(1).Write("notes", drafts[1])
	b.Sync()
	b.RunAdmin("backups", "drop", "--before", "now").OK()
	safe, _ := b.safe("")
	b.Stop()
	key, err := vault.LoadKey(b.VaultKey)
	require.NoError(t, err)
	key.Place = "/mnt/vault"
	require.NoError(t, os.CopyFS(filepath.Join(dir, "vault"), os.DirFS(b.Vault)))
	require.NoError(t, key.Save(filepath.Join(dir, vault.KeyFile)))
	authority, err := os.ReadFile(filepath.Join(safe, identity.AuthorityFile))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, identity.AuthorityFile), authority, 0o600))
}

func TestEverySpecimenIsRestored(t *testing.T) {
	t.Parallel()
	testbed.TakeSlot(t)
	specimens, err := filepath.Glob("testdata/*")
	require.NoError(t, err)
	require.NotEmpty(t, specimens)
	for _, specimen := range specimens {
		dir := t.TempDir()
		require.NoError(t, os.CopyFS(dir, os.DirFS(specimen)))
		place, planFile, home := filepath.Join(dir, "vault"), filepath.Join(dir, "plan.toml"), filepath.Join(dir, "cluster")
		plan, err := cluster.LocalPlan(1, 3, 1)
		require.NoError(t, err)
		require.NoError(t, config.Save(planFile, plan))
		run := func(args ...string) {
			testbed.Run(t, append([]string{"admin", "--admin", filepath.Join(home, cluster.AdminName)}, args...)...).OK()
		}
		run("restore", "init", place, planFile, home, "--authority", dir, "--key", filepath.Join(dir, vault.KeyFile))
		for _, server := range plan.Servers[:4] {
			child, err := demo.Start(demo.Process{Argv: []string{testbed.Program, "server", "--config", filepath.Join(home, server.Name, node.SettingsFile)}, Log: filepath.Join(home, server.Name, "log")})
			require.NoError(t, err)
			t.Cleanup(child.Stop)
		}
		run("restore", "load", place)
		run("restore", "open", home, "--none-revoked")
		run("vault", "verify")

		admin, err := cluster.OpenAdmin(filepath.Join(home, cluster.AdminName))
		require.NoError(t, err)
		t.Cleanup(admin.Close)
		folder, err := admin.Meta.Folder(t.Context(), demo.Folder)
		require.NoError(t, err)
		history, err := admin.Meta.History(t.Context(), &wire.HistoryRequest{Folder: folder.Id, Path: []byte("notes")})
		require.NoError(t, err)
		var texts []string
		for _, revision := range history.Revisions {
			data, err := admin.Blocks.Get(t.Context(), folder.Id, revision.Content.BlockHash(0))
			require.NoError(t, err)
			texts = append(texts, string(data))
		}
		require.Equal(t, drafts, texts)
	}
}
