package process

import (
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"vouch/internal/device/finished"
)

// Sources asks no file system anything until one of them is called. It needs the right to trace the process.
func (w *watch) Sources() (sources []finished.Source) {
	for fd := range lowDescriptors {
		if name, _ := os.Readlink(descriptorPath(w.id, fd)); path.IsAbs(name) {
			info, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", w.id, fd))
			mount, _ := strconv.Atoi(statusField(info, "mnt_id"))
			sources = append(sources, func(suffix string) []byte { return startOf(mount, name+suffix) })
		}
	}
	return sources
}

// startOf leaves out FUSE, and the mounts of other namespaces: a client that called its own mount could hang as it is killed.
func startOf(mount int, name string) []byte {
	mounts, _ := mountinfo.GetMounts(nil)
	if !slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool { return m.ID == mount && !strings.HasPrefix(m.FSType, "fuse.") }) {
		return nil
	}
	file, err := os.OpenFile(name, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil
	}
	defer file.Close()
	const sector = 512
	start, _ := io.ReadAll(io.LimitReader(file, sector))
	return start
}
