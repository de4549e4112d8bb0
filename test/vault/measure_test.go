package vault

import (
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/testbed"
	"vouch/internal/vault/bucket"
	"vouch/internal/vault/bucket/buckettest"
	"vouch/internal/wire"
)

// These give the figures in docs/vault.md.
var measure = flag.Int("measure", 0, "run the measurements, with this many files in the restore")

func measuring(t *testing.T) {
	if *measure == 0 {
		t.Skip("needs -measure")
	}
}

// commit does what a gateway does for new files of random bytes.
func (b *bed) commit(folder uint64, files, size int) error {
	commit := &wire.ShardCommit{Folder: folder, Device: "dev1", Epoch: 1}
	var blocks []blockclient.Block
	for range files {
		data := make([]byte, size)
		rand.Read(data)
		hash := wire.Sum(data)
		blocks = append(blocks, blockclient.Block{Hash: hash, Data: data})
		commit.Ops = append(commit.Ops, &wire.Op{
			Id: hash[:wire.IDSize], File: wire.ReadKey(data).Folder | 2, Content: &wire.Content{Size: uint64(size), Hashes: hash[:]},
			Place: &wire.Place{Directory: wire.RootDirectory, Name: []byte(rand.Text())},
		})
	}
	if err := b.admin.Blocks.Put(b.t.Context(), folder, commit.Epoch, blocks...); err != nil {
		return err
	}
	reply, err := b.admin.Meta.Commit(b.t.Context(), commit)
	if err == nil && len(reply.Outcomes) != files {
		err = fmt.Errorf("the commit was refused: %v", reply)
	}
	return err
}

func (b *bed) fill(files, size int) {
	var commits errgroup.Group
	commits.SetLimit(4)
	for batch := min(500, wire.BlockSize/size); files > 0; files -= batch {
		n := min(batch, files)
		commits.Go(func() error { return b.commit(b.folder, n, size) })
	}
	require.NoError(b.t, commits.Wait())
}

func (b *bed) shardState() *wire.VaultState {
	page, err := b.admin.Meta.QueryVault(b.t.Context(), &wire.VaultQuery{Shard: wire.ShardOf(b.folder)})
	require.NoError(b.t, err)
	return page.State
}

// A keeper's time runs from its first term until its queue is empty, and includes the copying of the metadata.
func TestMeasureAKeeper(t *testing.T) {
	measuring(t)
	buckettest.Each(t, func(t *testing.T, at bucket.Address) {
		b := start(t)
		b.init(at).OK()
		for _, load := range [][2]int{{256, wire.BlockSize}, {60_000, 8 << 10}} {
			for _, name := range blockServers {
				require.NoError(t, os.RemoveAll(b.Dir+"/"+name+"/vault.key"))
			}
			time.Sleep(1500 * time.Millisecond)
			b.fill(load[0], load[1])
			before := b.shardState()
			_, err := b.admin.Meta.ChangeVault(t.Context(), &wire.VaultCommand{Shard: wire.ShardOf(b.folder), Vault: before.Vault, Hurry: true})
			require.NoError(t, err)
			b.shareKey(b.key, blockServers...)
			var began time.Time
			now := before
			for ; now.Passed < now.Queued; time.Sleep(5 * time.Millisecond) {
				if now = b.shardState(); began.IsZero() && !now.Term.EqualVT(before.Term) {
					began = time.Now()
				}
			}
			took, bytes := time.Since(began).Seconds(), float64(load[0]*load[1])
			t.Logf("figure: %s, %d bytes: %.0f MB/s, %.0f blocks/s, %.4f stored", t.Name(), load[1], bytes/1e6/took, float64(load[0])/took, float64(now.Bytes-before.Bytes)/bytes)
		}
	})
}

// A tenth of the peak, open loop, over all shards: 8 KiB, and 1 MiB for one in twenty.
func TestMeasureSaves(t *testing.T) {
	measuring(t)
	const rate, seconds = 800, 22
	b, place := start(t), t.TempDir()
	run := func(what string) {
		took := make([]time.Duration, rate*seconds)
		var saves sync.WaitGroup
		began := time.Now()
		for n := range took {
			due := began.Add(time.Duration(n) * time.Second / rate)
			time.Sleep(time.Until(due))
			saves.Go(func() {
				if err := b.commit(wire.FolderID(uint32(1+n%16), 1000), 1, map[bool]int{true: 1 << 20, false: 8 << 10}[n%21 == 0]); err != nil {
					t.Error(err)
				}
				took[n] = time.Since(due)
			})
		}
		saves.Wait()
		slices.Sort(took)
		t.Logf("figure: %s: p50 %v, p99 %v", what, took[len(took)/2].Round(10*time.Microsecond), took[len(took)*99/100].Round(10*time.Microsecond))
	}
	run("no vault")
	b.keepAt(bucket.Address{Place: place})
	b.flush()
	run("vault up")
	require.NoError(t, os.Rename(place, place+".away"))
	run("vault cut off")
	require.NoError(t, os.Rename(place+".away", place))
	back := time.Now()
	b.soon("the vault catches up", func() bool { return b.status().LagS == 0 })
	t.Logf("figure: caught up in %.1f s", time.Since(back).Seconds())
}

// One folder is the worst case: one keeper, and one stream to load.
func TestMeasureARestore(t *testing.T) {
	measuring(t)
	b := &bed{Bed: testbed.Start(t, 1), t: t}
	b.key = b.VaultKey
	b.connect()
	b.Shutdown("dev1")
	b.fill(*measure, 256)
	began := time.Now()
	b.RunAdmin("backup").OK()
	t.Logf("figure: the last point took %.1f s", time.Since(began).Seconds())
	keys, _, err := b.admin.Meta.Retained(t.Context(), wire.ShardOf(b.folder), wire.BlockKey{Folder: b.folder, Hash: wire.Hash{0xf0}})
	require.NoError(t, err)
	b.destroy(b.Vault)
	began = time.Now()
	b.load(b.Vault)
	b.AwaitReady("gateway1")
	_, err = b.admin.Blocks.Get(t.Context(), b.folder, keys[0].Hash)
	require.NoError(t, err)
	t.Logf("figure: %d files: a gateway was ready, and a block read, %.1f s after the load began", *measure, time.Since(began).Seconds())
	require.Contains(t, b.RunAdmin("folder", "list", "--json").OK(), fmt.Sprint(*measure))
}
