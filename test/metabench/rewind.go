package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/clock"
	"vouch/internal/wire"
)

func rewindCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rewind", Short: "Time the ways back after every file of a folder has been overwritten", Args: cobra.NoArgs}
	files := cmd.Flags().Int("files", 1_000_000, "files in the folder")
	cmd.RunE = inScratch(func(ctx context.Context, dir string) error {
		c, err := startCluster(ctx, dir, 1, 1)
		if err != nil {
			return err
		}
		defer c.close()
		if err := c.fill(ctx, 0, *files, 1); err != nil {
			return err
		}
		whole := time.Now().UnixNano()
		if err := c.overwrite(ctx, *files); err != nil {
			return err
		}
		f := features{c, ctx, c.folders[0]}
		c.measure(ctx, "log of a directory", func() (int, error) { return f.history("scene1") })
		for _, path := range []string{"scene1", ""} {
			c.measure(ctx, "rewind /"+path, func() (steps int, _ error) {
				began := time.Now()
				for request := (&wire.RewindRequest{Folder: f.folder, Path: []byte(path), ToTimeNs: whole}); ; {
					reply, err := c.admin.Rewind(ctx, request)
					if steps == 0 && len(reply.GetSteps()) > 0 {
						fmt.Printf("rewind /%s is planned after %.2f s\n", path, time.Since(began).Seconds())
					}
					if steps, request.Page = steps+len(reply.GetSteps()), reply.GetNextPage(); request.Page == nil {
						return steps, err
					}
				}
			})
		}
		return nil
	})
	return cmd
}

// overwrite takes the files in another order than they were made in, as a program that walks a tree does.
func (c *cluster) overwrite(ctx context.Context, files int) error {
	const stride = 7919 // A prime.
	var ops []*wire.Op
	for i := range files {
		if ops = append(ops, save{file: i * stride % files, version: 1}.op()); len(ops) == revisionsInBulk || i == files-1 {
			if err := c.commit(ctx, 0, i, ops); err != nil {
				return err
			}
			ops = nil
		}
	}
	return nil
}

// measure prints how long some work takes, and how much the first server grows meanwhile.
func (c *cluster) measure(ctx context.Context, name string, work func() (items int, err error)) {
	resident := func() (mib int64) {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.processes[0].Process.Pid))
		_, rest, _ := strings.Cut(string(status), "RssAnon:")
		_, _ = fmt.Sscan(rest, &mib)
		return mib >> 10
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var peak atomic.Int64
	go func() {
		for clock.Sleep(ctx, 20*time.Millisecond) {
			peak.Store(max(peak.Load(), resident()))
		}
	}()
	before, began := resident(), time.Now()
	items, err := work()
	fmt.Printf("%-20s %7.2f s %9d items, and the server grew by %d MiB. Error: %v\n", name, time.Since(began).Seconds(), items, max(0, peak.Load()-before), err)
}
