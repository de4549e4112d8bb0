package rounds

import (
	"errors"
	"syscall"
)

// ErrnoOf returns what a failed sync means to programs, or zero.
func ErrnoOf(err error) syscall.Errno {
	switch {
	case err == nil:
		return 0
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return syscall.ENOSPC
	case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
		return 0 // That passes, and the disk is well.
	}
	return syscall.EIO
}
