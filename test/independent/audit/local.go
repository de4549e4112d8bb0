package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"vouch/test/independent/agent"
)

// local has vouch demo make a cluster, hands each node to an agent, and checks
// the records that they leave in dir/records.
func local(ctx context.Context, program, dir string, run agent.Run) error {
	run.Layout, run.Records = filepath.Join(dir, "layout.json"), filepath.Join(dir, "records")
	if err := errors.Join(os.MkdirAll(dir, 0o755), demo(ctx, program, dir, run.Layout), os.Mkdir(run.Records, 0o755)); err != nil {
		return err
	}
	layout, err := agent.ReadLayout(run.Layout)
	if err != nil {
		return err
	}
	start := time.Now().Add(4 * time.Second).Unix()
	play := func(ctx context.Context, nodes []agent.Node) (wait func() error) {
		results := make(chan error)
		for _, node := range nodes {
			cmd := stoppable(ctx, "/proc/self/exe", "node", "-layout", run.Layout, "-records", run.Records, "-start", fmt.Sprint(start),
				"-seed", fmt.Sprint(run.Seed), "-for", run.Duration.String(), "-pace", run.Pace.String(), node.Name)
			go func() { results <- cmd.Run() }()
		}
		return func() (err error) {
			for range nodes {
				if result := <-results; !errors.Is(result, context.Canceled) {
					err = errors.Join(err, result)
				}
			}
			return err
		}
	}
	serving, stopServers := context.WithCancel(ctx)
	waitForServers := play(serving, layout.Servers)
	err = play(ctx, layout.Devices)()
	stopServers()
	err = errors.Join(err, waitForServers())
	records, globErr := filepath.Glob(filepath.Join(run.Records, "*.jsonl"))
	return errors.Join(err, globErr, judge(records, 0))
}

// demo runs vouch demo until it has written its layout.
func demo(ctx context.Context, program, dir, layout string) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for ctx.Err() == nil {
			if _, err := os.Stat(layout); err == nil {
				stop()
			}
			time.Sleep(100 * time.Millisecond)
		}
	}()
	if err := stoppable(ctx, program, "demo", "--dir", dir, "--devices", "4").Run(); !errors.Is(err, context.Canceled) {
		return fmt.Errorf("vouch demo: %w", err)
	}
	return nil
}

// stoppable is a command that may clean up when ctx ends.
func stoppable(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Stderr = os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd
}
