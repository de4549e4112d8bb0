package vault

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/vault/bucket"
	"vouch/internal/vault/bucket/buckettest"
	"vouch/internal/wire"
)

// These give the figures in journal/vault.md.
var measure = flag.Int("measure", 0, "run the measurements, with this many files in the restore")

func measuring(t *testing.T) {
	if *measure == 0 {
		t.Skip("needs -measure")
	}
}

// commit does what a gateway does for new files of random bytes, and returns their blocks and when those were stored.
func (b *bed) commit(ctx context.Context, folder uint64, files, size int) (blocks []blockclient.Block, stored time.Time, _ error) {
	commit := &wire.ShardCommit{Folder: folder, Device: "dev1", Epoch: 1}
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
	if err := b.admin.Blocks.Put(ctx, folder, commit.Epoch, blocks...); err != nil {
		return blocks, stored, err
	}
	stored = time.Now()
	reply, err := b.admin.Meta.Commit(ctx, commit)
	if err == nil && len(reply.Outcomes) != files {
		err = fmt.Errorf("the commit was refused: %v", reply)
	}
	return blocks, stored, err
}

func (b *bed) fill(folder uint64, files, size int) {
	var commits errgroup.Group
	commits.SetLimit(4)
	for batch := min(500, wire.BlockSize/size); files > 0; files -= batch {
		n := min(batch, files)
		commits.Go(func() error {
			_, _, err := b.commit(b.t.Context(), folder, n, size)
			return err
		})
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
			b.fill(b.folder, load[0], load[1])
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

var vaultIn = flag.String("vault-in", "", "keep the measured vault beneath this directory, and not on the servers' disk")

func measuredPlace(t *testing.T) string {
	if *vaultIn == "" {
		return t.TempDir()
	}
	place := filepath.Join(*vaultIn, rand.Text())
	t.Cleanup(func() { os.RemoveAll(place) })
	return place
}
