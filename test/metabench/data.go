package main

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/meta/folder"
)

const (
	day          = 24 * time.Hour
	dataFolders  = 1000
	dataVersions = 3
	measurements = 3 // At each size.
	// Each size gets a day of its own, on which every folder has this many files
	// rewritten, so that a like amount of history falls due at each size.
	agedFiles = 50
	// Long runs in one folder keep a load local, so that it is rewritten less.
	fillStep = 30_000
)

func dataCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "data", Short: "Measure commits, memory, restarts and expiry as history grows", Args: cobra.NoArgs}
	sizes := cmd.Flags().IntSlice("millions", []int{1, 10, 100}, "revisions to measure at; each has a block of its own")
	servers := cmd.Flags().Int("servers", 1, "metadata servers")
	rate := cmd.Flags().Int("rate", 8000, "commits a second to offer")
	length := cmd.Flags().Duration("length", 20*time.Second, "how long each measurement lasts")
	maxGB := cmd.Flags().Float64("max-gb", 40, "stop growing, and measure, when the data reaches this size")
	maxLoad := cmd.Flags().Duration("max-load-time", 24*time.Hour, "likewise, when loading one size has taken this long")
	cmd.RunE = inScratch(func(ctx context.Context, dir string) error {
		c, err := startCluster(ctx, dir, *servers, dataFolders)
		if err != nil {
			return err
		}
		defer c.close()
		g := &growth{cluster: c, traffic: newTraffic(dataVersions), maxBytes: int64(*maxGB * 1e9)}
		if err := g.age(ctx, len(*sizes)); err != nil {
			return err
		}
		for i, millions := range *sizes {
			if err := g.grow(ctx, millions*1_000_000, *maxLoad); err != nil {
				return err
			}
			if err := g.report(ctx, i, *rate, *length); err != nil {
				return err
			}
		}
		return nil
	})
	return cmd
}

type growth struct {
	*cluster
	traffic  *traffic
	maxBytes int64
	files    int // In each folder.
	extra    int // Revisions made by measuring, less those that expired.
}

func (g *growth) revisions() int { return g.files*dataFolders*dataVersions + g.extra }

func (g *growth) expire(ctx context.Context) error {
	return g.eachShard(func(shard uint32) error { return g.admin.Expire(ctx, shard) })
}

func (g *growth) age(ctx context.Context, days int) error {
	for i := range days {
		if err := g.fill(ctx, g.files, g.files+agedFiles, dataVersions); err != nil {
			return err
		}
		g.files += agedFiles
		if err := g.expire(ctx); err != nil {
			return err
		}
		if err := g.restart(ctx, time.Duration(i+1)*day); err != nil {
			return err
		}
	}
	return nil
}

func (g *growth) grow(ctx context.Context, revisions int, limit time.Duration) error {
	start, before := time.Now(), g.revisions()
	for g.revisions() < revisions && g.diskBytes() < g.maxBytes && time.Since(start) < limit {
		step := min(fillStep, (revisions-g.revisions())/(dataFolders*dataVersions)+1)
		if err := g.fill(ctx, g.files, g.files+step, dataVersions); err != nil {
			return err
		}
		g.files += step
	}
	fmt.Printf("%.1f million revisions, loaded at %.0f a second\n", float64(g.revisions())/1e6, float64(g.revisions()-before)/time.Since(start).Seconds())
	return g.settle(ctx)
}

// settle waits out the compactions that a bulk load leaves behind.
func (g *growth) settle(ctx context.Context) error {
	for {
		before := g.usage().cpu
		time.Sleep(2 * time.Second)
		if g.usage().cpu-before < 400*time.Millisecond || ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

func (g *growth) diskBytes() (total int64) {
	_ = filepath.WalkDir(g.dir, func(_ string, entry fs.DirEntry, err error) error { // Files come and go.
		if err == nil {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
		}
		return nil
	})
	return total
}

func (g *growth) report(ctx context.Context, stage, rate int, length time.Duration) error {
	size := g.diskBytes() / int64(len(g.processes))
	fmt.Printf("  disk     %.2f GB a server, %d bytes a revision\n", float64(size)/1e9, size/int64(g.revisions()))
	g.traffic.even(dataFolders, g.files)
	for range measurements {
		m, err := measure(ctx, g, g.traffic, rate, length)
		if err != nil {
			return err
		}
		g.extra += m.commits
		fmt.Printf("  commits  %s\n", m)
	}

	start := time.Now()
	if err := g.restart(ctx, folder.Retention+time.Duration(stage)*day+day/2); err != nil {
		return err
	}
	fmt.Printf("  restart  %.2f s from kill -9 until every shard has committed\n", time.Since(start).Seconds())

	for _, name := range []string{"expiry ", "again  "} {
		start = time.Now()
		released, err := g.collect(ctx)
		if err != nil {
			return err
		}
		g.extra -= released
		fmt.Printf("  %s  %.3f s to expire, list and forget %d blocks\n", name, time.Since(start).Seconds(), released)
	}
	return nil
}

// collect is the metadata servers' share of one collection.
func (g *growth) collect(ctx context.Context) (int, error) {
	if err := g.expire(ctx); err != nil {
		return 0, err
	}
	var total atomic.Int64
	err := g.eachShard(func(shard uint32) error {
		for {
			keys, through, err := g.admin.Released(ctx, shard)
			if err != nil || len(keys) == 0 {
				return err
			}
			if keys, err = g.admin.Unreferenced(ctx, shard, keys); err != nil {
				return err
			}
			total.Add(int64(len(keys)))
			if err := g.admin.ForgetReleased(ctx, shard, through); err != nil {
				return err
			}
		}
	})
	return int(total.Load()), err
}
