package mount

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"vouch/internal/device/front/process"
)

const connections = "/sys/fs/fuse/connections/"

// List returns the mounts of all devices on this machine, dead or alive.
func List() ([]Point, error) {
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter(fsType))
	var points []Point
	for _, m := range mounts {
		points = append(points, Point{State: m.Source, Dir: m.Mountpoint})
	}
	return points, err
}

// Clear removes what a dead device left mounted on dir. The caller holds the
// lock on state, so a mount of that state is dead even if it does not say so.
func Clear(state, dir string) error {
	dir = realPath(dir)
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter(fsType))
	if err != nil {
		return err
	}
	for _, m := range mounts {
		if m.Mountpoint != dir {
			continue
		}
		if m.Source != state && !errors.Is(unix.Statfs(dir, new(unix.Statfs_t)), unix.ENOTCONN) {
			return fmt.Errorf("%s is in use by the device in %s", dir, m.Source)
		}
		// Root's forced unmount does this too, so failure here is no obstacle.
		_ = os.WriteFile(fmt.Sprintf("%s%d/abort", connections, m.Minor), []byte("1"), 0)
		if err := detach(dir, unix.MNT_FORCE); err != nil {
			return fmt.Errorf("clear the dead mount on %s: %w", dir, err)
		}
	}
	return nil
}

// isMounted reports whether the mount with a number is on dir.
func isMounted(dir string, device uint64) bool {
	dir = realPath(dir)
	mounts, _ := mountinfo.GetMounts(mountinfo.FSTypeFilter(fsType))
	return slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool {
		return m.Mountpoint == dir && unix.Mkdev(uint32(m.Major), uint32(m.Minor)) == device
	})
}

// realPath resolves links without looking at the last directory, which fails on a dead mount.
func realPath(dir string) string {
	const maxLinks = 40
	for range maxLinks {
		if parent, err := filepath.EvalSymlinks(filepath.Dir(dir)); err == nil {
			dir = filepath.Join(parent, filepath.Base(dir))
		}
		target, err := os.Readlink(dir)
		if err != nil {
			break
		}
		if !filepath.IsAbs(target) {
			target = filepath.Join(filepath.Dir(dir), target)
		}
		dir = target
	}
	return dir
}

// FreeKilled clears the mount of the device with this process id, if it is
// dying. Killed in the middle of a notice to the kernel, a device can be left
// waiting for an application that waits for the device.
func FreeKilled(state, dir string, pid int) error {
	if !process.IsEnding(pid) {
		return nil
	}
	return Clear(state, dir)
}
