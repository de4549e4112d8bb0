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

// New returns a Mount whose Serve fails.
func New(_, _ string) *Mount { return &Mount{} }

// Check fails.
func Check() error { return errUnsupported }

// Clear has nothing to do.
func Clear(_, _ string) error { return nil }

// FreeKilled has nothing to do.
func FreeKilled(_, _ string, _ int) error { return nil }

// List finds no mounts.
func List() ([]Point, error) { return nil, nil }

// Serve fails.
func (*Mount) Serve(vfs.FileSystem, string) error { return errUnsupported }

// Settle fails.
func (*Mount) Settle(context.Context) error { return errUnsupported }

// Ended never fires.
func (*Mount) Ended() <-chan struct{} { return nil }

// Close has nothing to do.
func (*Mount) Close() error { return nil }
