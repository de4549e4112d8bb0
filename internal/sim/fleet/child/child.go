// Package child runs this program again, as one part of a fleet.
package child

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

// stopTimeout is how long a child has to end before it is killed.
const stopTimeout = 10 * time.Second

// Process is a running child. It ends when its input does, so none outlives its parent.
type Process struct {
	In     io.WriteCloser
	Exited <-chan struct{}

	cmd *exec.Cmd
	log string
}

// Start runs this program with args. Its messages are appended to the file log.
// read, if set, consumes its output, and returns before Exited is closed.
func Start(log string, read func(io.Reader), args ...string) (*Process, error) {
	return StartThrough(nil, log, read, args...)
}

// StartThrough is Start by way of a command, such as nice, that becomes the program.
func StartThrough(launcher []string, log string, read func(io.Reader), args ...string) (*Process, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	messages, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer messages.Close()
	exited := make(chan struct{})
	command := slices.Concat(launcher, []string{self}, args)
	p := &Process{cmd: exec.Command(command[0], command[1:]...), log: log, Exited: exited}
	p.cmd.Stderr = messages
	if p.In, err = p.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	out, err := p.cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := p.cmd.Start(); err != nil {
		return nil, err
	}
	go func() {
		defer close(exited)
		if read != nil {
			read(out)
		}
		_, _ = io.Copy(io.Discard, out) // Until it ends, this costs no thread, as Wait would.
		_ = p.cmd.Wait()                // Failure reports the outcome.
	}()
	return p, nil
}

// PID returns the process's id.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Signal does nothing if the process has ended.
func (p *Process) Signal(signal syscall.Signal) { _ = p.cmd.Process.Signal(signal) }

// SignalGroup also reaches the children of a process that was started through setsid.
func (p *Process) SignalGroup(signal syscall.Signal) {
	select {
	case <-p.Exited:
	default:
		_ = syscall.Kill(-p.PID(), signal) // It may be ending.
	}
}

// Kill ends the process at once, and waits.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.Exited
}

// Stop asks the process to end, even if it is paused, and waits.
func (p *Process) Stop() {
	p.In.Close()
	p.Signal(syscall.SIGCONT)
	defer time.AfterFunc(stopTimeout, p.Kill).Stop()
	<-p.Exited
}

// Failure says why the process ended, or is nil if it succeeded. Call it after Exited.
func (p *Process) Failure() error {
	if p.cmd.ProcessState.Success() {
		return nil
	}
	return p.Ending()
}

// Ending gives the exit status and the last words, even of a process that succeeded. Call it after Exited.
func (p *Process) Ending() error {
	log, _ := os.ReadFile(p.log) // The exit status alone is still worth reporting.
	lines := strings.Split(string(bytes.TrimSpace(log)), "\n")
	words := lines[len(lines)-1]
	for _, line := range lines {
		if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
			words = line
		}
	}
	return fmt.Errorf("%v: %s (its log is %s)", p.cmd.ProcessState, words, p.log)
}
