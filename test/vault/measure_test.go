package vault

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/vault/bucket"
	"vouch/internal/vault/bucket/buckettest"
	"vouch/internal/vault/keeper"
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

var (
	vaultIn  = flag.String("vault-in", "", "keep the measured vault beneath this directory, and not on the servers' disk")
	saveRate = flag.Int("rate", 800, "measured saves a second")
	largest  = flag.Int("largest", 1<<20, "the bytes of one measured save in 21. The others have a 128th of that")
	outage   = flag.Int("outage", 15, "seconds for which the measured vault is cut off")
)

func measuredPlace(t *testing.T) string {
	if *vaultIn == "" {
		return t.TempDir()
	}
	place := filepath.Join(*vaultIn, rand.Text())
	t.Cleanup(func() { os.RemoveAll(place) })
	return place
}

// saves makes them in an open loop over all shards until the test ends: 8 KiB, and 1 MiB for one in twenty-one.
// The function that it returns logs the times of those that were due in the next few seconds.
func (b *bed) saves() (report func(what string, seconds int)) {
	type timing struct{ due, stored, done time.Time }
	var mu sync.Mutex
	var all []timing
	var saves sync.WaitGroup
	b.t.Cleanup(saves.Wait)
	saves.Go(func() {
		for n, began := 0, time.Now(); b.t.Context().Err() == nil; n++ {
			due := began.Add(time.Duration(n) * time.Second / time.Duration(*saveRate))
			time.Sleep(time.Until(due))
			saves.Go(func() {
				_, stored, err := b.commit(b.t.Context(), wire.FolderID(uint32(1+n%16), 1000), 1, map[bool]int{true: *largest, false: *largest >> 7}[n%21 == 0])
				if err != nil && b.t.Context().Err() == nil {
					b.t.Error(err)
				}
				mu.Lock()
				defer mu.Unlock()
				all = append(all, timing{due, stored, time.Now()})
			})
		}
	})
	return func(what string, seconds int) {
		from := time.Now()
		until := from.Add(time.Duration(seconds) * time.Second)
		var whole, blocks, commits []time.Duration
		for time.Sleep(time.Until(until)); len(whole) < seconds**saveRate-1; time.Sleep(100 * time.Millisecond) {
			whole, blocks, commits = nil, nil, nil
			mu.Lock()
			for _, s := range all {
				if !s.due.Before(from) && s.due.Before(until) {
					whole, blocks, commits = append(whole, s.done.Sub(s.due)), append(blocks, s.stored.Sub(s.due)), append(commits, s.done.Sub(s.stored))
				}
			}
			mu.Unlock()
		}
		ms := func(took []time.Duration, percent int) float64 {
			slices.Sort(took)
			return took[len(took)*percent/100].Seconds() * 1000
		}
		b.t.Logf("figure: %s: p50 %.1f ms, p99 %.1f (blocks %.1f, commit %.1f)", what, ms(whole, 50), ms(whole, 99), ms(blocks, 99), ms(commits, 99))
	}
}

// A tenth of the peak, which never pauses. There is no vault before and after, since the servers' tables grow meanwhile.
func TestMeasureSaves(t *testing.T) {
	measuring(t)
	b, place := start(t), measuredPlace(t)
	b.keepAt(bucket.Address{Place: place})
	b.RunAdmin("vault", "off", "--yes").OK()
	report := b.saves()
	time.Sleep(3 * time.Second)
	report("no vault", 15)
	b.keepAt(bucket.Address{Place: place})
	time.Sleep(keeper.Gather + 2*time.Second)
	report("vault up", 15)
	t.Logf("figure: lag %.0f s", b.status().LagS)
	require.NoError(t, os.Rename(place, place+".away"))
	report("vault cut off", *outage)
	require.NoError(t, os.Rename(place+".away", place))
	for back := time.Now(); ; {
		report("catching up", 10)
		if lag := b.status().LagS; lag < 60 {
			t.Logf("figure: lag %.0f s, %.0f s after the outage", lag, time.Since(back).Seconds())
			break
		}
	}
	b.RunAdmin("vault", "off", "--yes", "--abandon").OK()
	time.Sleep(time.Second)
	report("no vault", 15)
}
