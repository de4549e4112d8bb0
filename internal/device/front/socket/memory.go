package socket

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// A full disk may take no socket, and `vouch evict` is what would make room.

// memoryOf names the directory in shared memory that stands in for a state's. Anyone can
// put something at that name, so it fails unless it is private to the state's owner.
func memoryOf(state string) (dir string, _ error) {
	info, err := os.Stat(state)
	if err != nil {
		return "", err
	}
	stat := info.Sys().(*syscall.Stat_t)
	dir = fmt.Sprintf("/dev/shm/vouch-commands-%x-%x", stat.Dev, stat.Ino)
	if info, err = os.Lstat(dir); err == nil && (info.Mode() != fs.ModeDir|0o700 || info.Sys().(*syscall.Stat_t).Uid != stat.Uid) {
		err = fmt.Errorf("%s is not private to the owner of %s", dir, state)
	}
	return dir, err
}

// ServeFromMemory is Listen and Serve for a state whose disk is full.
func ServeFromMemory(ctx context.Context, state string, mux Mux) error {
	dir, err := memoryOf(state)
	if dir != "" && errors.Is(err, fs.ErrNotExist) {
		err = os.Mkdir(dir, 0o700)
	}
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	listener, err := Listen(dir)
	if err == nil {
		Serve(ctx, listener, mux)
	}
	return err
}
