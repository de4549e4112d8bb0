// Package shm gives a device memory that outlives its process, though not the machine's next start.
package shm

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"vouch/internal/wire"
)

// File is a content.Memory in the system's directory of shared memory.
type File struct{ path string }

// For names a device's memory. Its state's path is not enough, since containers may share both that and /dev/shm.
func For(state, device string) File {
	if resolved, err := filepath.EvalSymlinks(state); err == nil {
		state = resolved
	}
	return File{fmt.Sprintf("/dev/shm/vouch-v1-%d-%.32s", os.Geteuid(), wire.Sum([]byte(state+"\x00"+device)))}
}

// Directory makes, or finds, a private directory beside the memory.
func (f File) Directory() (string, error) { return privateDirectory(f.path + ".views") }

// Lasting makes, or finds, one on a disk that outlasts the machine's next start, and that backups leave out.
// The one file that the last release kept there is moved into it, under a name.
func (f File) Lasting(name string) (string, error) {
	earlier := filepath.Join("/var/tmp", filepath.Base(f.path))
	path, err := privateDirectory(earlier + ".notes")
	if err == nil && isOwn(earlier, 0o600) {
		err = os.Rename(earlier, filepath.Join(path, name))
	}
	return path, err
}

func privateDirectory(path string) (string, error) {
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	if !isOwn(path, fs.ModeDir|0o700) {
		return "", fmt.Errorf("%s is not private to this user", path)
	}
	return path, nil
}

// isOwn is asked because anyone can put something at a name in shared memory.
func isOwn(path string, mode fs.FileMode) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode() == mode && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}

// Create returns zeroed memory.
func (f File) Create(size int) ([]byte, error) {
	file, err := os.OpenFile(f.path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// Written out, since a page that found no room later would kill the process.
	var memory []byte
	if _, err = file.Write(make([]byte, size)); err == nil {
		memory, err = unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(f.path))
	}
	return memory, nil
}

// Left returns what a killed process left, or nil.
func (f File) Left() []byte {
	if !isOwn(f.path, 0o600) {
		return nil
	}
	left, _ := os.ReadFile(f.path)
	return left
}

// Remove frees the memory, which is nil unless Create returned it.
func (f File) Remove(memory []byte) {
	_, _ = unix.Munmap(memory), os.Remove(f.path)
}
