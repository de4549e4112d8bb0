package device

import (
	"os"

	"vouch/internal/device/shm"
	"vouch/internal/disk"
	"vouch/internal/identity"
)

// outsideOf returns a device's directory in shared memory. It is for one cluster, since another's ids would mean other files.
func outsideOf(state string, credentials *identity.Credentials) (string, error) {
	return shm.For(state, credentials.Peer().Name+string(credentials.Cluster())).Directory()
}

// openOutside opens that directory, which goes at Close if it is empty.
func (d *Device) openOutside() (disk.FS, error) {
	path, err := outsideOf(d.state, d.credentials)
	if err != nil {
		return nil, err
	}
	dir, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	d.closers = append(d.closers, dir.Close, func() error { _ = os.Remove(path); return nil })
	return dir, nil
}

// FreeMemory removes what a stopped device keeps in shared memory about running programs.
func FreeMemory(state string) error {
	credentials, err := identity.LoadCredentials(state)
	if err != nil {
		return err
	}
	path, err := outsideOf(state, credentials)
	if err != nil {
		return err
	}
	return os.RemoveAll(path)
}
