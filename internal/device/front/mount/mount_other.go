//go:build !linux

package mount

import (
	"context"
	"errors"
	"runtime"

	"vouch/internal/device/vfs"
)

var errUnsupported = errors.New("mounting is not yet supported on " + runtime.GOOS)

// Mount cannot be served on this system.
type Mount struct {
	vfs.Kernel
	vfs.Processes
}

// New returns a Mount whose Attach fails.
func New(Config) *Mount { return &Mount{} }

// Check fails.
func Check() error { return errUnsupported }

// Clear has nothing to do.
func Clear(_, _ string) error { return nil }

// FreeKilled has nothing to do.
func FreeKilled(_, _ string, _ int) error { return nil }

// List finds no mounts.
func List() ([]Point, error) { return nil, nil }

// FirstNumber is zero.
func (*Mount) FirstNumber() uint64 { return 0 }

// IsKept is never so.
func (*Mount) IsKept() bool { return false }

// Attach fails.
func (*Mount) Attach(vfs.FileSystem) error { return errUnsupported }

// Serve fails.
func (*Mount) Serve() error { return errUnsupported }

// StayUp has nothing to do.
func (*Mount) StayUp() {}

// Settle fails.
func (*Mount) Settle(context.Context) error { return errUnsupported }

// Ended never fires.
func (*Mount) Ended() <-chan struct{} { return nil }

// Close has nothing to do.
func (*Mount) Close() error { return nil }

// HearsExits is false.
func (*Mount) HearsExits() bool { return false }
