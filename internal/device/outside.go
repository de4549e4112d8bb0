package device

import (
	"bytes"
	"fmt"
	"os"

	"github.com/gofrs/flock"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"vouch/internal/device/seenfile"
	"vouch/internal/device/shm"
	"vouch/internal/disk"
	"vouch/internal/identity"
)

// outsideOf returns a device's directory in shared memory. It is for one cluster, since another's ids would mean other files.
func outsideOf(state string, credentials *identity.Credentials) (string, error) {
	return shm.For(state, credentials.Peer().Name+string(credentials.Cluster())).Directory()
}

// openOutside opens that directory.
func (d *Device) openOutside() (disk.FS, error) {
	path, err := outsideOf(d.state, d.credentials)
	if err != nil {
		return nil, err
	}
	dir, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	d.closers = append(d.closers, dir.Close)
	return dir, nil
}

// bootID differs after each start of the machine.
func bootID() uint64 {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return xxh3.Hash(id)
}

// signMountPoint marks the directory beneath the mount as used since the machine started. That
// outlasts the state, the shared memory and the device's name, as the programs that used it do.
func (d *Device) signMountPoint() {
	const attribute = "user.vouch.boot"
	now, last := fmt.Appendf(nil, "%016x", bootID()), make([]byte, 16)
	if _, err := unix.Getxattr(d.mountDir, attribute, last); err == nil && bytes.Equal(last, now) {
		d.core.NoteEarlierRun()
	}
	_ = unix.Setxattr(d.mountDir, attribute, now, 0) // On a file system without attributes, the other two witnesses must do.
}

// FreeMemory moves what a stopped device keeps in shared memory about running programs into its state directory.
func FreeMemory(state string) error {
	lock := flock.New(state, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	if stopped, err := lock.TryLock(); !stopped {
		return err
	}
	credentials, err := identity.LoadCredentials(state)
	if err != nil {
		return err
	}
	path, err := outsideOf(state, credentials)
	if err != nil {
		return err
	}
	memory, err := disk.Open(path)
	if err != nil {
		return err
	}
	defer memory.Close()
	if dir, err := disk.Open(state); err == nil {
		defer dir.Close()
		if file, entries, whole := seenfile.Open(seenfile.Homes{State: dir, Memory: memory, Boot: bootID()}); whole {
			file.Close(entries)
		}
	}
	return os.RemoveAll(path)
}
