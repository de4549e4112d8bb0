package process

import (
	"cmp"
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
	Process, Group, Session int
	Started                 uint64 // Zero if /proc does not list it.
}

// OpenerOf describes a running process.
func OpenerOf(process int) Opener {
	o := Opener{Process: process, Started: statOf(process).started}
	o.Group, _ = unix.Getpgid(process)
	o.Session, _ = unix.Getsid(process)
	return o
}

func statOf(process int) threadStat {
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", process))
	stat, _ := parseStat(line)
	return stat
}

// StillHas reports whether a descriptor of a file is seen in any process, or could be in a hidden one from the opener.
// An opener that wants the file again is taken to have closed it.
func (o Opener) StillHas(file File, wantedBy int) bool {
	trusts := wantedBy != o.Process && o.Process > 0
	if trusts && o.Started == 0 && OpenerOf(o.Process) == o {
		return true
	}
	var others []int // Looked at last, since they are many.
	all, _ := filepath.Glob("/proc/[0-9]*")
	for _, directory := range all {
		id, _ := strconv.Atoi(strings.TrimPrefix(directory, "/proc/"))
		if session, _ := unix.Getsid(id); session != o.Session && id != o.Process {
			others = append(others, id)
		} else if has, sure := HasOpen(uint32(id), file); has || !sure && trusts && o.mayHaveBegun(id) {
			return true
		}
	}
	return slices.ContainsFunc(others, func(id int) bool {
		has, _ := HasOpen(uint32(id), file)
		return has
	})
}

// mayHaveBegun reports whether a process is the opener, or may descend from it. An orphan may, if it is in the opener's group.
func (o Opener) mayHaveBegun(process int) bool {
	for {
		stat := statOf(process)
		if age := cmp.Or(cmp.Compare(stat.started, o.Started), cmp.Compare(process, o.Process)); age <= 0 {
			return age == 0
		} else if session, _ := unix.Getsid(int(stat.parent)); session != o.Session || stat.parent <= 1 {
			return int(stat.group) == o.Group
		}
		process = int(stat.parent)
	}
}
