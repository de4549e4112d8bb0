package mount

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

const (
	fuseDevice = "/dev/fuse"
	fusermount = "fusermount3"
	fsName     = "vouch"
	fsType     = "fuse." + fsName
)

// attach mounts an empty file system on dir and returns the descriptor that
// the kernel sends its requests to.
func attach(dir string) (int, error) {
	if _, err := os.Stat(fuseDevice); err != nil {
		return -1, fmt.Errorf("FUSE is missing (%w): install the fuse3 package and run `modprobe fuse`; in a container, pass --device /dev/fuse --cap-add SYS_ADMIN", err)
	}
	options := fmt.Sprintf("default_permissions,max_read=%d", maxTransfer)
	if os.Geteuid() != 0 {
		return attachAsUser(dir, options)
	}
	fd, err := unix.Open(fuseDevice, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open %s: %w", fuseDevice, err)
	}
	options += fmt.Sprintf(",fd=%d,rootmode=%o,user_id=0,group_id=%d", fd, unix.S_IFDIR, os.Getegid())
	if err := unix.Mount(fsName, dir, fsType, unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOATIME, options); err != nil {
		return -1, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

// attachAsUser has the setuid helper mount, and receives the descriptor from it.
func attachAsUser(dir, options string) (int, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, err
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "ours"), os.NewFile(uintptr(pair[1]), "theirs")
	defer ours.Close()
	defer theirs.Close()
	helper := exec.Command(fusermount, "-o", options+",noatime,fsname="+fsName+",subtype="+fsName, "--", dir)
	helper.Env, helper.ExtraFiles = []string{"_FUSE_COMMFD=3"}, []*os.File{theirs}
	if err := runHelper(helper); err != nil {
		return -1, err
	}
	control := make([]byte, unix.CmsgSpace(4))
	_, n, _, _, err := unix.Recvmsg(pair[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC|unix.MSG_DONTWAIT)
	if err != nil {
		return -1, fmt.Errorf("receive from %s: %w", fusermount, err)
	}
	if messages, err := unix.ParseSocketControlMessage(control[:n]); err == nil && len(messages) == 1 {
		if fds, err := unix.ParseUnixRights(&messages[0]); err == nil && len(fds) == 1 {
			return fds[0], nil
		}
	}
	return -1, errors.New(fusermount + " sent no descriptor")
}

// detach unmounts dir even while applications have files open in it.
func detach(dir string) error {
	if os.Geteuid() == 0 {
		return unix.Unmount(dir, unix.MNT_FORCE|unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW)
	}
	return runHelper(exec.Command(fusermount, "-u", "-z", "--", dir))
}

func runHelper(helper *exec.Cmd) error {
	output, err := helper.CombinedOutput()
	switch {
	case errors.Is(err, exec.ErrNotFound):
		return errors.New(fusermount + " is missing: install the fuse3 package")
	case err != nil:
		return fmt.Errorf("%s (%w)", bytes.TrimSpace(output), err)
	}
	return nil
}

// mountsAt lists Vouch's mounts on dir without touching dir, which would fail
// or hang if its device is dead.
func mountsAt(dir string) ([]*mountinfo.Info, error) {
	parent, err := filepath.EvalSymlinks(filepath.Dir(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	dir = filepath.Join(parent, filepath.Base(dir))
	return mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) {
		return m.Mountpoint != dir || m.FSType != fsType, false
	})
}

// Clear removes the mount that a dead device left on dir. It also frees a
// killed device that the kernel holds back, waiting on its own mount.
func Clear(dir string) error {
	mounts, err := mountsAt(dir)
	if err != nil {
		return err
	}
	for _, m := range mounts {
		// Root's forced unmount does this too, so failure here is no obstacle.
		_ = os.WriteFile(fmt.Sprintf("/sys/fs/fuse/connections/%d/abort", m.Minor), []byte("1"), 0)
		if err := detach(m.Mountpoint); err != nil {
			return fmt.Errorf("clear the dead mount on %s: %w", dir, err)
		}
	}
	return nil
}
