//go:build !race

package rpc

import (
	"syscall"
	"unsafe"
)

func moveAtOnce(trap, fd uintptr, buffer []byte) (int, syscall.Errno) {
	n, _, errno := syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	return int(n), errno
}
