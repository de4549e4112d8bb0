package process

import (
	"bytes"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/moby/sys/mountinfo"

	"vouch/internal/device/rules/habits"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/vfs"
)

// rsync works in the directory of its present source, and its fork in that of the destination. So the kernel
// has resolved both, however they were spelt. Only a hidden one's command line has to be believed.

// mirrorsOf returns seen.Operands.Mirrors.
func (t *Table) mirrorsOf(p vfs.Process, operands seen.Operands) func(file string) []string {
	view := sync.OnceValue(func() mountView {
		table, _ := os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", p))
		mounts, _ := mountinfo.GetMountsFromReader(bytes.NewReader(table), nil)
		return mountView{mounts, t.Source}
	})
	return func(file string) []string {
		from := directoryOf(p)
		if from == "" {
			return beneath(view().hiddenDestination(operands), file)
		}
		to := view().find(t.destinationOf(p))
		if from = view().find(from); from == "" || to == "" {
			return beneath(to, file)
		}
		end, _ := filepath.Rel(from, "/"+file)
		if slices.ContainsFunc(operands.From, func(source string) bool { return path.Base(source) == end }) { // It may get another name.
			return []string{path.Join(to, path.Base(operands.To))[1:], path.Join(to, end)[1:]}
		}
		return []string{path.Join(to, end)[1:]}
	}
}

// destinationOf returns nothing if that is on another machine.
func (t *Table) destinationOf(p vfs.Process) string {
	t.mu.Lock()
	children := t.childrenOf(p)
	t.mu.Unlock()
	for _, child := range children {
		if executable, _ := commandOf(child); habits.Compares.Of(nameOf(executable)) {
			return directoryOf(child)
		}
	}
	return ""
}

// beneath joins a directory to each ending of a file's path, longest first. The last is empty.
func beneath(directory, file string) (paths []string) {
	for ; directory != ""; _, file, _ = strings.Cut(file, "/") {
		if paths = append(paths, path.Join(directory, file)[1:]); file == "" {
			break
		}
	}
	return paths
}

// mountView is a program's mounts, and the source of this device's.
type mountView struct {
	mounts []*mountinfo.Info
	source string
}

// find returns a program's absolute path as if this device's mount were the root, or nothing if it leads elsewhere.
func (v mountView) find(name string) (within string) {
	deepest := 0
	for _, m := range v.mounts {
		if rest, _ := filepath.Rel(m.Mountpoint, name); filepath.IsLocal(rest) && len(m.Mountpoint) >= deepest {
			if deepest, within = len(m.Mountpoint), ""; m.Source == v.source {
				within = path.Join(m.Root, rest)
			}
		}
	}
	return within
}

// hiddenDestination is find for a command line with no working directory. If all its paths are relative, it works in a folder, and one that climbs leads to another.
func (v mountView) hiddenDestination(operands seen.Operands) string {
	if strings.HasPrefix(operands.To, "../") && !slices.ContainsFunc(operands.From, path.IsAbs) {
		return path.Join("/", operands.To)
	}
	return v.find(operands.To)
}
