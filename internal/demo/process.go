package demo

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// stopTimeout is how long a child has to finish before it is killed.
const stopTimeout = 10 * time.Second

// Child is a process that this one started.
type Child struct {
	Process
	cmd    *exec.Cmd
	exited chan struct{}
}

// Start runs p.Argv with its output appended to p.Log.
func Start(p Process) (*Child, error) {
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(p.Argv[0], p.Argv[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.PID = cmd.Process.Pid
	child := &Child{Process: p, cmd: cmd, exited: make(chan struct{})}
	go func() {
		_ = cmd.Wait() // Failure reports the outcome.
		close(child.exited)
	}()
	return child, nil
}

// Signal does nothing if the child has already ended.
func (c *Child) Signal(signal os.Signal) { _ = c.cmd.Process.Signal(signal) }

// Exited is closed once the child has ended.
func (c *Child) Exited() <-chan struct{} { return c.exited }

// Stop asks the child to end, even if it is paused, and waits until it has.
func (c *Child) Stop() { c.stopWithin(stopTimeout) }

func (c *Child) stopWithin(timeout time.Duration) {
	c.Signal(syscall.SIGTERM)
	c.Signal(syscall.SIGCONT)
	defer time.AfterFunc(timeout, func() { c.Signal(syscall.SIGKILL) }).Stop()
	<-c.exited
}

// Failure describes how a child ended, with its last words. Call it after Exited.
func (c *Child) Failure() error {
	log, _ := os.ReadFile(c.Log) // The exit status alone is still worth reporting.
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	return fmt.Errorf("%s ended (%v): %s\nIts log is %s", c.Name, c.cmd.ProcessState, lines[len(lines)-1], c.Log)
}
