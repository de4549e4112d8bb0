package heap

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
)

// Available returns how much memory the machine has, or the least that a cgroup above this process allows. It is zero if unknown.
func Available() int64 { return availableIn(os.DirFS("/")) }

func availableIn(root fs.FS) (bytes int64) {
	machine, _ := fs.ReadFile(root, "proc/meminfo")
	_, _ = fmt.Sscanf(string(machine), "MemTotal: %d kB", &bytes)
	bytes <<= 10
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	_, own, _ := strings.Cut(strings.TrimSpace(string(groups)), "0::")
	for group := path.Join("/", own); ; group = path.Dir(group) {
		var allowed int64
		limit, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", group, "memory.max"))
		if _, err := fmt.Sscan(string(limit), &allowed); err == nil { // It is "max" if there is no limit.
			bytes = min(bytes, allowed)
		}
		if group == "/" {
			return bytes
		}
	}
}

// ample is the memory for which a gateway's caches and garbage are sized.
const ample = 8 << 30

// ShareOf scales one of those down to what is available.
func ShareOf(bytes int) int { return shareOf(bytes, Available()) }

func shareOf(bytes int, available int64) int {
	if available == 0 || available >= ample {
		return bytes
	}
	return int(float64(bytes) * float64(available) / ample)
}
