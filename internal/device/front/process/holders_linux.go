package process

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// LockKind is whom an fcntl lock belongs to. FUSE does not say.
type LockKind int

// A hidden program's kind is unknown.
const (
	UnknownLock LockKind = iota
	ProcessLock
	OpenFileLock
)

// LockKindOf looks at the call of a thread that is waiting for the mount to answer it.
func LockKindOf(thread uint32) LockKind {
	var number, descriptor, command uint64
	if _, err := fmt.Sscan(callOf(thread), &number, &descriptor, &command); err != nil || number != unix.SYS_FCNTL {
		return UnknownLock
	}
	switch uint32(command) {
	case unix.F_SETLK, unix.F_SETLKW:
		return ProcessLock
	case unix.F_OFD_SETLK, unix.F_OFD_SETLKW:
		return OpenFileLock
	}
	return UnknownLock
}

// File is an inode of one mount.
type File struct{ Device, Inode uint64 }

// FileAt never asks a file system, which may be dead or the caller's own.
func FileAt(path string) (File, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat)
	return File{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino}, err
}

// HasOpen reports whether a process has a descriptor of a file. It is not sure of a hidden one.
func HasOpen(process uint32, file File) (has, sure bool) {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", process))
	sure = err == nil || errors.Is(err, fs.ErrNotExist)
	for _, thread := range threads { // The first may have ended before the others.
		if id, _ := strconv.Atoi(thread.Name()); IsEnding(id) {
			continue
		}
		directory := fmt.Sprintf("/proc/%d/task/%s/fd", process, thread.Name())
		descriptors, err := os.ReadDir(directory)
		for _, descriptor := range descriptors {
			if found, err := FileAt(filepath.Join(directory, descriptor.Name())); err == nil && found == file {
				return true, true
			} else if errors.Is(err, fs.ErrPermission) {
				return false, false
			}
		}
		if len(descriptors) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false, err == nil
		}
	}
	return false, sure
}
