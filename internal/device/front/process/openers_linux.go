package process

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// IsTraceable reports whether LockKindOf can see a thread's calls. This file needs the same right, and never waits.
func IsTraceable(thread uint32) bool {
	_, err := os.ReadFile(fmt.Sprintf("/proc/%d/personality", thread))
	return !errors.Is(err, fs.ErrPermission) && !errors.Is(err, fs.ErrNotExist)
}

// Opener is the process that opened a file, from which any others have their descriptors of it.
type Opener struct {
	Process, Session int
	Started          uint64
}

// OpenerOf describes a running process.
func OpenerOf(process int) Opener {
	o := Opener{Process: process, Started: statOf(process).started}
	o.Session, _ = unix.Getsid(process)
	return o
}

func statOf(process int) threadStat {
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", process))
	stat, _ := parseStat(line)
	return stat
}

// StillHas reports whether a descriptor of a file is seen in any process. A hidden opener is taken
// to have it until it ends or wants the file again, since a lock that ends too soon lets two programs in.
func (o Opener) StillHas(file File, wantedBy int) bool {
	presumed := wantedBy != o.Process && statOf(o.Process).started == o.Started
	var others []int // Looked at last, since they are many.
	all, _ := filepath.Glob("/proc/[0-9]*")
	for _, directory := range all {
		id, _ := strconv.Atoi(strings.TrimPrefix(directory, "/proc/"))
		if session, _ := unix.Getsid(id); session != o.Session && id != o.Process {
			others = append(others, id)
		} else if has, sure := HasOpen(uint32(id), file); has || !sure && id == o.Process && presumed {
			return true
		}
	}
	return slices.ContainsFunc(others, func(id int) bool {
		has, _ := HasOpen(uint32(id), file)
		return has
	})
}
