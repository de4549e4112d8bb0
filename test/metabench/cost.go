package main

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
)

const costFolders, costFiles = 2000, 25

func costCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cost", Short: "Compare CPU for each commit, over three replicas, with etcd's compare-and-swap", Args: cobra.NoArgs}
	etcds := cmd.Flags().StringArray("etcd", nil, "an etcd program to compare with; may be repeated")
	rates := cmd.Flags().IntSlice("rates", []int{8000, 0}, "commits a second to offer; 0 is as many as 256 clients can make")
	length := cmd.Flags().Duration("length", 20*time.Second, "how long to measure each rate")
	cmd.RunE = inScratch(func(ctx context.Context, dir string) error {
		run := func(name string, s store) (results []measurement, _ error) {
			t := newTraffic(1)
			t.skewed(costFolders, costFiles)
			for _, rate := range *rates {
				m, err := measure(ctx, s, t, rate, *length)
				if err != nil {
					return nil, fmt.Errorf("%s: %w", name, err)
				}
				fmt.Printf("%-12s offered %5d: %s\n", name, rate, m)
				results = append(results, m)
			}
			return results, nil
		}
		ours, err := vouchCost(ctx, dir, run)
		for i := 0; err == nil && i < len(*etcds); i++ {
			var theirs []measurement
			theirs, err = etcdCost(ctx, (*etcds)[i], filepath.Join(dir, fmt.Sprint("etcd", i)), run)
			for n, m := range theirs {
				fmt.Printf("  offered %5d: Vouch uses %.2f of its CPU\n", (*rates)[n], float64(ours[n].cpuEach)/float64(m.cpuEach))
			}
		}
		return err
	})
	return cmd
}

type costRun func(name string, s store) ([]measurement, error)

func vouchCost(ctx context.Context, dir string, run costRun) ([]measurement, error) {
	c, err := startCluster(ctx, dir, 3, costFolders)
	if err != nil {
		return nil, err
	}
	defer c.close()
	if err := c.fill(ctx, 0, costFiles, 1); err != nil {
		return nil, err
	}
	c.follow(ctx)
	time.Sleep(3 * time.Second) // Leaders spread out.
	results, err := run("Vouch", c)
	commits := 0
	for _, m := range results {
		commits += m.commits
	}
	time.Sleep(100 * time.Millisecond)
	fmt.Printf("  %d commits made %d pushes to %d gateways\n", commits, c.pushed.Load(), gateways)
	return results, err
}

func etcdCost(ctx context.Context, program, dir string, run costRun) ([]measurement, error) {
	e, err := startEtcd(ctx, program, dir)
	if err != nil {
		return nil, err
	}
	defer e.kill()
	if err := e.save(ctx, save{}); err != nil { // Alone, so that the rest share its connection.
		return nil, err
	}
	var calls errgroup.Group
	calls.SetLimit(clients)
	for n := 1; n < costFolders*costFiles; n++ {
		calls.Go(func() error { return e.save(ctx, save{folder: n / costFiles, file: n % costFiles}) })
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return run(etcdVersion(program), e)
}
