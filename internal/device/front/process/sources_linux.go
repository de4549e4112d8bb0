package process

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"vouch/internal/device/rules/finished"
)

// Sources asks no file system anything until one of them is called. It needs the right to trace the process.
func (w *watch) Sources() (sources []finished.Source, done func()) {
	// A container may have disks that only it has mounted. These keep them in reach, though it ends at once.
	root, _ := unix.Open(fmt.Sprintf("/proc/%d/root", w.id), unix.O_PATH|unix.O_CLOEXEC, 0)
	mounts, _ := unix.Open(fmt.Sprintf("/proc/%d/ns/mnt", w.id), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	theirRoot := fmt.Sprint("/proc/self/fd/", root)
	table, _ := os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", w.id))
	for fd := range lowDescriptors {
		if name, _ := os.Readlink(descriptorPath(w.id, fd)); path.IsAbs(name) {
			info, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", w.id, fd))
			mount, _ := strconv.Atoi(statusField(info, "mnt_id"))
			sources = append(sources, func(suffix string) []byte {
				theirs, _ := mountinfo.GetMountsFromReader(bytes.NewReader(table), nil)
				ours, _ := mountinfo.GetMounts(nil)
				return startOf(ownPath(ours, theirs, mount, name+suffix, theirRoot))
			})
		}
	}
	return sources, func() { _, _ = unix.Close(root), unix.Close(mounts) }
}

// ownPath finds a program's file, which may be in another namespace, among the client's mounts of the same disk, or else beneath its root.
// It returns "" for FUSE: a client that called its own mount could hang as it is killed.
func ownPath(ours, theirs []*mountinfo.Info, mount int, name, theirRoot string) string {
	all := slices.Concat(ours, theirs)
	i := slices.IndexFunc(all, func(m *mountinfo.Info) bool { return m.ID == mount })
	if i < 0 || strings.HasPrefix(all[i].FSType, "fuse.") {
		return ""
	} else if i < len(ours) {
		return name
	}
	onDisk := path.Clean(all[i].Root + strings.TrimPrefix(name, strings.TrimSuffix(all[i].Mountpoint, "/")))
	for _, m := range ours {
		if rest, _ := filepath.Rel(m.Root, onDisk); m.Major == all[i].Major && m.Minor == all[i].Minor && filepath.IsLocal(rest) {
			return path.Join(m.Mountpoint, rest)
		}
	}
	return theirRoot + name
}

func startOf(name string) []byte {
	file, err := os.OpenFile(name, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil
	}
	defer file.Close()
	const sector = 512
	start, _ := io.ReadAll(io.LimitReader(file, sector))
	return start
}
