package main

import (
	"context"
	"os"
	"os/exec"
	"time"

	"github.com/prometheus/procfs"
)

// processes are the servers under test.
type processes []*exec.Cmd

func (p *processes) start(ctx context.Context, quiet bool, program string, args ...string) error {
	cmd := exec.CommandContext(ctx, program, args...)
	if !quiet {
		cmd.Stderr = os.Stderr
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	*p = append(*p, cmd)
	return nil
}

// kill is a crash: nothing is flushed or closed.
func (p *processes) kill() {
	for _, cmd := range *p {
		_ = cmd.Process.Kill()
		_ = cmd.Wait() // It reports the kill.
	}
	*p = nil
}

type usage struct {
	cpu      time.Duration // User and system.
	resident int
}

func (p processes) usage() (total usage) {
	for _, cmd := range p {
		process, err := procfs.NewProc(cmd.Process.Pid)
		if err != nil {
			continue // A server that died fails the load instead.
		}
		if stat, err := process.Stat(); err == nil {
			total.cpu += time.Duration(stat.CPUTime() * float64(time.Second))
			total.resident += stat.ResidentMemory()
		}
	}
	return total
}
