// Package vault tests the vault on real processes, with a directory and with an S3 server.
package vault

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/demo"
	"vouch/internal/health"
	"vouch/internal/testbed"
	"vouch/internal/vault"
	"vouch/internal/vault/bucket"
	"vouch/internal/vault/bucket/buckettest"
	"vouch/internal/wire"
)

func TestMain(m *testing.M) { testbed.Main(m) }

var (
	blockServers = []string{"block1", "block2", "block3", "block4"}
	gateways     = []string{"gateway1", "gateway2"}
)

type bed struct {
	*testbed.Bed
	t      *testing.T
	admin  *cluster.Admin
	folder uint64
	key    string
}

// start returns a cluster with one device, and no vault.
func start(t *testing.T) *bed {
	b := &bed{Bed: testbed.Start(t, 1).WithoutVault(), t: t, key: filepath.Join(t.TempDir(), vault.KeyFile)}
	for _, name := range blockServers {
		require.NoError(t, os.RemoveAll(filepath.Join(b.Dir, name, vault.KeyFile)))
	}
	b.connect()
	return b
}

func (b *bed) connect() {
	admin, err := cluster.OpenAdmin(b.Admin)
	require.NoError(b.t, err)
	b.t.Cleanup(admin.Close)
	_, err = admin.Meta.FetchMap(b.t.Context())
	require.NoError(b.t, err)
	shared, err := admin.Meta.Folder(b.t.Context(), demo.Folder)
	require.NoError(b.t, err)
	b.admin, b.folder = admin, shared.Id
}

func (b *bed) credentials(at bucket.Address) (path string) {
	path = filepath.Join(b.t.TempDir(), "credentials")
	require.NoError(b.t, os.WriteFile(path, fmt.Appendf(nil, "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", at.AccessKey, at.SecretKey), 0o600))
	return path
}

func (b *bed) init(at bucket.Address) testbed.Result {
	args := []string{"vault", "init", at.Place, "--key", b.key}
	if at.Endpoint != "" {
		args = append(args, "--endpoint", at.Endpoint, "--region", at.Region, "--credentials", b.credentials(at))
	}
	return b.RunAdmin(args...)
}

func (b *bed) shareKey(path string, servers ...string) {
	key := vaultKey(b.t, path)
	for _, name := range servers {
		require.NoError(b.t, key.Save(filepath.Join(b.Dir, name, vault.KeyFile)))
	}
}

func (b *bed) keepAt(at bucket.Address) {
	b.init(at).OK()
	b.shareKey(b.key, blockServers...)
}

func (b *bed) status() (v health.Vault) {
	result := b.RunAdmin("vault", "status", "--json")
	require.NoError(b.t, json.Unmarshal([]byte(result.Stdout), &v), result.Stderr)
	return v
}

func (b *bed) flush() {
	b.Sync()
	b.RunAdmin("vault", "status", "--wait").OK()
}

func (b *bed) soon(what string, holds func() bool) {
	b.t.Helper()
	for deadline := time.Now().Add(testbed.Patience); !holds(); time.Sleep(200 * time.Millisecond) {
		require.True(b.t, time.Now().Before(deadline), what)
	}
}

// loseEveryBlock empties the block servers' disks, and the gateways' caches.
func (b *bed) loseEveryBlock() {
	all := slices.Concat(blockServers, gateways)
	for _, name := range all {
		b.Kill(name)
	}
	for _, name := range blockServers {
		require.NoError(b.t, os.RemoveAll(b.Server(name).Dir))
	}
	for _, name := range all {
		b.Restart(name)
	}
	for _, name := range all {
		b.AwaitReady(name)
	}
}

// cat reads a file's newest revision from the servers.
func cat(d testbed.Device, name string) testbed.Result {
	history := d.History(name)
	return d.Run("cat", d.Path(name), "--revision", history[len(history)-1].Revision)
}

func vaultKey(t *testing.T, path string) *vault.Key {
	key, err := vault.LoadKey(path)
	require.NoError(t, err)
	return key
}

func open(t *testing.T, path string) *vault.Vault {
	v, err := vault.Open(vaultKey(t, path))
	require.NoError(t, err)
	return v
}

// decrypted returns the blocks of every object.
func (b *bed) decrypted() (blocks []string) {
	v, shard := open(b.t, b.key), wire.ShardOf(b.folder)
	listed, err := v.Objects(b.t.Context(), shard, "", 1<<20)
	require.NoError(b.t, err)
	for _, o := range listed {
		require.NoError(b.t, v.Read(b.t.Context(), shard, wire.ParseObjectID(o.Name), uint32(o.Size), func(_ wire.BlockKey, data []byte) {
			blocks = append(blocks, string(data))
		}))
	}
	return blocks
}

func random(size int) string {
	data := make([]byte, size)
	rand.Read(data)
	return string(data)
}

func TestWhatEveryServerLosesComesBackFromTheVault(t *testing.T) {
	t.Parallel()
	buckettest.Each(t, func(t *testing.T, at bucket.Address) {
		t.Parallel()
		b := start(t)
		ana, files := b.Device(1), map[string]string{}
		save := func(name, content string) {
			files[name] = content
			ana.Write(name, content)
		}
		save("from before the vault", random(5<<20))
		b.Sync()
		b.keepAt(at)
		save("screenplay", strings.Repeat("INT. A STUDIO, AT NIGHT\n", 1000))
		for i := range 30 {
			save(fmt.Sprint("note ", i), random(1+100*i))
		}
		b.Sync()
		b.soon("the keeper uploads unasked", func() bool { return b.status().LagS == 0 })
		require.InDelta(t, 5<<20+50_000, b.status().Bytes, 10_000)

		v := open(t, b.key)
		var listed []bucket.Object
		for _, dir := range []string{"blocks", "meta", "points", "owners"} {
			some, err := v.Bucket.List(t.Context(), dir, "", 1000)
			require.NoError(t, err)
			require.NotEmpty(t, some)
			listed = append(listed, some...)
		}
		for _, o := range listed {
			raw, err := v.Bucket.Get(t.Context(), o.Name, 0, o.Size)
			require.NoError(t, err)
			for name, content := range files {
				hash := wire.Sum([]byte(content[:min(len(content), wire.BlockSize)]))
				require.False(t, bytes.Contains(raw, []byte(name)) || bytes.Contains(raw, hash[:8]) || len(content) > 16 && bytes.Contains(raw, []byte(content[:16])), name)
			}
		}

		b.Shutdown(ana.Name)
		b.loseEveryBlock()
		first, err := b.admin.Blocks.Get(t.Context(), b.folder, wire.Sum([]byte(files["screenplay"])))
		require.NoError(t, err, "a read does not wait for repair")
		require.Equal(t, files["screenplay"], string(first))
		b.soon("all is repaired unasked", func() bool { return b.RunAdmin("fsck").Code == 0 })
		b.Resume(2)
		b.Sync()
		for name, content := range files {
			require.True(t, content == b.Device(2).Read(name), name)
		}
	})
}

func TestAnOutageHoldsUpNoSaveAndIsNotTakenForLoss(t *testing.T) {
	t.Parallel()
	b, place := start(t), t.TempDir()
	b.keepAt(bucket.Address{Place: place})
	ana := b.Device(1)
	ana.Write("early", "in the vault")
	b.flush()
	require.NoError(t, os.Rename(place, place+".away"))
	require.NoError(t, os.Mkdir(place, 0o700)) // As a mount point is left.

	ana.Write("late", "not yet")
	b.Sync()
	b.RunAdmin("vault", "status", "--wait").Fails(1, "there is no vault at "+place)
	require.Positive(t, b.status().LagS)
	b.loseEveryBlock()
	_, err := b.admin.Blocks.Get(t.Context(), b.folder, wire.Sum([]byte("in the vault")))
	require.ErrorContains(t, err, "the vault cannot be read")
	b.Sync()
	require.Equal(t, "in the vault", cat(ana, "early").OK(), "a device still supplies it")
	left, err := os.ReadDir(place)
	require.NoError(t, err)
	require.Empty(t, left)

	require.NoError(t, os.Remove(place))
	require.NoError(t, os.Rename(place+".away", place))
	b.soon("repair ends", func() bool { return b.RunAdmin("fsck", "--repair").Code == 0 })
	b.soon("the vault catches up", func() bool { return b.status().LagS == 0 })
	require.ElementsMatch(t, []string{"in the vault", "not yet"}, b.decrypted())
}

func objectFiles(t *testing.T, place string) (paths []string) {
	require.NoError(t, filepath.WalkDir(filepath.Join(place, "blocks"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func TestDamagedObjectsAreReplacedOrNamed(t *testing.T) {
	t.Parallel()
	b, place := start(t), t.TempDir()
	b.keepAt(bucket.Address{Place: place})
	content := random(4 * wire.BlockSize)
	b.Device(1).Write("film", content)
	b.flush()
	b.Shutdown("dev1")
	paths := objectFiles(t, place)
	require.Len(t, paths, 4)
	raw, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(paths[1], raw, 0o600))
	raw[1000] ^= 1
	require.NoError(t, os.WriteFile(paths[0], raw, 0o600))
	require.NoError(t, os.Truncate(paths[2], 1000))
	require.NoError(t, os.Remove(paths[3]))
	verified := b.RunAdmin("vault", "verify")
	verified.OK()
	require.Contains(t, verified.Stderr, "Replaced 4 objects")
	b.RunAdmin("backups", "drop", "--before", "now").OK()

	b.loseEveryBlock()
	b.soon("the new objects heal the servers", func() bool { return b.RunAdmin("fsck").Code == 0 })
	paths = objectFiles(t, place)
	last := paths[len(paths)-1]
	require.NoError(t, os.Truncate(last, 1000))
	b.loseEveryBlock()
	b.RunAdmin("vault", "verify").Fails(1, strings.TrimPrefix(last, place+"/"))
	b.RunAdmin("cluster", "status").Fails(1, "objects in the vault that are damaged, and yet to be replaced: 1")
	b.RunAdmin("fsck", "--repair").Fails(1, "")

	b.Restart("dev1")
	b.soon("the device supplies it", func() bool { return b.RunAdmin("fsck", "--repair").Code == 0 })
	b.soon("the vault is whole", func() bool { return b.RunAdmin("vault", "verify").Code == 0 })
}

func TestAPurgeReachesTheVaultOrNamesIt(t *testing.T) {
	t.Parallel()
	b, place := start(t), t.TempDir()
	b.keepAt(bucket.Address{Place: place})
	ana, ballast := b.Device(1), random(10_000)
	ana.Write("ballast", ballast) // So that the secret is too small a part of its object for that to be rewritten anyway.
	ana.Write("pay", "dropped long before the purge")
	b.flush()
	ana.Write("pay", "current")
	b.flush()
	b.RunAdmin("folder", "drop-history", "shared", "--yes").OK()
	require.Contains(t, b.decrypted(), "dropped long before the purge")

	require.NoError(t, os.Rename(place, place+".away"))
	require.Contains(t, b.RunAdmin("purge", "shared/pay", "--yes").OK(), place)
	collected := b.RunAdmin("gc", "--json")
	require.Regexp(t, `"unerased": \[\s*"vault"`, collected.OK())
	require.Contains(t, collected.Stderr, place)

	require.NoError(t, os.Rename(place+".away", place))
	b.soon("the vault catches up", func() bool { return b.status().LagS == 0 })
	require.Contains(t, b.RunAdmin("gc", "--json").OK(), "unerased", "its restore points need it")
	b.RunAdmin("backups", "drop", "--before", "now").OK()
	require.NotContains(t, b.RunAdmin("gc", "--json").OK(), "unerased")
	require.Equal(t, []string{ballast}, b.decrypted())
}

func TestKeysAndPlacesAreChecked(t *testing.T) {
	t.Parallel()
	b, place := start(t), t.TempDir()
	strangers, strangersKey := bucket.Address{Place: t.TempDir()}, filepath.Join(t.TempDir(), "key")
	require.NoError(t, vault.NewKey(strangers).Save(strangersKey))
	require.NoError(t, open(t, strangersKey).Claim(t.Context(), vault.Owner{Cluster: []byte("another")}))
	b.init(strangers).Fails(1, "is not its key")
	b.RunAdmin("vault", "init", strangers.Place, "--key", strangersKey).Fails(1, "another cluster's")
	b.RunAdmin("vault", "status").Fails(1, "has no vault")
	b.RunAdmin("vault", "init", place).Fails(2, "--key")
	b.RunAdmin("vault", "init", "s3://studio", "--key", b.key).Fails(2, "--endpoint")
	b.RunAdmin("vault", "init", place, "--key", place+"/key").Fails(1, "outside the vault")
	b.init(bucket.Address{Place: place}).OK()
	b.RunAdmin("vault", "status").Fails(1, "block1, block2, block3, block4: it has no vault.key")
	b.RunAdmin("vault", "init", t.TempDir(), "--key", b.key+"2").Fails(1, "vault off")

	b.shareKey(strangersKey, blockServers...)
	b.Device(1).Write("first", "under the first key")
	b.Sync()
	b.RunAdmin("vault", "status").Fails(1, "another vault")
	b.shareKey(b.key, blockServers...)
	b.soon("the key is taken up", func() bool { return b.RunAdmin("vault", "status", "--wait").Code == 0 })

	before := open(t, b.key)
	b.RunAdmin("vault", "rotate-key", strangersKey).Fails(1, "is not the key")
	b.RunAdmin("vault", "rotate-key", b.key).OK()
	moved := filepath.Join(t.TempDir(), "moved")
	require.NoError(t, os.CopyFS(moved, os.DirFS(place)))
	b.keepAt(bucket.Address{Place: moved})
	require.NoError(t, os.RemoveAll(place))
	b.Device(1).Write("second", "under the second key")
	b.Sync()
	b.soon("the new key is taken up", func() bool { return b.RunAdmin("vault", "status", "--wait").Code == 0 })
	require.ElementsMatch(t, []string{"under the first key", "under the second key"}, b.decrypted())
	before.Bucket = open(t, b.key).Bucket
	listed, err := before.Objects(t.Context(), wire.ShardOf(b.folder), "", 10)
	require.NoError(t, err)
	newest := listed[len(listed)-1]
	_, err = before.Records(t.Context(), wire.ShardOf(b.folder), wire.ParseObjectID(newest.Name), uint32(newest.Size))
	require.ErrorIs(t, err, vault.ErrKey)
	require.Contains(t, b.RunAdmin("audit").OK(), "rotate the vault's key")
}
