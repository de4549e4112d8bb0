package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"vouch/internal/blocks/pack"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// Each phase is a process of its own, and all but the first end in a crash.
var phases = map[string]func(context.Context, *pack.Store, int) error{"fill": fill, "work": work, "recover": lookUp}

// measureIndex times one store that holds so many 8-byte blocks.
func measureIndex(ctx context.Context, dir, entries string) error {
	for _, phase := range []string{"fill", "work", "recover"} {
		child := exec.CommandContext(ctx, os.Args[0], phase, dir, entries)
		child.Stdout, child.Stderr = os.Stdout, os.Stderr
		if err := child.Run(); err != nil {
			return err
		}
		var index int64
		err := filepath.Walk(filepath.Join(dir, "index"), func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				index += info.Size()
			}
			return err
		})
		if err != nil {
			return err
		}
		fmt.Printf("%s: peak memory %d MiB, index %d MiB\n", phase, child.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10, index>>20)
	}
	return nil
}

func runPhase(ctx context.Context, phase, dir, entries string) error {
	count, err := strconv.Atoi(entries)
	if err != nil {
		return err
	}
	files, err := disk.Open(dir)
	if err != nil {
		return err
	}
	start := time.Now()
	store, err := pack.Open(ctx, pack.Config{FS: files, IndexFS: vfs.Default, Boot: rand.Uint64(), Clock: time.Now, Logger: slog.Default()})
	if err != nil {
		return err
	}
	fmt.Printf("%s: opened %d entries in %.3f s\n", phase, store.Usage().Copies, time.Since(start).Seconds())
	return phases[phase](ctx, store, count)
}

func numbered(n int) pack.Block {
	data := binary.BigEndian.AppendUint64(nil, uint64(n))
	return pack.Block{Key: wire.BlockKey{Folder: 1, Hash: wire.Sum(data)}, Stamp: 1, Data: data}
}

// fill stores blocks in order of hash, which spares it hours of compaction.
// The work that is timed comes in random order.
func fill(_ context.Context, store *pack.Store, count int) error {
	order := make([]uint64, count)
	for n := range order {
		hash := numbered(n).Key.Hash
		order[n] = binary.BigEndian.Uint64(hash[:])&^(1<<32-1) | uint64(n)
	}
	slices.Sort(order)
	const batch = 4000
	err := timed("fill, 4,000 a put", (count+batch-1)/batch, 4, func(i int) error {
		var blocks []pack.Block
		for _, n := range order[i*batch : min(count, (i+1)*batch)] {
			blocks = append(blocks, numbered(int(uint32(n))))
		}
		if _, err := store.Put(blocks); err != nil || i%250 != 0 {
			return err
		}
		return passFeed(store)
	})
	return cmp.Or(err, passFeed(store), store.Close())
}

func passFeed(store *pack.Store) error {
	return errors.Join(store.Pass(pack.Repair, store.FeedEnd()), store.Pass(pack.Collection, store.FeedEnd()), store.TrimFeed())
}

func work(ctx context.Context, store *pack.Store, count int) error {
	const lone, busy, batch = 2000, 1_000_000, 1000
	put := func(from int) func(int) error {
		return func(n int) error { _, err := store.Put([]pack.Block{numbered(from + n)}); return err }
	}
	return cmp.Or(
		timed("put, 64 at once", busy, 64, put(count)),
		timed("put, alone", lone, 1, put(count+busy)),
		lookUp(ctx, store, count),
		timed("read 1,000 changes off the feed", 100, 1, func(int) error {
			news, err := store.News(pack.Repair, 0, batch)
			for _, key := range news.Keys {
				if found, err := store.Look(key); found.State != wire.CopyState_GOOD {
					return fmt.Errorf("%s is announced but not stored: %w", key, err)
				}
			}
			return cmp.Or(err, store.Pass(pack.Repair, news.Through))
		}),
		timed("delete 1,000 old blocks", 50, 1, func(i int) error {
			var keys []wire.BlockKey
			for n := range batch {
				keys = append(keys, numbered(count-1-i*batch-n).Key)
			}
			if deleted, err := store.Delete(keys, slices.Repeat([]uint64{2}, batch), 0); deleted != batch {
				return fmt.Errorf("deleted only %d: %w", deleted, err)
			}
			return nil
		}),
		store.Flush(ctx),
		timed("put, before the crash", 60_000, 64, put(count+busy+lone)),
	)
}

// lookUp reads old blocks at random. Reading checks their hashes.
func lookUp(_ context.Context, store *pack.Store, count int) error {
	return timed("read an old block", 50_000, 1, func(int) error {
		_, err := store.Read(numbered(rand.N(count * 9 / 10)).Key)
		return err
	})
}
