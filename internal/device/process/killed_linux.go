package process

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// IsKilled reports whether a thread dies once its system call returns. The kernel marks any fatal signal as SIGKILL.
func IsKilled(thread uint32) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/status", thread))
	pending, _ := strconv.ParseUint(statusField(status, "SigPnd"), 16, 64)
	return pending&(1<<(unix.SIGKILL-1)) != 0
}
