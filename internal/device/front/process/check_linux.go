package process

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// Check reports why the client could not tell a finished save from a killed writer here.
func Check() error {
	status, err := os.ReadFile("/proc/self/status")
	// A /proc of an outer namespace lists this process's id in each.
	if ids := statusField(status, "NSpid"); err != nil || ids != "" && ids != strconv.Itoa(os.Getpid()) {
		return errors.New("cannot see the programs that would use the mount, because /proc is missing or belongs to another pid namespace: " +
			"mount one for this namespace, as `unshare --mount-proc` does")
	}
	self, err := unix.PidfdOpen(os.Getpid(), 0)
	if err != nil {
		return fmt.Errorf("cannot follow the programs that would use the mount: pidfd_open: %w", err)
	}
	_ = unix.Close(self)
	if hidesProcesses() && !pidfdsKeepStatus() {
		return errors.New("cannot see the programs that would use the mount, because /proc is mounted with hidepid and this kernel has no other way " +
			"to say how a program ended: add this user to the group of /proc's gid= option, or use Linux 6.15 or later")
	}
	return nil
}

// hidesProcesses reports whether /proc keeps from this client the processes that it may not trace.
var hidesProcesses = sync.OnceValue(func() bool { return unix.Access("/proc/1/stat", unix.R_OK) != nil })

// pidfdsKeepStatus also finds a sandbox that refuses the question.
func pidfdsKeepStatus() bool {
	self, err := unix.PidfdOpen(os.Getpid(), 0)
	if err != nil {
		return false
	}
	defer unix.Close(self)
	return KeepsStatus() && infoOf(self).Mask != 0
}

// KeepsStatus reports whether a pidfd of this version of Linux can say how a process ended after its parent has waited for it.
func KeepsStatus() bool {
	var name unix.Utsname
	var major, minor int
	_ = unix.Uname(&name) // Cannot fail.
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	return major > 6 || major == 6 && minor >= 15
}
