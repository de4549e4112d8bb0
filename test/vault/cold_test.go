package vault

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/collect"
	"vouch/internal/testbed"
	"vouch/internal/vault"
	"vouch/internal/vault/bucket"
	"vouch/internal/vault/bucket/buckettest"
	"vouch/internal/wire"
)

func (b *bed) packBytes() (bytes int64) {
	for _, name := range blockServers {
		_ = filepath.WalkDir(filepath.Join(b.Server(name).Dir, "packs"), func(_ string, entry fs.DirEntry, err error) error { // Packs come and go.
			if err == nil && entry.Type().IsRegular() {
				if info, err := entry.Info(); err == nil {
					bytes += info.Size()
				}
			}
			return nil
		})
	}
	return bytes
}

// copies counts those on all block servers.
func (b *bed) copies() (count uint64) {
	for _, answer := range b.admin.Survey.BlockServers(b.t.Context()) {
		count += answer.Block.GetCopies()
	}
	return count
}

// shed leaves the vault with the only copy of everything, and the gateways with nothing in their caches.
func (b *bed) shed() {
	b.RunAdmin("vault", "status", "--wait").OK()
	b.RunAdmin("vault", "set", "--local-for", "1s", "--outlasts-a-site").OK()
	b.soon("the servers drop every block", func() bool {
		b.RunAdmin("gc", "--grace", "0").OK()
		return b.copies() == 0
	})
	for _, name := range gateways {
		b.Kill(name)
		b.Restart(name)
		b.AwaitReady(name)
	}
}

func (b *bed) fsck() (health collect.Health) {
	b.RunAdmin("fsck", "--json").JSON(&health)
	return health
}

func TestOldBlocksLeaveTheServersAndComeBack(t *testing.T) {
	t.Parallel()
	buckettest.Each(t, func(t *testing.T, at bucket.Address) {
		t.Parallel()
		b := start(t)
		b.RunAdmin("vault", "set", "--local-for", "forever").Fails(1, "has no vault")
		b.init(at).OK()
		b.RunAdmin("vault", "set", "--local-for", "7d").Fails(2, "--outlasts-a-site")
		b.RunAdmin("vault", "set", "--local-for", "0", "--outlasts-a-site").Fails(2, "a second or more")
		b.RunAdmin("vault", "set", "--local-for", "7d", "--outlasts-a-site").Fails(1, "it has no vault.key")
		b.shareKey(b.key, blockServers...)

		ana, revisions := b.Device(1), map[string][]string{}
		for round := range 2 {
			for i, size := range []int{1, 9000, 200_000, 6 << 20} {
				name, content := fmt.Sprint("take ", i), random(size+round)
				revisions[name] = append(revisions[name], content)
				ana.Write(name, content)
			}
			ana.Wait()
		}
		readsAll := func() {
			for name, contents := range revisions {
				for i, revision := range ana.History(name) {
					require.True(t, contents[i] == ana.Run("cat", ana.Path(name), "--revision", revision.Revision).OK(), name)
				}
			}
		}
		b.flush()
		b.RunAdmin("vault", "set", "--local-for", "7d", "--outlasts-a-site").OK()
		b.RunAdmin("gc", "--grace", "0").OK()
		b.soon("new blocks keep three copies", func() bool { return b.copies() == 30 })
		before := b.packBytes()
		b.shed()
		b.RunAdmin("gc", "--grace", "0").OK()
		require.Less(t, b.packBytes(), before/20)
		require.Equal(t, collect.Health{Blocks: 10, InVault: 10, Unreachable: []string{}}, b.fsck())
		b.RunAdmin("vault", "off", "--yes").Fails(1, "only copy")
		b.init(bucket.Address{Place: t.TempDir()}).Fails(1, "only copy")

		b.RunAdmin("backup", t.TempDir()).OK()
		ana.Run("evict", ana.Path("")).OK()
		require.Zero(t, b.copies(), "neither a backup nor an eviction brings them back")
		b.Kill("block1")
		require.NoError(t, os.RemoveAll(b.Server("block1").Dir))
		readsAll()
		b.Restart("block1")
		b.AwaitReady("block1")
		require.InDelta(t, 5.5, b.copies(), 4.5, "what is read has one copy")
		b.RunAdmin("fsck").OK()
		b.soon("nothing counts as lost", func() bool { return b.RunAdmin("cluster", "status").Code == 0 })

		b.RunAdmin("vault", "set", "--local-for", "forever").OK()
		b.soon("all come back", func() bool { return b.status().ColdBytes == 0 })
		b.RunAdmin("vault", "off", "--yes").OK()
		b.soon("each has three copies", func() bool { return b.RunAdmin("fsck").Code == 0 })
		readsAll()
	})
}

func TestColdFilesNeedTheVaultOnlyToBeRead(t *testing.T) {
	t.Parallel()
	b, place := start(t), t.TempDir()
	b.keepAt(bucket.Address{Place: place})
	ana, film := b.Device(1), random(2*wire.BlockSize)
	ana.Write("film", film)
	ana.Write("script", "first draft")
	ana.Wait()
	time.Sleep(time.Second)
	then := time.Now()
	time.Sleep(time.Second)
	ana.Write("script", "second draft")
	ana.Wait()
	b.shed()
	ana.Run("evict", ana.Path("")).OK()

	require.NoError(t, os.Rename(place, place+".away"))
	ana.Run("rewind", ana.Path(""), "--to", then.Format(time.RFC3339Nano), "--yes").OK()
	ana.Run("restore", ana.Path("script"), "--revision", ana.History("script")[1].Revision).OK()
	folder, err := b.admin.Meta.Folder(t.Context(), "shared")
	require.NoError(t, err)
	request := &wire.RewindRequest{Folder: b.folder, ToTimeNs: then.UnixNano()}
	plan, err := b.admin.PlanRewind(t.Context(), request)
	require.NoError(t, err)
	_, err = b.admin.Rewind(t.Context(), folder, request, plan, "in a test")
	require.NoError(t, err)
	b.Sync()
	require.NoError(t, os.Rename(ana.Path("film"), ana.Path("reel")))
	reel, err := os.OpenFile(ana.Path("reel"), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	_, err = reel.WriteString("credits")
	require.NoError(t, err)
	require.NoError(t, reel.Close())
	ana.Wait()

	first := wire.Sum([]byte("first draft"))
	_, err = b.admin.Blocks.Get(t.Context(), b.folder, first)
	require.ErrorContains(t, err, "the vault cannot be read")
	refused := cat(ana, "script")
	refused.Fails(1, "the vault cannot be read")
	require.NotContains(t, refused.Stderr, place)
	b.soon("that raises an alarm", func() bool { return b.RunAdmin("cluster", "status").Code == 1 })
	b.RunAdmin("cluster", "status").Fails(1, "files that only it has may be unreadable")
	require.NoError(t, os.Rename(place+".away", place))
	for _, name := range blockServers {
		require.NoError(t, os.Remove(filepath.Join(b.Dir, name, vault.KeyFile)))
	}
	_, err = b.admin.Blocks.Get(t.Context(), b.folder, first)
	require.ErrorContains(t, err, "it has no vault.key")
	b.shareKey(b.key, blockServers...)
	require.Equal(t, "first draft", ana.Read("script"))
	require.True(t, film+"credits" == ana.Read("reel"))
	require.Zero(t, b.status().DamagedObjects)

	b.RunAdmin("purge", "shared/script", "--yes").OK()
	b.RunAdmin("backups", "drop", "--before", "now").OK()
	require.ElementsMatch(t, []string{film[:wire.BlockSize], film[wire.BlockSize:], "credits"}, b.decrypted())

	ana.Run("pin", ana.Path("reel")).OK()
	ana.Wait()
	b.shed()
	for _, path := range objectFiles(t, place) {
		require.NoError(t, os.Remove(path))
	}
	b.RunAdmin("fsck").Fails(1, "")
	b.soon("a device supplies what the vault has lost", func() bool { return b.RunAdmin("fsck", "--repair").Code == 0 })
	b.soon("the vault is whole", func() bool { return b.RunAdmin("vault", "verify").Code == 0 })
	b.RunAdmin("vault", "off", "--yes", "--abandon").OK()
}

func TestARestoredClusterKeepsItsVaultUntilTheBlocksAreBack(t *testing.T) {
	t.Parallel()
	b := &bed{Bed: testbed.Start(t, 1), t: t}
	b.key = b.VaultKey
	b.connect()
	b.Device(1).Write("plate", "only in the vault")
	b.flush()
	b.Shutdown("dev1")
	b.RunAdmin("vault", "set", "--local-for", "7d", "--outlasts-a-site").OK()
	b.RunAdmin("backup").OK()
	b.destroy(b.Vault)
	b.load(b.Vault)
	require.Equal(t, uint64(1), b.fsck().InVault)
	require.Zero(t, b.copies())
	b.RunAdmin("vault", "off", "--yes").Fails(1, "only copy")
	b.RunAdmin("vault", "set", "--local-for", "forever").OK()
	b.soon("it comes back", func() bool { return b.RunAdmin("vault", "off", "--yes").Code == 0 })
	data, err := b.admin.Blocks.Get(t.Context(), b.folder, wire.Sum([]byte("only in the vault")))
	require.NoError(t, err)
	require.Equal(t, "only in the vault", string(data))
}

// snapshotMetadata returns what puts the metadata servers' disks back as they are now.
func (b *bed) snapshotMetadata() (rollBack func()) {
	copies := b.t.TempDir()
	whileStopped := func(do func(dir, copied string)) {
		for _, server := range b.Servers[:3] {
			b.Kill(server.Name)
		}
		for _, server := range b.Servers[:3] {
			do(server.Dir, filepath.Join(copies, server.Name))
			b.Restart(server.Name)
		}
	}
	whileStopped(func(dir, copied string) { require.NoError(b.t, exec.Command("cp", "-a", dir, copied).Run()) })
	b.AwaitReady("meta1")
	return func() {
		whileStopped(func(dir, copied string) {
			require.NoError(b.t, os.RemoveAll(dir))
			require.NoError(b.t, os.Rename(copied, dir))
		})
	}
}

// The shards go back to when one block was warm, and the other had yet to be uploaded.
func TestShardsThatHaveForgottenWhatTheyLetGoKeepTheirVault(t *testing.T) {
	t.Parallel()
	b, place := start(t), t.TempDir()
	b.keepAt(bucket.Address{Place: place})
	away := func(while func()) {
		require.NoError(t, os.Rename(place, place+".away"))
		while()
		require.NoError(t, os.Rename(place+".away", place))
	}
	b.Device(1).Write("early", "warm")
	b.flush()
	var rollBack func()
	away(func() {
		b.Device(1).Write("late", "queued")
		b.Sync()
		b.Shutdown("dev1")
		rollBack = b.snapshotMetadata()
	})
	b.soon("the keepers go on", func() bool { return b.RunAdmin("vault", "status", "--wait").Code == 0 })
	b.shed()
	away(func() {
		rollBack()
		b.soon("they recover", func() bool { return b.RunAdmin("cluster", "recover", "--accept-loss").Code == 0 })
		b.RunAdmin("vault", "off", "--yes").Fails(1, "2 blocks lack two copies")
		b.init(bucket.Address{Place: t.TempDir()}).Fails(1, "only copy")
	})
	b.soon("they come back", func() bool { return b.RunAdmin("fsck", "--repair").Code == 0 })
	b.RunAdmin("vault", "off", "--yes").OK()
	b.connect()
	b.requireBlock("warm")
	b.requireBlock("queued")
}
