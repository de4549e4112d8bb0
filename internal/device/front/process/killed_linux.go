package process

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"vouch/internal/device/rules/finished"
)

// dumpsCore are the fatal signals that the kernel does not mark as SIGKILL.
var dumpsCore = setOf(unix.SIGQUIT, unix.SIGILL, unix.SIGTRAP, unix.SIGABRT, unix.SIGBUS, unix.SIGFPE, unix.SIGSEGV, unix.SIGXCPU, unix.SIGXFSZ, unix.SIGSYS)

// IsKilled reports whether a thread dies once its system call returns.
func IsKilled(thread uint32) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/status", thread))
	set := func(name string) finished.Signals {
		signals, _ := strconv.ParseUint(statusField(status, name), 16, 64)
		return finished.Signals(signals)
	}
	fatal := setOf(unix.SIGKILL) | dumpsCore&^set("SigBlk")&^set("SigIgn")&^set("SigCgt")
	return (set("SigPnd")|set("ShdPnd"))&fatal != 0
}

// IsGone reports a thread that has ended.
func IsGone(thread uint32) bool { return errors.Is(unix.Kill(int(thread), 0), unix.ESRCH) }
