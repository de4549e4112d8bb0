package heap

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// releaseProgram unmaps the program's own pages, which come back from the page cache as they
// are used. Most were touched once, by the initialisers of libraries that a client never calls.
func releaseProgram() {
	maps, _ := os.ReadFile("/proc/self/smaps") // Without it there is nothing to do.
	program, _ := os.Readlink("/proc/self/exe")
	for _, r := range unchangedRanges(string(maps), program) {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, r.start, r.end-r.start, unix.MADV_DONTNEED)
	}
}

type addressRange struct{ start, end uintptr }

// unchangedRanges lists the read-only mappings of a file that hold just what it does.
// One that the loader or a debugger has written to would lose that.
func unchangedRanges(smaps, file string) (ranges []addressRange) {
	var last addressRange
	var candidate bool
	for line := range strings.Lines(smaps) {
		var r addressRange
		var permissions string
		switch fields := strings.Fields(line); {
		case !strings.HasSuffix(fields[0], ":"):
			_, err := fmt.Sscanf(line, "%x-%x %s", &r.start, &r.end, &permissions)
			last, candidate = r, err == nil && !strings.Contains(permissions, "w") && file != "" && strings.HasSuffix(line, " "+file+"\n")
		case fields[0] == "Anonymous:" || fields[0] == "Swap:":
			if candidate = candidate && fields[1] == "0"; candidate && fields[0] == "Swap:" {
				ranges = append(ranges, last)
			}
		}
	}
	return ranges
}
