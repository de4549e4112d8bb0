package device

import (
	"cmp"
	"fmt"
	"os"

	"github.com/gofrs/flock"

	"vouch/internal/device/mount"
)

// mountAlone holds the mount point's lock from finding it free until it has mounted,
// so that of two devices that start together only one does.
func (d *Device) mountAlone() error {
	// A dead mount cannot be opened, so it goes first.
	if err := mount.Clear(d.state, d.mountDir); err != nil {
		return err
	}
	if err := os.MkdirAll(d.mountDir, 0o700); err != nil {
		return err
	}
	lock := flock.New(d.mountDir, flock.SetFlag(os.O_RDONLY))
	if taken, err := lock.TryLock(); !taken {
		return cmp.Or(err, fmt.Errorf("%s is in use by another device, which is starting, or a program has locked it", d.mountDir))
	}
	defer func() { _ = lock.Close() }()
	if err := mount.Clear(d.state, d.mountDir); err != nil {
		return err
	}
	d.signMountPoint()
	d.hidden = hiddenBy(d.mountDir)
	memory, _ := outsideOf(d.state, d.credentials).Directory() // The core has reported a failure.
	return d.mount.Serve(d.core, memory)
}
