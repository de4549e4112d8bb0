package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/meta/folder"
)

const warmUp = 5 * time.Second

func dataCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "data", Short: "Measure commits, memory, restarts and expiry as history grows", Args: cobra.NoArgs}
	sizes := cmd.Flags().IntSlice("millions", []int{1, 10, 100}, "revisions to measure at; each has a block of its own")
	rate := cmd.Flags().Int("rate", 8000, "commits a second to offer")
	length := cmd.Flags().Duration("length", time.Minute, "how long each measurement lasts")
	rounds := cmd.Flags().Int("rounds", 3, "how many times to measure each size; the sizes take turns")
	keep := cmd.Flags().String("keep", "", "a directory, on the same disk as --dir, that keeps the grown histories for later runs")
	cmd.RunE = inScratch(func(ctx context.Context, dir string) error {
		var histories []*history
		for _, millions := range *sizes {
			h, err := needHistory(ctx, filepath.Join(cmp.Or(*keep, dir), fmt.Sprint(millions, "-million")), millions*1_000_000)
			if err != nil {
				return err
			}
			histories = append(histories, h)
		}
		for range *rounds {
			for _, h := range histories {
				if err := h.measure(ctx, filepath.Join(dir, "copy"), *rate, *length); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return cmd
}

// measure works on a copy, so that every round starts from the same size.
func (h *history) measure(ctx context.Context, dir string, rate int, length time.Duration) error {
	defer os.RemoveAll(dir)
	size, err := h.copyTo(dir)
	if err != nil {
		return err
	}
	c, err := openCluster(ctx, dir, h.clockAt(day))
	if err != nil {
		return err
	}
	defer c.close()
	c.folders = h.Folders
	fmt.Printf("%.1f million revisions: %.2f GB, %d bytes each\n", float64(h.revisions())/1e6, float64(size)/1e9, size/int64(h.revisions()))

	t := newTraffic(dataVersions)
	t.even(dataFolders, h.Files)
	for _, spell := range []time.Duration{warmUp, length} {
		m, err := measure(ctx, c, t, rate, spell)
		if err != nil {
			return err
		}
		fmt.Printf("  %-7v  %s\n", spell, m)
	}

	start := time.Now()
	if err := c.restart(ctx, h.clockAt(folder.Retention+day/2)); err != nil {
		return err
	}
	fmt.Printf("  restart  %.2f s from kill -9 until every shard has committed\n", time.Since(start).Seconds())
	for _, name := range []string{"expiry ", "again  "} {
		start = time.Now()
		released, err := c.collect(ctx)
		if err != nil {
			return err
		}
		fmt.Printf("  %s  %.3f s to expire, list and forget %d blocks\n", name, time.Since(start).Seconds(), released)
	}
	return nil
}

func (c *cluster) expire(ctx context.Context) error {
	return c.eachShard(func(shard uint32) error { return c.admin.Expire(ctx, shard) })
}

// collect is the metadata servers' share of one collection.
func (c *cluster) collect(ctx context.Context) (int, error) {
	if err := c.expire(ctx); err != nil {
		return 0, err
	}
	var total atomic.Int64
	err := c.eachShard(func(shard uint32) error {
		for {
			keys, through, err := c.admin.Released(ctx, shard)
			if err != nil || len(keys) == 0 {
				return err
			}
			if keys, err = c.admin.Unreferenced(ctx, shard, keys); err != nil {
				return err
			}
			total.Add(int64(len(keys)))
			if err := c.admin.ForgetReleased(ctx, shard, through); err != nil {
				return err
			}
		}
	})
	return int(total.Load()), err
}
