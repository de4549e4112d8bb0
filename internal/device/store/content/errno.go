package content

import (
	"context"
	"errors"
	"fmt"
	"syscall"
)

// AsErrno gives an error from the stored bytes the errno that an application should see.
func AsErrno(err error) error {
	var errno syscall.Errno
	switch {
	case err == nil:
		return nil
	case errors.Is(err, context.Canceled):
		errno = syscall.EINTR
	case errors.Is(err, ErrUnavailable):
		errno = syscall.EIO
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT), errors.Is(err, syscall.EFBIG), errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
		return err
	default:
		errno = syscall.EIO
	}
	// The errno comes first, so that it is the one errors.As finds.
	return fmt.Errorf("%w: %w", errno, err)
}
