package sharehost

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"vouch/internal/clock"
)

const (
	stopPatience                = 20 * time.Second
	shortestPause, longestPause = 100 * time.Millisecond, 10 * time.Second
	// steadyRun is how long a child must have run to be started again at once.
	steadyRun = time.Second
)

// child is a program that is started again whenever it ends.
type child struct {
	name    string
	command func(context.Context) (*exec.Cmd, error)
	isReady func(context.Context) bool
	// afterwards, if set, follows each run, which led a process group.
	afterwards func(group int)

	stop    context.CancelFunc
	stopped chan struct{}
	failed  chan error // Its first end.
}

func (c *child) start(log *slog.Logger) *child {
	ctx, stop := context.WithCancel(context.Background())
	c.stop, c.stopped, c.failed = stop, make(chan struct{}), make(chan error, 1)
	go func() {
		defer close(c.stopped)
		for pause := shortestPause; ; pause = min(2*pause, longestPause) {
			began := time.Now()
			err := c.run(ctx)
			if ctx.Err() != nil {
				return
			} else if time.Since(began) > steadyRun {
				pause = shortestPause
			}
			select {
			case c.failed <- err:
			default:
			}
			log.Warn("starting it again", "after", pause, "because", err)
			clock.Sleep(ctx, pause)
		}
	}()
	return c
}

func (c *child) run(ctx context.Context) error {
	runtime.LockOSThread() // The child is told of this thread's end.
	defer runtime.UnlockOSThread()
	cmd, err := c.command(ctx)
	if err != nil {
		return err
	}
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr, cmd.WaitDelay = os.Stderr, os.Stderr, endingWithParent(), stopPatience
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	if err := cmd.Run(); cmd.ProcessState == nil {
		return fmt.Errorf("start %s: %w", c.name, err)
	}
	if c.afterwards != nil {
		c.afterwards(cmd.Process.Pid)
	}
	return fmt.Errorf("%s ended with %s", c.name, cmd.ProcessState)
}

// await fails if the child ends before it is ready.
func (c *child) await(ctx context.Context) error {
	for !c.isReady(ctx) {
		select {
		case err := <-c.failed:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(20 * time.Millisecond):
		}
	}
	return nil
}

func (c *child) end() {
	c.stop()
	<-c.stopped
}
