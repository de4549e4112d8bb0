//go:build race

package rpc

import (
	"errors"
	"syscall"
)

// moveAtOnce makes the ordinary calls, which show the race detector that a write precedes its read.
func moveAtOnce(trap, fd uintptr, buffer []byte) (int, syscall.Errno) {
	move := syscall.Write
	if trap == syscall.SYS_READ {
		move = syscall.Read
	}
	n, err := move(int(fd), buffer)
	errno, _ := errors.AsType[syscall.Errno](err)
	return n, errno
}
