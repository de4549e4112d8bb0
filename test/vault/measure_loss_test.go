package vault

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/vault"
	"vouch/internal/vault/bucket"
	"vouch/internal/vault/bucket/buckettest"
	"vouch/internal/wire"
)

// One folder is the worst case: one keeper, and one stream to load. No device has the saves that are counted.
// A block server dies first, and the rest 45 s later.
func TestMeasureARestore(t *testing.T) {
	measuring(t)
	buckettest.Each(t, func(t *testing.T, at bucket.Address) {
		b := start(t)
		b.keepAt(at)
		ana, film := b.Device(1), random(64<<20)
		ana.Write("film", film)
		ana.Wait()
		ana.Run("evict", ana.Path("film")).OK()
		b.fill(wire.FolderID(wire.ShardOf(b.folder), 1000), *measure, 256)
		began := time.Now()
		b.RunAdmin("backup").OK()
		t.Logf("figure: %s: the last point took %.1f s", t.Name(), time.Since(began).Seconds())

		acknowledged := map[wire.BlockKey]time.Time{}
		var mu sync.Mutex
		var saves sync.WaitGroup
		ctx, stop := context.WithTimeout(t.Context(), 50*time.Second)
		defer stop()
		defer time.AfterFunc(5*time.Second, func() { b.Kill("block2") }).Stop()
		for n, began := 0, time.Now(); time.Since(began) < 50*time.Second-time.Second/4; n++ {
			time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / time.Duration(*saveRate))))
			saves.Go(func() {
				folder := wire.FolderID(uint32(1+n%16), 1000)
				if blocks, _, err := b.commit(ctx, folder, 1, saveSize(n, *largest)); err == nil {
					mu.Lock()
					defer mu.Unlock()
					acknowledged[wire.BlockKey{Folder: folder, Hash: blocks[0].Hash}] = time.Now()
				}
			})
		}
		destroyed := time.Now()
		b.destroy(at.Place)
		saves.Wait()

		began = time.Now()
		b.load(at.Place)
		loaded := time.Since(began)
		b.soon("the file opens", func() bool {
			file, err := os.Open(ana.Path("film"))
			if err == nil {
				defer file.Close()
				_, err = file.Read(make([]byte, 1))
			}
			return err == nil
		})
		t.Logf("figure: %d files: loaded and open in %.1f s, and a device read a file at %.1f s", *measure, loaded.Seconds(), time.Since(began).Seconds())
		require.True(t, film == ana.Read("film"))

		var oldestLost time.Duration
		var reads errgroup.Group
		reads.SetLimit(32)
		for key, when := range acknowledged {
			reads.Go(func() error {
				if _, err := b.admin.Blocks.Get(t.Context(), key.Folder, key.Hash); err != nil {
					mu.Lock()
					defer mu.Unlock()
					oldestLost = max(oldestLost, destroyed.Sub(when))
				}
				return nil
			})
		}
		require.NoError(t, reads.Wait())
		t.Logf("figure: of %d saves, the oldest that was lost was %.1f s old", len(acknowledged), oldestLost.Seconds())
		b.soon("the servers fill again", func() bool { return b.status().ColdBytes == 0 })
		t.Logf("figure: all blocks were back at %.0f s", time.Since(began).Seconds())
		count := 0
		for after, more := (wire.BlockKey{}), true; more; {
			keys, goesOn, err := b.admin.Meta.Retained(t.Context(), wire.ShardOf(b.folder), after)
			require.NoError(t, err)
			count, after, more = count+len(keys), keys[len(keys)-1], goesOn
		}
		require.Greater(t, count, *measure)
	})
}

// spoil flips, cuts, swaps and deletes a thousand of the live objects, which have a block each.
func (b *bed) spoil(v *vault.Vault) (names map[string]bool) {
	ctx, shard := b.t.Context(), wire.ShardOf(b.folder)
	page, err := b.admin.Meta.QueryVault(ctx, &wire.VaultQuery{Shard: shard, Kind: wire.VaultQuery_OBJECTS})
	require.NoError(b.t, err)
	names = map[string]bool{}
	var last []byte
	for _, o := range page.Objects {
		if o.LiveBytes == 0 || len(names) == 1000 {
			continue
		}
		name := vault.ObjectName(shard, o.Id)
		raw, err := v.Bucket.Get(ctx, name, 0, int64(o.Size))
		require.NoError(b.t, err)
		switch len(names) % 4 {
		case 0:
			raw[rand.IntN(1<<20)] ^= 1 << rand.IntN(8)
			err = v.Bucket.Put(ctx, name, raw)
		case 1:
			err = v.Bucket.Put(ctx, name, raw[:rand.IntN(1<<20)])
		case 2:
			err = v.Bucket.Put(ctx, name, last)
		case 3:
			err = v.Bucket.Delete(ctx, name)
		}
		require.NoError(b.t, err)
		names[name], last = true, raw
	}
	require.Len(b.t, names, 1000)
	return names
}

// First while the servers have the blocks, and then when nothing else does.
func TestMeasureAThousandDamagedObjects(t *testing.T) {
	measuring(t)
	buckettest.Each(t, func(t *testing.T, at bucket.Address) {
		b := start(t)
		b.keepAt(at)
		b.Shutdown("dev1")
		b.fill(b.folder, 1100, 1<<20)
		b.RunAdmin("backup").OK()
		keys, _, err := b.admin.Meta.Retained(t.Context(), wire.ShardOf(b.folder), wire.BlockKey{})
		require.NoError(t, err)
		unreadable := func() (count int) {
			for _, key := range keys {
				if data, err := b.admin.Blocks.Get(t.Context(), key.Folder, key.Hash); err == nil {
					require.Equal(t, key.Hash, wire.Sum(data))
				} else {
					require.ErrorIs(t, err, blockclient.ErrNotFound)
					count++
				}
			}
			return count
		}

		b.spoil(open(t, b.key))
		began := time.Now()
		verified := b.RunAdmin("vault", "verify")
		verified.OK()
		require.Contains(t, verified.Stderr, "Replaced 1000 objects")
		t.Logf("figure: %s: replaced in %.1f s", t.Name(), time.Since(began).Seconds())
		b.shed()
		require.Zero(t, unreadable())

		spoilt := b.spoil(open(t, b.key))
		require.Equal(t, 1000, unreadable())
		verified = b.RunAdmin("vault", "verify")
		require.Equal(t, 1, verified.Code)
		named := 0
		for name := range spoilt {
			if strings.Contains(verified.Stderr, name) {
				named++
			}
		}
		require.Equal(t, 1000, named)
		require.Contains(t, b.RunAdmin("fsck", "--json").Stdout, fmt.Sprint(`"missing": `, 1000))
	})
}
