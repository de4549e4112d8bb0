package testbed

import (
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/demo"
)

// Device drives one device. Names are relative to its shared folder.
type Device struct {
	demo.Device
	t testing.TB
}

// Device returns devN; the first is 1.
func (b *Bed) Device(n int) Device { return Device{b.Devices[n-1], b.t} }

// Sync returns once every device has everything that any of them has saved.
func (b *Bed) Sync() {
	b.t.Helper()
	for range 2 {
		for i := range b.Devices {
			b.Device(i + 1).Wait()
		}
	}
}

// RequireSame syncs, requires that every device shows one tree, and returns it.
func (b *Bed) RequireSame() map[string]string {
	b.t.Helper()
	b.Sync()
	first := Tree(b.t, b.Device(1).Path("."))
	for n := 2; n <= len(b.Devices); n++ {
		require.Equal(b.t, first, Tree(b.t, b.Device(n).Path(".")), "dev1 and dev%d differ", n)
	}
	return first
}

// Path returns where applications open name.
func (d Device) Path(name string) string { return filepath.Join(d.Mount, demo.Folder, name) }

// Stored returns where name's last finished save lies, beneath the mount.
func (d Device) Stored(name string) string { return filepath.Join(d.State, "files", demo.Folder, name) }

// Run runs a vouch command on this device.
func (d Device) Run(args ...string) Result {
	d.t.Helper()
	return Run(d.t, append(args, "--state", d.State)...)
}

// Wait runs "vouch wait", which may leave files held or quarantined.
func (d Device) Wait() {
	d.t.Helper()
	if waited := d.Run("wait", "--timeout", Patience.String()); waited.Code != 3 {
		waited.OK()
	}
}

// Write saves a file by truncating and writing it.
func (d Device) Write(name, content string) {
	d.t.Helper()
	require.NoError(d.t, os.MkdirAll(filepath.Dir(d.Path(name)), 0o755))
	WithoutForks(func() { require.NoError(d.t, os.WriteFile(d.Path(name), []byte(content), 0o644)) })
}

// WithoutForks keeps the programs that other tests start from inheriting a file, which would leave its save unfinished.
func WithoutForks(do func()) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	do()
}

// Read returns a file's content.
func (d Device) Read(name string) string {
	d.t.Helper()
	content, err := os.ReadFile(d.Path(name))
	require.NoError(d.t, err)
	return string(content)
}

// Status is what "vouch status" promises to scripts.
type Status struct {
	Connected                                             bool
	Pending, Held, Conflicts, Quarantined, Repaired, Open int
	Problems                                              []struct{ Path, Message string }
}

// Status runs "vouch status".
func (d Device) Status() (status Status) {
	d.t.Helper()
	d.Run("status", "--json").JSON(&status)
	return status
}

// Revision is one line of "vouch log".
type Revision struct {
	Revision, Parent, Device, Time string
	Size                           int64
}

// History runs "vouch log".
func (d Device) History(name string) (revisions []Revision) {
	d.t.Helper()
	d.Run("log", d.Path(name), "--json").JSON(&revisions)
	return revisions
}

// Tree describes everything below root: kinds, exec bits, link targets and content.
func Tree(t testing.TB, root string) map[string]string {
	t.Helper()
	tree := map[string]string{}
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && path != root {
			name, _ := filepath.Rel(root, path)
			tree[name], err = describe(path, entry)
		}
		return err
	}))
	return tree
}

func describe(path string, entry fs.DirEntry) (string, error) {
	switch entry.Type() {
	case fs.ModeDir:
		return "directory", nil
	case fs.ModeSymlink:
		target, err := os.Readlink(path)
		return "link to " + target, err
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return "", err
	}
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return fmt.Sprintf("%d bytes, executable %t, %x", info.Size(), info.Mode()&0o100 != 0, hash.Sum(nil)), err
}
