// Package blocks tests the block service on real processes, disks and mounts.
package blocks

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/blocks/placement"
	"vouch/internal/cluster"
	"vouch/internal/collect"
	"vouch/internal/demo"
	"vouch/internal/disk"
	"vouch/internal/testbed"
	"vouch/internal/wire"
)

func TestMain(m *testing.M) { testbed.Main(m) }

var blockServers = []string{"block1", "block2", "block3", "block4"}

func random(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

// fill saves a small and a large file, and returns once every block is on its three homes.
func fill(t *testing.T, bed *testbed.Bed) (small, large []byte) {
	small, large = random(5000), random(9<<20)
	bed.Device(1).Write("small", string(small))
	bed.Device(1).Write("large", string(large))
	for range 30 {
		bed.Device(1).Write(rand.Text(), rand.Text())
	}
	bed.Sync()
	awaitHomes(t, bed)
	return small, large
}

func fsck(t *testing.T, bed *testbed.Bed, args ...string) (health collect.Health) {
	result := bed.RunAdmin(append([]string{"fsck", "--json"}, args...)...)
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &health), result.Stderr)
	require.Equal(t, health.OK(), result.Code == 0)
	return health
}

func awaitHealth(t *testing.T, bed *testbed.Bed) {
	for deadline := time.Now().Add(testbed.Patience); !fsck(t, bed).OK(); time.Sleep(100 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "%+v", fsck(t, bed))
	}
}

func packs(t *testing.T, bed *testbed.Bed, servers ...string) (paths []string) {
	for _, name := range servers {
		found, err := filepath.Glob(filepath.Join(bed.Server(name).Dir, "packs", "*"))
		require.NoError(t, err)
		paths = append(paths, found...)
	}
	return paths
}

func storedBytes(t *testing.T, bed *testbed.Bed) (stored int64) {
	for _, path := range packs(t, bed, blockServers...) {
		info, err := os.Stat(path)
		require.NoError(t, err)
		stored += info.Size()
	}
	return stored
}

// awaitHomes returns once every retained block reads well on its homes, and is nowhere else.
func awaitHomes(t *testing.T, bed *testbed.Bed) {
	admin, folder := openAdmin(t, bed.Admin)
	keys, more, err := admin.Meta.Retained(t.Context(), wire.ShardOf(folder), wire.BlockKey{})
	require.NoError(t, err)
	require.True(t, len(keys) > 0 && !more)
	layout, request := admin.Blocks.Layout(), &wire.ProbeRequest{Keys: wire.JoinKeys(keys), Depth: wire.ProbeRequest_MEDIUM}
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		for _, server := range layout.Servers {
			want := make([]wire.CopyState, len(keys))
			for i, key := range keys {
				if want[i] = wire.CopyState_ABSENT; placement.Has(layout.Homes(placement.PartitionOf(key.Hash)), server.Name) {
					want[i] = wire.CopyState_GOOD
				}
			}
			reply, err := admin.Blocks.Probe(t.Context(), server, request)
			require.NoError(c, err)
			require.Equal(c, want, reply.States, server.Name)
		}
	}, testbed.Patience, 100*time.Millisecond)
}

// rot damages the block that content starts with, on that many of its homes. A
// pack may hold it twice, if a gateway and repair both brought it.
func rot(t *testing.T, bed *testbed.Bed, content []byte, copies int) {
	admin, _ := openAdmin(t, bed.Admin)
	hash := wire.Sum(content[:min(len(content), wire.BlockSize)])
	for _, home := range admin.Blocks.Layout().Homes(placement.PartitionOf(hash))[:copies] {
		rotted := 0
		for _, path := range packs(t, bed, home.Name) {
			stored, err := os.ReadFile(path)
			require.NoError(t, err)
			for at := bytes.Index(stored, content[:100]); at >= 0; at = bytes.Index(stored, content[:100]) {
				stored[at]++
				file, err := os.OpenFile(path, os.O_WRONLY, 0)
				require.NoError(t, err)
				_, err = file.WriteAt(stored[at:at+1], int64(at))
				require.NoError(t, errors.Join(err, file.Close()))
				rotted++
			}
		}
		require.Positive(t, rotted, home.Name)
	}
}

// requireServed reads a file from the block servers, past every gateway's cache.
func requireServed(t *testing.T, bed *testbed.Bed, content []byte) {
	admin, folder := openAdmin(t, bed.Admin)
	for at := 0; at < len(content); at += wire.BlockSize {
		block := content[at:min(len(content), at+wire.BlockSize)]
		data, err := admin.Blocks.Get(t.Context(), folder, wire.Sum(block))
		require.NoError(t, err)
		require.True(t, bytes.Equal(block, data))
	}
}

func openAdmin(t *testing.T, dir string) (_ *cluster.Admin, folder uint64) {
	admin, err := cluster.OpenAdmin(dir)
	require.NoError(t, err)
	t.Cleanup(admin.Close)
	_, err = admin.Meta.FetchMap(t.Context())
	require.NoError(t, err)
	shared, err := admin.Meta.Folder(t.Context(), demo.Folder)
	require.NoError(t, err)
	return admin, shared.Id
}

func TestRotIsReportedAndHealed(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1).WithoutVault()
	small, large := fill(t, bed)
	rot(t, bed, small, 2)
	rot(t, bed, large, 1)
	health := fsck(t, bed)
	require.Equal(t, collect.Health{Blocks: 34, Corrupt: 2, UnderReplicated: 2, Unreachable: []string{}}, health)
	awaitHomes(t, bed)

	rot(t, bed, large[wire.BlockSize:], 2)
	requireServed(t, bed, large)
	require.True(t, fsck(t, bed, "--repair").OK())
}

func TestADeviceSuppliesWhatEveryServerLost(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1).WithoutVault()
	small, large := fill(t, bed)
	bed.Device(1).Run("pause").OK()
	for _, gateway := range []string{"gateway1", "gateway2"} { // Their caches would do as well.
		bed.Kill(gateway)
		bed.Restart(gateway)
		bed.AwaitReady(gateway)
	}
	rot(t, bed, small, placement.Copies)
	rot(t, bed, large, placement.Copies)
	require.EqualValues(t, 2, fsck(t, bed, "--repair").Missing)

	bed.Device(1).Run("resume").OK()
	awaitHealth(t, bed)
	requireServed(t, bed, small)
	requireServed(t, bed, large)
}

func TestAWipedServerIsWholeOnceReady(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1).WithoutVault()
	_, large := fill(t, bed)
	for _, name := range blockServers {
		bed.Kill(name)
		require.NoError(t, os.RemoveAll(bed.Server(name).Dir))
		bed.Restart(name)
		bed.AwaitReady(name)
		require.True(t, fsck(t, bed).OK(), name)
	}
	requireServed(t, bed, large)
}

func TestADiskEmptiedUnderARunningServerFillsAgain(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1).WithoutVault()
	fill(t, bed)
	for _, name := range []string{"packs", "index"} {
		require.NoError(t, os.RemoveAll(filepath.Join(bed.Server("block2").Dir, name)))
	}
	awaitHealth(t, bed)
	awaitHomes(t, bed) // A stand-in can make the cluster healthy, so that alone says nothing of this server.
	bed.AwaitReady("block2")
	require.True(t, fsck(t, bed).OK())
}

func TestDrainEmptiesAServer(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1).WithoutVault()
	_, large := fill(t, bed)
	bed.RunAdmin("server", "drain", "block3").OK()
	bed.Kill("block3")
	require.True(t, fsck(t, bed).OK(), "three copies without it")
	bed.RunAdmin("server", "remove", "block3", "--dead").OK()
	requireServed(t, bed, large)
}

func TestCollectionGivesDiskSpaceBack(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1).WithoutVault()
	small, large := fill(t, bed)
	bed.Device(1).Write("large", "replaced, but retained")
	bed.Sync()
	admin, folder := openAdmin(t, bed.Admin)
	for _, size := range []int{wire.BlockSize, wire.BlockSize, 100_000, 100_000} { // An upload that was never committed.
		data := random(size)
		require.NoError(t, admin.Blocks.Put(t.Context(), folder, 1, blockclient.Block{Hash: wire.Sum(data), Data: data}))
	}
	var report collect.Report
	bed.RunAdmin("gc", "--json").JSON(&report)
	require.Zero(t, report.DeletedCopies, "it might still be committed")

	needed := int64(3 * (len(small) + len(large)))
	for deadline := time.Now().Add(testbed.Patience); ; { // A third copy may arrive after a collection.
		bed.RunAdmin("gc", "--grace", "0s").OK()
		stored := storedBytes(t, bed)
		if require.GreaterOrEqual(t, stored, needed); stored < needed+50_000 {
			break
		}
		require.True(t, time.Now().Before(deadline), "%d bytes are stored for %d", stored, needed)
	}
	awaitHealth(t, bed)
	requireServed(t, bed, large)
}

func TestCollectionGivesBackTheZerosAfterQuietSaves(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1).WithoutVault()
	for storedBytes(t, bed) < 1<<20 {
		bed.Device(1).Write(rand.Text(), string(random(1000)))
		bed.Sync()
		time.Sleep(disk.QuietGap)
	}
	awaitHomes(t, bed)
	for deadline := time.Now().Add(testbed.Patience); storedBytes(t, bed) >= 1<<20; { // A late copy may be padded after a collection.
		require.True(t, time.Now().Before(deadline), "%d bytes are stored", storedBytes(t, bed))
		bed.RunAdmin("gc").OK()
	}
}

func TestAnUploadResendsWhatCollectionTook(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2).WithoutVault()
	content := random(3 * wire.BlockSize)
	file, err := os.Create(bed.Device(1).Path("slow"))
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write(content)
	require.NoError(t, err)
	// Whether or not the device sends blocks before the close, the servers get them, and lose them.
	admin, folder := openAdmin(t, bed.Admin)
	first := blockclient.Block{Hash: wire.Sum(content[:wire.BlockSize]), Data: content[:wire.BlockSize]}
	require.NoError(t, admin.Blocks.Put(t.Context(), folder, 1, first))
	report, err := admin.Collector().Whole(t.Context(), 0)
	require.NoError(t, err)
	require.Positive(t, report.DeletedCopies)

	require.NoError(t, file.Close())
	bed.RequireSame()
	requireServed(t, bed, content)
	awaitHealth(t, bed)
}
