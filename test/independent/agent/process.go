package agent

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"
)

// process keeps a node running as a service manager would.
type process struct {
	argv  []string
	log   string
	mount string      // a device's
	died  func(error) // called when it exits unasked

	mu      sync.Mutex
	running *os.Process
	gone    chan struct{}
}

func (p *process) start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.startLocked()
}

func (p *process) startLocked() error {
	log, err := os.OpenFile(p.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.argv[0], p.argv[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	gone := make(chan struct{})
	p.running, p.gone = cmd.Process, gone
	go func() {
		err := cmd.Wait()
		close(gone)
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.running == cmd.Process {
			p.died(err)
			time.Sleep(time.Second)
			if err := p.startLocked(); err != nil {
				p.died(err)
			}
		}
	}()
	return nil
}

// stop sends sig and returns once the process is gone.
func (p *process) stop(sig syscall.Signal) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running == nil {
		return
	}
	running := p.running
	p.running = nil
	_ = running.Signal(sig)
	defer time.AfterFunc(20*time.Second, func() { _ = running.Kill() }).Stop()
	select {
	case <-p.gone:
	case <-time.After(30 * time.Second):
		// Only this frees a thread that waits in the kernel for its own mount, and lets the run end.
		_ = syscall.Unmount(p.mount, syscall.MNT_FORCE)
		p.died(errors.New("SIGKILL did not end it"))
		<-p.gone
	}
}

// wanted reports whether the node has been started, and not stopped since.
func (p *process) wanted() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.running != nil
}

func (p *process) pause(d time.Duration) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := p.running.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	time.Sleep(d)
	return p.running.Signal(syscall.SIGCONT)
}

func (p *process) signal(sig syscall.Signal) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.running.Signal(sig)
}

// system runs one of the machine's programs.
func system(argv ...string) error {
	if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(argv, " "), err, out)
	}
	return nil
}
