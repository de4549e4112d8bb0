package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"vouch/internal/clock"
)

// fault afflicts the first server until ctx ends.
type fault func(ctx context.Context, server *os.Process) error

var faults = map[string]fault{
	"none":  func(context.Context, *os.Process) error { return nil },
	"kill":  func(_ context.Context, p *os.Process) error { return p.Kill() },
	"pause": func(_ context.Context, p *os.Process) error { return p.Signal(syscall.SIGSTOP) },
	"cap":   func(_ context.Context, p *os.Process) error { return p.Signal(capSignal) },
	// It runs for a fifth of the time, in the spells that a cgroup's limit gives.
	"slow": func(ctx context.Context, p *os.Process) (err error) {
		for err == nil && ctx.Err() == nil {
			err = p.Signal(syscall.SIGSTOP)
			clock.Sleep(ctx, 80*time.Millisecond)
			err = errors.Join(err, p.Signal(syscall.SIGCONT))
			clock.Sleep(ctx, 20*time.Millisecond)
		}
		return err
	},
}

func faultsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "faults", Short: "Measure commits while one of three servers is dead, silent, slow or on a capped link", Args: cobra.NoArgs}
	names := cmd.Flags().StringSlice("faults", []string{"none", "kill", "pause", "slow", "cap"}, "each gets a cluster of its own")
	rate := cmd.Flags().Int("rate", 8000, "commits a second to offer")
	length := cmd.Flags().Duration("length", 5*time.Second, "how long each of three spells lasts: the fault's start, its course, and the time after a restart")
	cmd.RunE = inScratch(func(ctx context.Context, dir string) error {
		for i, name := range *names {
			if faults[name] == nil {
				return fmt.Errorf("there is no fault named %q", name)
			}
			if err := measureFault(ctx, filepath.Join(dir, fmt.Sprint(i)), name, *rate, *length); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
		return nil
	})
	return cmd
}

func measureFault(ctx context.Context, dir, name string, rate int, length time.Duration) error {
	if name == "cap" {
		os.Setenv(cappable, "meta1")
		defer os.Unsetenv(cappable)
	}
	c, err := startCluster(ctx, dir, 3, costFolders)
	if err != nil {
		return err
	}
	defer c.close()
	if err := c.fill(ctx, 0, costFiles, 1); err != nil {
		return err
	}
	c.follow(ctx)
	time.Sleep(3 * time.Second) // Leaders spread out.
	t := newTraffic(1)
	t.skewed(costFolders, costFiles)
	spell := func(label string) error {
		m, err := measure(ctx, c, t, rate, length)
		fmt.Printf("%-6s %-8s %s\n", name, label, m)
		return err
	}
	during, end := context.WithCancel(ctx)
	var afflicting errgroup.Group
	afflicting.Go(func() error {
		clock.Sleep(during, length/10)
		return faults[name](during, c.processes[0].Process)
	})
	err = errors.Join(spell("start"), spell("course"))
	end()
	if err = errors.Join(err, afflicting.Wait()); err != nil || name != "kill" {
		return err
	}
	if err := c.startServer(ctx, "meta1", 0); err != nil {
		return err
	}
	return spell("restart")
}
