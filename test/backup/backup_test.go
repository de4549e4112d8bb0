// Package backup_test backs real clusters up, damages the backups, and restores them.
package backup_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/backup"
	"vouch/internal/cluster"
	"vouch/internal/testbed"
	"vouch/internal/wire"
)

func TestMain(m *testing.M) { testbed.Main(m) }

func noise(seed byte, size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

type taken struct {
	Number int
	Added  int `json:"added_bytes"`
}

func take(bed *testbed.Bed, dir string) (t taken) {
	bed.RunAdmin("backup", dir, "--json").JSON(&t)
	return t
}

func backups(t *testing.T, args ...string) testbed.Result {
	return testbed.Run(t, append([]string{"admin", "backups"}, args...)...)
}

func numbers(t *testing.T, dir string) (numbers []int) {
	var listed []taken
	backups(t, "list", dir, "--json").JSON(&listed)
	for _, row := range listed {
		numbers = append(numbers, row.Number)
	}
	return numbers
}

func packPaths(t *testing.T, dir string) []string {
	paths, err := filepath.Glob(filepath.Join(dir, "groups", "*", "packs", "*"))
	require.NoError(t, err)
	return paths
}

// packs returns the archive's pack files, with their bytes.
func packs(t *testing.T, dir string) map[string][]byte {
	found := map[string][]byte{}
	for _, path := range packPaths(t, dir) {
		var err error
		found[path], err = os.ReadFile(path)
		require.NoError(t, err)
	}
	return found
}

// flip damages, in place, every copy of some text in pack files, and returns how many there were.
func flip(t *testing.T, paths []string, text string) (copies int) {
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		for at := bytes.Index(data, []byte(text)); at >= 0; at = bytes.Index(data, []byte(text)) {
			data[at] ^= 1
			_, err = file.WriteAt(data[at:at+1], int64(at))
			require.NoError(t, err)
			copies++
		}
		require.NoError(t, file.Close())
	}
	return copies
}

// watchedBlocks calls before ahead of each read.
type watchedBlocks struct {
	backup.Blocks
	before func()
}

func (b watchedBlocks) Get(ctx context.Context, folder uint64, hash wire.Hash) ([]byte, error) {
	b.before()
	return b.Blocks.Get(ctx, folder, hash)
}

func takeWatched(ctx context.Context, t *testing.T, bed *testbed.Bed, dir string, beforeRead func()) (*backup.Manifest, error) {
	admin, err := cluster.OpenAdmin(bed.Admin)
	require.NoError(t, err)
	defer admin.Close()
	archive, err := backup.Create(dir)
	require.NoError(t, err)
	defer archive.Close()
	servers := admin.Servers()
	servers.Blocks = watchedBlocks{servers.Blocks, beforeRead}
	return archive.Take(ctx, servers, &backup.Progress{})
}

// The parts share a cluster, and each has a directory of backups to itself.
func TestBackups(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1).WithoutVault() // Whose uploads change the metadata between two backups.
	dev := bed.Device(1)
	const files = 200
	for i := range files {
		dev.Write(fmt.Sprint("small/", i), fmt.Sprint("small file ", i))
	}
	dev.Write("large", noise(1, 9<<20))
	dev.Wait()

	t.Run("add only what changed, and free only what is dropped", func(t *testing.T) {
		dir := filepath.Join(t.TempDir(), "new", "dir")
		dev.Write("scratch", noise(2, 3<<20))
		dev.Wait()
		require.Greater(t, take(bed, dir).Added, 12<<20)
		require.Less(t, len(packs(t, dir)), files/10)
		var reads atomic.Int64
		again, err := takeWatched(t.Context(), t, bed, dir, func() { reads.Add(1) })
		require.NoError(t, err)
		require.Zero(t, reads.Load())
		require.Less(t, again.Added, uint64(16<<10), "at most the control group's sightings of devices")

		dev.Write("scratch", "short")
		dev.Wait()
		bed.RunAdmin("folder", "drop-history", "shared", "--yes").OK()
		require.Less(t, take(bed, dir).Added, 512<<10)
		require.Equal(t, []int{1, 2, 3}, numbers(t, dir))
		backups(t, "drop", dir, "1").OK()
		backups(t, "verify", dir).OK()
		require.Equal(t, 1, holds(t, dir, noise(2, 64)), "backup 2 needs it")
		backups(t, "drop", dir, "--keep", "1").OK()
		require.Zero(t, holds(t, dir, noise(2, 64)))
		backups(t, "verify", dir).OK()
		backups(t, "drop", dir, "3").Fails(1, "would leave no backup")
		backups(t, "drop", dir, "1").Fails(1, "has no backup 1")
		backups(t, "drop", dir, "x").Fails(2, "not a backup's number")
		require.Equal(t, []int{3}, numbers(t, dir))
	})

	t.Run("are whole though collection takes their blocks", func(t *testing.T) {
		dir := t.TempDir()
		dev.Write("replaced", "about to be collected")
		dev.Wait()
		m, err := takeWatched(t.Context(), t, bed, dir, sync.OnceFunc(func() {
			dev.Write("replaced", "its successor")
			dev.Wait()
			bed.RunAdmin("folder", "drop-history", "shared", "--yes").OK()
			bed.RunAdmin("gc", "--grace", "0").OK()
		}))
		require.NoError(t, err)
		require.Zero(t, holds(t, dir, "about to be collected"), "collection came too late to test anything")
		require.Zero(t, m.Lost)
		backups(t, "verify", dir).OK()
		require.Equal(t, 1, holds(t, dir, "its successor"))
	})

	t.Run("go on after an interruption, and run one at a time", func(t *testing.T) {
		dir := t.TempDir()
		ctx, interrupt := context.WithCancel(t.Context())
		var reads atomic.Int64
		_, err := takeWatched(ctx, t, bed, dir, func() {
			if reads.Add(1) == files {
				assert.Contains(t, bed.RunAdmin("backup", dir).Stderr, "another command is using")
				assert.Contains(t, backups(t, "drop", dir).Stderr, "another command is using")
				interrupt()
			}
		})
		require.Error(t, err)
		require.Empty(t, numbers(t, dir))
		backups(t, "verify", dir).Fails(1, "no finished backup")
		for _, pause := range []time.Duration{30, 90, 200} {
			killed := exec.Command(testbed.Program, "admin", "--admin", bed.Admin, "backup", dir)
			require.NoError(t, killed.Start())
			time.Sleep(pause * time.Millisecond) // Any instant will do.
			_ = killed.Process.Kill()
			_ = killed.Wait()
		}
		take(bed, dir)
		backups(t, "verify", dir).OK()
		require.Equal(t, 1, holds(t, dir, "small file 199"))
	})

	t.Run("name their damage, and are mended by the next", func(t *testing.T) {
		dir := t.TempDir()
		take(bed, dir)
		require.Equal(t, 1, flip(t, packPaths(t, dir), "small file 177"))
		found := backups(t, "verify", dir)
		found.Fails(1, "damaged")
		require.Contains(t, found.Stdout, `is damaged, of "177" in the folder "shared"`)
		take(bed, dir)
		backups(t, "verify", dir).OK()

		require.NotZero(t, flip(t, packPaths(t, dir), "replaced"))
		var verdicts []backup.Verdict
		require.NoError(t, json.Unmarshal([]byte(backups(t, "verify", dir, "2", "--json").Stdout), &verdicts))
		require.Contains(t, verdicts[0].Damage[0].Problem, "page of metadata")
		take(bed, dir)
		backups(t, "verify", dir).OK()

		for path, data := range packs(t, dir) {
			if len(data) > 4<<20 {
				require.NoError(t, os.Remove(path))
			}
		}
		require.Greater(t, take(bed, dir).Added, 8<<20, "a lost pack is noticed without a verify")
		indexes, _ := filepath.Glob(filepath.Join(dir, "groups", "*", "index"))
		for _, index := range indexes {
			require.NoError(t, os.RemoveAll(index))
		}
		backups(t, "verify", dir).OK()

		manifest := filepath.Join(dir, "backups", "2")
		text, err := os.ReadFile(manifest)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(manifest, bytes.Replace(text, []byte("began"), []byte("begun"), 1), 0o600))
		require.Contains(t, backups(t, "verify", dir).Stdout, manifest+" is damaged")
		backups(t, "drop", dir, "1").Fails(1, "cannot tell what backup 2 needs")
		backups(t, "drop", dir, "1", "2").OK()
		backups(t, "verify", dir).OK()
	})

	t.Run("stop at a full disk, and keep the earlier ones", func(t *testing.T) {
		if os.Geteuid() != 0 {
			t.Skip("mounting a small disk needs root")
		}
		dir := t.TempDir()
		require.NoError(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=64m"))
		defer func() { require.NoError(t, syscall.Unmount(dir, syscall.MNT_DETACH)) }()
		take(bed, dir)
		dev.Write("huge", noise(3, 60<<20))
		dev.Wait()
		bed.RunAdmin("backup", dir).Fails(1, "the disk is full")
		require.Equal(t, []int{1}, numbers(t, dir))
		backups(t, "verify", dir).OK()
		require.Contains(t, backups(t, "drop", dir).OK(), "MiB", "what the failed run left can be freed")
		require.NoError(t, syscall.Mount("tmpfs", dir, "tmpfs", syscall.MS_REMOUNT, "size=128m"))
		take(bed, dir)
		backups(t, "verify", dir).OK()
	})

	t.Run("keep out of other directories", func(t *testing.T) {
		dir := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(dir, "notes"), nil, 0o600))
		bed.RunAdmin("backup", dir).Fails(1, "needs an empty directory")
		for label, refusal := range map[string]string{`{"format": 2}`: "format 2", `{`: "damaged"} {
			require.NoError(t, os.WriteFile(filepath.Join(dir, "vouch-backup.json"), []byte(label), 0o600))
			bed.RunAdmin("backup", dir).Fails(1, refusal)
		}
		require.NoDirExists(t, filepath.Join(dir, "groups"))
		copyTree(t, filepath.Join("testdata", "v1", "archive"), dir)
		bed.RunAdmin("backup", filepath.Join(dir, "archive")).Fails(1, "of another cluster")
	})

	t.Run("go on while servers are down", func(t *testing.T) {
		dir := t.TempDir()
		_, err := takeWatched(t.Context(), t, bed, dir, sync.OnceFunc(func() {
			bed.Kill("meta1")
			bed.Kill("block1")
		}))
		require.NoError(t, err)
		backups(t, "verify", dir).OK()
	})

	t.Run("say so when the cluster has lost a block", func(t *testing.T) {
		dir := t.TempDir()
		bed.Restart("meta1")
		bed.Restart("block1")
		bed.AwaitReady("block1")
		bed.Shutdown(dev.Name) // It would supply the block.
		for _, server := range bed.Servers {
			bed.Signal(server.Name, syscall.SIGSTOP) // It may be rewriting its packs.
			paths, _ := filepath.Glob(filepath.Join(server.Dir, "packs", "*"))
			flip(t, paths, "small file 123")
		}
		for _, server := range bed.Servers {
			bed.Signal(server.Name, syscall.SIGCONT)
		}
		bed.RunAdmin("backup", dir).Fails(1, "it lacks 1 blocks")
		require.Contains(t, backups(t, "verify", dir).Stdout, `is missing, of "123"`)
	})
}

func holds(t *testing.T, dir, text string) (copies int) {
	for _, data := range packs(t, dir) {
		copies += bytes.Count(data, []byte(text))
	}
	return copies
}
