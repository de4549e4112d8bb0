package mount

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"

	"vouch/internal/device/front/process"
	"vouch/internal/device/front/tether"
)

const (
	fuseDevice = "/dev/fuse"
	fusermount = "fusermount3"
	fsName     = "vouch"
	fsType     = "fuse." + fsName
)

var errNoHelper = errors.New(fusermount + " is missing: install the fuse3 package")

// Check reports why this user could not mount on this machine.
func Check() error {
	if err := unix.Access(fuseDevice, unix.R_OK|unix.W_OK); errors.Is(err, unix.ENOENT) {
		return errors.New("FUSE is missing: install the fuse3 package and run `modprobe fuse`; in a container, pass --device /dev/fuse --cap-add SYS_ADMIN")
	} else if err != nil {
		return fmt.Errorf("this user may not open %s (%w): the fuse3 package normally gives it mode 0666", fuseDevice, err)
	}
	if _, err := exec.LookPath(fusermount); err != nil && os.Geteuid() != 0 {
		return errNoHelper
	}
	return process.Check()
}

func (c Config) mountOptions() string {
	options := fmt.Sprintf("default_permissions,max_read=%d", maxTransfer)
	if c.AllowOther {
		options += ",allow_other"
	}
	return options
}

// attach mounts an empty file system and returns the descriptor that
// the kernel sends its requests to. The mount table shows the state as its source.
func (c Config) attach() (int, error) {
	if err := Check(); err != nil {
		return -1, err
	}
	if os.Geteuid() != 0 {
		return c.attachAsUser()
	}
	fd, err := unix.Open(fuseDevice, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open %s: %w", fuseDevice, err)
	}
	if err := c.mountAsRoot(fd); err != nil {
		return -1, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

// mountAsRoot also takes a descriptor that is mounted elsewhere, from Linux 5.15.
func (c Config) mountAsRoot(fd int) error {
	options := c.mountOptions() + fmt.Sprintf(",fd=%d,rootmode=%o,user_id=0,group_id=%d", fd, unix.S_IFDIR, os.Getegid())
	return unix.Mount(c.State, c.Dir, fsType, unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOATIME, options)
}

// attachAsUser has the setuid helper mount, and receives the descriptor from it.
func (c Config) attachAsUser() (int, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, err
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "ours"), os.NewFile(uintptr(pair[1]), "theirs")
	defer ours.Close()
	defer theirs.Close()
	source := strings.NewReplacer(`\`, `\\`, ",", `\,`).Replace(c.State)
	helper := exec.Command(fusermount, "-o", c.mountOptions()+",noatime,fsname="+source+",subtype="+fsName, "--", c.Dir)
	helper.Env, helper.ExtraFiles = []string{"_FUSE_COMMFD=3"}, []*os.File{theirs}
	if err := runHelper(helper); err != nil {
		return -1, err
	}
	control := make([]byte, unix.CmsgSpace(4))
	_, n, _, _, err := unix.Recvmsg(pair[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC|unix.MSG_DONTWAIT)
	if err != nil {
		return -1, fmt.Errorf("receive from %s: %w", fusermount, err)
	}
	return tether.DescriptorIn(control[:n])
}

// detach unmounts dir even while applications have files open in it. With MNT_FORCE, root ends the connection too.
func detach(dir string, flags int) error {
	if os.Geteuid() == 0 {
		return unix.Unmount(dir, flags|unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW)
	}
	return runHelper(exec.Command(fusermount, "-u", "-z", "--", dir))
}

func runHelper(helper *exec.Cmd) error {
	output, err := helper.CombinedOutput()
	switch {
	case errors.Is(err, exec.ErrNotFound):
		return errNoHelper
	case err != nil:
		return fmt.Errorf("%s (%w)", bytes.TrimSpace(output), err)
	}
	return nil
}
