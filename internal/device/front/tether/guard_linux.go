package tether

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// KeeperCommand is the argument with which this program must call Keep, given one more.
const KeeperCommand = "keep-mount"

// A thread that is killed inside a notice waits in the kernel for an application that waits for the
// client, so neither ever ends. Only another process can break that. It is a shell, which costs next to nothing
// until the client has gone, and then becomes the keeper. If it cannot, it writes to the connection's abort file.
var guardScript = fmt.Sprintf(`trap '' HUP INT TERM PIPE; trap 'echo 1' EXIT
keep() { trap '' USR1; [ $# = 0 ] || exec /proc/self/fd/%d "$@"; exit; }
trap 'keep "$@"' USR1; echo >&2; read -r _; keep "$@"`, programFD)

// Guard is that shell.
type Guard struct {
	shell *exec.Cmd
	input io.Closer
	done  chan struct{}
}

// StartGuard guards the mount on dir. With the zero Connection, that ends with this process.
func StartGuard(dir string, c Connection, device int) (*Guard, error) {
	g := &Guard{shell: exec.Command("/bin/sh", "-c", guardScript, "mount-guard"), done: make(chan struct{})} // So that `pkill -f vouch` spares it.
	g.shell.Dir, g.shell.SysProcAttr = "/", &syscall.SysProcAttr{Pdeathsig: syscall.SIGUSR1, Setsid: true}
	g.shell.Env = []string{} // Where sh is bash, TMOUT would end its wait.
	if abort, err := openAbort(dir); err == nil {
		defer abort.Close()
		g.shell.Stdout = abort
	} else if c.ID == 0 {
		return nil, err
	}
	if c.ID != 0 {
		program, programErr := os.OpenFile("/proc/self/exe", unix.O_PATH, 0)
		copied, copyErr := unix.FcntlInt(uintptr(device), unix.F_DUPFD_CLOEXEC, 0)
		socket, socketErr := c.Listen()
		memory, memoryErr := os.Open(c.Memory)
		g.shell.ExtraFiles = []*os.File{programFD: program, deviceFD: os.NewFile(uintptr(copied), "fuse"), socketFD: socket, memoryFD: memory}[programFD:]
		for _, file := range g.shell.ExtraFiles {
			defer file.Close()
		}
		if err := errors.Join(programErr, copyErr, socketErr, memoryErr); err != nil {
			return nil, err
		}
		g.shell.Args = append(g.shell.Args, KeeperCommand, fmt.Sprintf("%x", c.ID))
	}
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // The signal comes when this thread ends.
		defer runtime.UnlockOSThread()
		err := g.start()
		if started <- err; err == nil {
			<-g.done
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return g, nil
}

func (g *Guard) start() error {
	input, inputErr := g.shell.StdinPipe()
	armed, armedErr := g.shell.StderrPipe()
	if err := errors.Join(inputErr, armedErr, g.shell.Start()); err != nil {
		return err
	}
	g.input = input
	_, err := armed.Read(make([]byte, 1))
	return err
}

// HandOver makes it the keeper. The caller has done with the connection.
func (g *Guard) HandOver() {
	_ = g.input.Close()
	close(g.done)
}

// Dismiss ends it.
func (g *Guard) Dismiss() {
	_, _ = g.shell.Process.Kill(), g.shell.Wait()
	close(g.done)
}

// openAbort opens the file that ends a mount's connection, and never a later one with its number.
func openAbort(dir string) (*os.File, error) {
	var stat unix.Statx_t // Without asking the mount, which nobody serves yet.
	if err := unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC, 0, &stat); err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%d/abort", stat.Dev_minor)
	if os.Geteuid() != 0 {
		return os.OpenFile("/sys/fs/fuse/connections/"+name, os.O_WRONLY, 0)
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
