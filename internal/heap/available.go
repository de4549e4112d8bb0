package heap

import (
	"fmt"
	"os"
)

// Available returns how much memory the machine has, or its container if that is less. It is zero if unknown.
func Available() int64 {
	var kibibytes, allowed int64
	machine, _ := os.ReadFile("/proc/meminfo")
	container, _ := os.ReadFile("/sys/fs/cgroup/memory.max")
	_, _ = fmt.Sscanf(string(machine), "MemTotal: %d kB", &kibibytes)
	if _, err := fmt.Sscan(string(container), &allowed); err == nil { // It is "max" if there is no limit.
		return min(kibibytes<<10, allowed)
	}
	return kibibytes << 10
}
