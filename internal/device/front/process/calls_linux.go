package process

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// callOf returns the number and the arguments of the call in which a thread waits for the mount, or nothing if those are hidden.
func callOf(thread uint32) string {
	call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", thread))
	for pause := 10 * time.Microsecond; string(call) == "running\n" && pause < 2*time.Second; pause *= 2 { // It has yet to fall asleep.
		time.Sleep(pause)
		call, _ = os.ReadFile(fmt.Sprintf("/proc/%d/syscall", thread))
	}
	return string(call)
}

// olderRenames are the numbers of rename and renameat, which not every processor has.
var olderRenames = map[string][]uint64{"amd64": {82, 264}, "arm64": {38}}

// IsRenaming reports whether a thread waits for the mount in a rename. If its call is hidden, only mv is taken to.
func IsRenaming(thread uint32) bool {
	var number uint64
	if _, err := fmt.Sscan(callOf(thread), &number); err != nil {
		name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", thread))
		return string(name) == "mv\n"
	}
	return number == unix.SYS_RENAMEAT2 || slices.Contains(olderRenames[runtime.GOARCH], number)
}
