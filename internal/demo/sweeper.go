package demo

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"vouch/internal/device"
	"vouch/internal/device/front/mount"
)

// SweepFlag is the one with which the program's "demo" command must call Sweep.
const SweepFlag = "sweep"

// StartSweeper starts a process that stops the demo if this one is killed.
func (d *Demo) StartSweeper() (dismiss func(), _ error) {
	cmd := exec.Command(d.config.Program, "demo", "--"+SweepFlag, "--dir", d.config.Dir)
	cmd.Dir, cmd.SysProcAttr = "/", &syscall.SysProcAttr{Setsid: true}
	_, inputErr := cmd.StdinPipe()
	ready, readyErr := cmd.StdoutPipe()
	if err := errors.Join(inputErr, readyErr, cmd.Start()); err != nil {
		return nil, err
	}
	_, _ = ready.Read(make([]byte, 1)) // The demo works without it.
	return func() { _, _ = cmd.Process.Kill(), cmd.Wait() }, nil
}

// Sweep is that process. It finds the children before it says that it is ready, so a reused id names none of them.
func Sweep(dir string, demo io.Reader, ready io.Writer) error {
	layout, err := ReadLayout(dir)
	if err != nil {
		return err
	}
	var children []*os.Process
	find := func(p Process) {
		if child, err := os.FindProcess(p.PID); err == nil {
			children = append(children, child)
		}
	}
	for _, server := range layout.Servers {
		find(server.Process)
	}
	for _, dev := range layout.Devices {
		find(dev.Process)
	}
	fmt.Fprintln(ready)
	_, _ = io.Copy(io.Discard, demo) // However it ends.
	stopOrphans(children)
	for _, dev := range layout.Devices {
		lock := flock.New(dev.State, flock.SetFlag(os.O_RDONLY))
		if stopped, _ := lock.TryLock(); stopped { // Or someone has started it again.
			err = errors.Join(err, mount.Clear(dev.State, dev.Mount), lock.Close(), device.FreeMemory(dev.State))
		}
	}
	return err
}

func stopOrphans(children []*os.Process) {
	for _, child := range children {
		_, _ = child.Signal(syscall.SIGTERM), child.Signal(syscall.SIGCONT) // Or it has ended.
	}
	deadline := time.Now().Add(stopTimeout)
	for _, child := range children {
		for child.Signal(syscall.Signal(0)) == nil && time.Now().Before(deadline) {
			time.Sleep(10 * time.Millisecond)
		}
		_ = child.Kill()
	}
}
