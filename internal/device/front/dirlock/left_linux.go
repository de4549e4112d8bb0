package dirlock

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/moby/sys/mountinfo"
)

const (
	// mountName is an empty file for each mount that may still be in use.
	mountName = "mount-%d-%d"
	// readings allow for a list that changes between its pages, and so skips a line.
	readings = 3
	// firstNamespace has a fixed number. In any other, /proc/locks leaves out a lock whose taker has ended, as `flock 9` has.
	firstNamespace = "pid:[4026531836]"
)

// Outlives reports whether an earlier mount may still have something open. The kernel frees its number only after that.
func (d Device) Outlives(current Device) bool {
	listed := func(d Device) bool {
		_, err := os.Lstat(fmt.Sprintf("/sys/class/bdi/%d:%d", d.Major, d.Minor))
		return !errors.Is(err, fs.ErrNotExist)
	}
	return d != current && (listed(d) || !listed(current))
}

// Left returns the locks on the earlier mounts of the device in state, and notes the current one in memory for the next client.
func Left(memory, state string, current Device) ([]Lock, error) {
	items, err := os.ReadDir(memory)
	if err != nil {
		return nil, err
	}
	var earlier []Device
	for _, item := range items {
		var d Device
		if _, err := fmt.Sscanf(item.Name(), mountName, &d.Major, &d.Minor); err != nil {
			continue
		}
		if d.Outlives(current) && !isAnothers(d, state) {
			earlier = append(earlier, d)
		} else {
			_ = os.Remove(filepath.Join(memory, item.Name())) // Or the next client does.
		}
	}
	locks, err := HeldOn(earlier)
	return locks, errors.Join(err, os.WriteFile(filepath.Join(memory, fmt.Sprintf(mountName, current.Major, current.Minor)), nil, 0o600))
}

func isAnothers(d Device, state string) bool {
	mounts, _ := mountinfo.GetMounts(nil)
	return slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool {
		return d == Device{uint32(m.Major), uint32(m.Minor)} && m.Source != state
	})
}

// HeldOn returns the locks on some mounts, each once.
func HeldOn(mounts []Device) (locks []Lock, _ error) {
	if len(mounts) == 0 {
		return nil, nil
	}
	read := func(path string) error {
		listing, err := os.ReadFile(path)
		for _, l := range parse(string(listing)) {
			if slices.Contains(mounts, l.Device) && !slices.Contains(locks, l) {
				locks = append(locks, l)
			}
		}
		return err
	}
	for range readings {
		if err := read("/proc/locks"); err != nil {
			return nil, err
		}
	}
	if namespace, _ := os.Readlink("/proc/self/ns/pid"); namespace != firstNamespace {
		descriptors, _ := filepath.Glob("/proc/[0-9]*/fdinfo/*")
		for _, path := range descriptors {
			_ = read(path) // It has been closed, or is hidden.
		}
	}
	return locks, nil
}
