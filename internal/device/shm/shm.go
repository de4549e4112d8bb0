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

// Left returns what a killed process left, or nil. Anyone can put a file at its name, so only this user's counts.
func (f File) Left() []byte {
	info, err := os.Lstat(f.path)
	if err != nil || info.Mode() != fs.FileMode(0o600) || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return nil
	}
	left, _ := os.ReadFile(f.path)
	return left
}

// Remove frees the memory, which is nil unless Create returned it.
func (f File) Remove(memory []byte) {
	_, _ = unix.Munmap(memory), os.Remove(f.path)
}
