package disk

import (
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Direct does nothing, since macOS has no such flag.
const Direct = 0

const unlinkedDirectory = unix.EPERM

var systemDamage = []error{unix.EDEVERR}

// openDirectory walks path below root, refusing links.
func openDirectory(root int, path string) (int, error) {
	first, rest, _ := strings.Cut(path, "/")
	dir, err := unix.Openat(root, first, unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil || rest == "" {
		return dir, err
	}
	defer unix.Close(dir)
	return openDirectory(dir, rest)
}

// SyncAll implements FS. The second call flushes the drive's own cache.
func (d *Dir) SyncAll() error {
	if err := unix.Sync(); err != nil {
		return err
	}
	return d.root.Sync()
}

// Reserve does nothing, since APFS copies on write.
func (osFile) Reserve(_, _ int64) error { return nil }

// PunchHole writes the zeros out, because macOS punches only whole blocks.
func (f osFile) PunchHole(offset, length int64) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	zeros := make([]byte, 1<<20)
	for end := min(offset+length, info.Size()); offset < end && err == nil; offset += int64(len(zeros)) {
		_, err = f.WriteAt(zeros[:min(int64(len(zeros)), end-offset)], offset)
	}
	return err
}

func (f osFile) WriteOut(_, _ int64) error { return nil }

func (f osFile) DropCache() error {
	return f.call("drop cache", func(fd int) error {
		_, err := unix.FcntlInt(uintptr(fd), unix.F_NOCACHE, 1)
		return err
	})
}

func setModTime(fd int, t time.Time) error {
	stamp := unix.NsecToTimeval(t.UnixNano())
	return unix.Futimes(fd, []unix.Timeval{stamp, stamp})
}
