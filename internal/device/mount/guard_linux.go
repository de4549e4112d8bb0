package mount

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// A thread that is killed inside a notice waits in the kernel for an application
// that waits for the device. It keeps the connection open meanwhile, so neither ever
// ends. Only another process can break that: a shell, which hears of the death and
// writes to the connection's abort file.
const guardScript = `trap '' HUP INT TERM; trap 'echo 1; exit' USR1; echo >&2; read -r _`

// guard watches over the mount on dir until done is closed.
func guard(dir string, started chan<- error, done <-chan struct{}) {
	runtime.LockOSThread() // The signal comes when this thread ends.
	defer runtime.UnlockOSThread()
	shell := exec.Command("/bin/sh", "-c", guardScript, "mount-guard") // So that `pkill -f vouch` spares it.
	shell.Dir, shell.SysProcAttr = "/", &syscall.SysProcAttr{Pdeathsig: syscall.SIGUSR1, Setsid: true}
	shell.Env = []string{} // Where sh is bash, TMOUT would end its wait.
	abort, err := openAbort(dir)
	if err != nil {
		started <- err
		return
	}
	defer abort.Close()
	shell.Stdout = abort
	input, inputErr := shell.StdinPipe()
	armed, armedErr := shell.StderrPipe()
	if err := errors.Join(inputErr, armedErr, shell.Start()); err != nil {
		started <- err
		return
	}
	_, err = armed.Read(make([]byte, 1))
	started <- err
	<-done
	_, _ = input.Close(), shell.Wait()
}

// openAbort opens the file that ends a mount's connection, and never a later one with its number.
func openAbort(dir string) (*os.File, error) {
	var stat unix.Statx_t // Without asking the mount, which nobody serves yet.
	if err := unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC, 0, &stat); err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%d/abort", stat.Dev_minor)
	if os.Geteuid() != 0 {
		return os.OpenFile(connections+name, os.O_WRONLY, 0)
	}
	// A container seldom has those files mounted, but root can have a mount of its own.
	config, err := unix.Fsopen("fusectl", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer unix.Close(config)
	if err := unix.FsconfigCreate(config); err != nil {
		return nil, err
	}
	root, err := unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(root)
	return os.OpenFile(fmt.Sprintf("/proc/self/fd/%d/%s", root, name), os.O_WRONLY, 0)
}
